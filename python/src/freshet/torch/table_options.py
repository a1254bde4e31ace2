"""Compares stand-ins with the options that their table's receipt carries.

A tower's record goes first where it names the table, since it arrives together with the weights that it describes.
This is for every other table, such as those of a model that has no tower.
"""

import contextlib
import functools
import json
import weakref

import grpc

from freshet.discovery import Discovery
from freshet.reader import Reader
from freshet.rows import Rows
from freshet.shelter import sheltered
from freshet.table import Table
from freshet.torch import record

#: How many hosts are asked for a table's options, and how long each may take.
_HOSTS_ASKED, _HOST_TIMEOUT = 3, 0.5

#: The tables that were seen to have rows and no options, as after plain publishes or the import of a checkpoint.
_without_options: weakref.WeakKeyDictionary[Discovery, set[str]] = weakref.WeakKeyDictionary()


def check(reader: Reader, table: Table, stand_ins: tuple[str, ...]) -> None:
    """Raises ValueError unless one of the stand-ins, each given by its facts as JSON, is like the trainer's module.

    The reader's description can be seconds older than the rows, so a host has the last word before a refusal.
    """
    try:
        _compare(table.name, table.options, stand_ins)
    except ValueError:
        reader._doubt.set()
        options = _ask_a_host(reader, table, partition=0)
        if options is None or options == table.options:
            raise
        _compare(table.name, options, stand_ins)


def check_answer(reader: Reader, rows: Rows, stand_ins: tuple[str, ...]) -> None:
    """Like check. But a table's first rows can be served before the reader has heard of their receipt."""
    table = rows.table
    if table.options:
        check(reader, table, stand_ins)
        return
    known = _without_options.setdefault(reader._discovery, set())
    if table.name in known or not rows.found.any():
        return
    [partition] = table.partitions(rows.ids[rows.found][:1], len(reader._routes.places))
    if options := _ask_a_host(reader, table, partition):
        reader._doubt.set()
        _compare(table.name, options, stand_ins)
    else:
        known.add(table.name)


@functools.lru_cache(maxsize=4096)
def _compare(table: str, options: bytes, stand_ins: tuple[str, ...]) -> None:
    record.check_one_matches(table.partition("@")[0], list(map(json.loads, stand_ins)), record.unpack(options))


def _ask_a_host(reader: Reader, table: Table, partition: int) -> bytes | None:
    """Returns the table's options, or None if no host of the partition tells. The relays will, in a few seconds."""
    routes = reader._routes
    hosts = [host for host in routes.holders[routes.places[partition]] if host.ready and not host.is_silent()]
    for host in sorted(hosts, key=lambda host: not host.answered)[:_HOSTS_ASKED]:
        with contextlib.suppress(grpc.RpcError, ValueError):  # The latter if its connection has just been closed.
            description = sheltered(lambda: host.node.describe(_HOST_TIMEOUT).result())  # noqa: B023
            for described in description.tables:
                if described.name == table.name and not described.loading:
                    return bytes(described.options)
    return None
