"""Compares stand-ins with their trainer's modules where there is no Ranker to do it.

A stand-in does not know which tower it feeds. So it is held to each that load_dense has loaded through its Reader.
"""

import functools
import json
import weakref

from freshet.discovery import Discovery
from freshet.reader import Reader
from freshet.releases import release_of
from freshet.torch import record

#: The record that came with each tower, by its full name. Readers that are lent for a release share their Discovery.
_records: weakref.WeakKeyDictionary[Discovery, dict[str, record.Record]] = weakref.WeakKeyDictionary()
_parse = functools.cache(json.loads)


def note(reader: Reader, tower: str, trained_with: record.Record) -> None:
    _records.setdefault(reader._discovery, {})[tower] = trained_with


def check_stand_in(reader: Reader, table: str, facts: str) -> bool:
    """Raises ValueError if a tower was trained with another module for the table, which has its full name.

    Returns whether any tower's record names the table.
    """
    is_named = False
    for tower, trained_with in list(_records.get(reader._discovery, {}).items()):
        name = table.partition("@")[0]
        if name in trained_with and release_of(tower) == release_of(table):
            record.check_one_matches(name, [_parse(facts)], trained_with[name])
            is_named = True
    return is_named
