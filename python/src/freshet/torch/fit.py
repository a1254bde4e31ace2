"""Decides whether a ranker's model was built for a release. Each check raises ValueError if it was not."""

import json
from collections.abc import Collection, Iterator, Mapping, Set
from dataclasses import dataclass
from typing import NamedTuple

import torch
from torch import nn

from freshet.reader import Reader
from freshet.releases import BASE, name_in, release_of
from freshet.torch import record, table_options
from freshet.torch.connections import reader_named
from freshet.torch.operator import Source, parse
from freshet.torch.stand_ins import ConnectedModule


class Read(NamedTuple):
    """A table that a stand-in or an exported graph looks up."""

    release: str
    source: Source

    @property
    def table(self) -> str:
        return short_name(self.source.table)


def short_name(table: str) -> str:
    return table.partition("@")[0]


def exported_release(reader: Reader, modules: Collection[nn.Module]) -> str | None:
    """The release that an exported graph reads, if there is one. A Ranker cannot move it."""
    releases = [read.release for read in _exported_reads(modules)]
    if not releases:
        return None
    own = [release for release in releases if _is_of_model(reader, release)]
    release = (own or releases)[0]
    names_another_model = not own and reader.model != BASE
    if names_another_model or (reader._is_named and reader.release != release):
        raise ValueError(
            f"the model was exported in release {release}, and the reader is of {reader.release}: "
            "export it once for each release, with stand-ins that were made from that release's reader"
        )
    return release


def move_stand_ins(reader: Reader, modules: Collection[nn.Module]) -> None:
    """Those of another model stay with their release, on whose rows the towers were trained."""
    for part in modules:
        if isinstance(part, ConnectedModule):
            release = part.reader.release
            if release != reader.release and _is_of_model(reader, release):
                part.reader = part.reader.in_release(reader.release)


@dataclass(frozen=True)
class Tables:
    """Those of one release, by their names without it. A Ranker keeps them, since that release may be retired."""

    release: str
    listed: frozenset[str] = frozenset()
    #: The embeddings that a mirror is known to have trained. The configuration may list others that are empty.
    trained: frozenset[str] = frozenset()
    #: Those to which an import has given rows.
    imported: frozenset[str] = frozenset()

    @classmethod
    def of(cls, reader: Reader, towers: Mapping[str, record.Record]) -> "Tables":
        listed = _tables_of(reader, reader.release)
        own = {short_name(each.name): each for each in reader._routes.tables.values() if each.release == reader.release}
        trained = {name for name, each in own.items() if each.options}.union(*towers.values()) & listed
        imported = {name for name, each in own.items() if each.imported}
        return cls(reader.release, frozenset(listed), frozenset(trained), frozenset(imported))

    def with_later_ones(self, reader: Reader) -> "Tables":
        now = Tables.of(reader.in_release(self.release), {})
        return Tables(self.release, self.listed | now.listed, self.trained | now.trained, self.imported | now.imported)

    def gained_since(self, earlier: "Tables") -> frozenset[str]:
        listed = self.listed - earlier.listed if earlier.listed else frozenset()
        return listed | (self.trained - earlier.trained if earlier.trained else frozenset())


def check_fit(
    reader: Reader, modules: Collection[nn.Module], towers: Mapping[str, record.Record], previous: Tables | None
) -> None:
    """The stand-ins have been moved. previous is of the release that the model is known to fit, if any."""
    reads = {*_stand_in_reads(modules), *_exported_reads(modules)}
    own = {read for read in reads if _is_of_model(reader, read.release)}
    used = {read.table for read in own} | set(map(short_name, towers))
    for name in [name_in(read.release, read.source.table) for read in own] + [
        name_in(reader.release, t) for t in towers
    ]:
        if release_of(name) != reader.release and _is_of_model(reader, release_of(name)):
            raise ValueError(
                f"table {short_name(name)!r} is read in release {release_of(name)}, and the rest of the model in "
                f"{reader.release}: name the table without its release"
            )
    for read in own:
        Source.find(reader, read.table, read.source.dimension, read.source.rows)
    for read in reads - own:
        if read.source.table in _tables_of(reader, reader.release) - used:
            raise ValueError(
                f"table {read.table!r} is read in release {read.release}, of another model, and not in the Ranker's, "
                f"{reader.release}: make the stand-in from the Ranker's reader, or name '{read.table}@{read.release}'"
            )
    if previous and previous.release != reader.release:
        now, earlier = Tables.of(reader, towers), previous.with_later_ones(reader)
        gained = now.gained_since(earlier) - used
        if not gained and not earlier.trained:
            gained = _filled_since(reader, now, earlier, used)
        if gained:
            raise ValueError(
                f"it has the tables {sorted(gained)}, which {previous.release} lacks and the model does not read: "
                "start a ranker that is built as its trainer is"
            )
        unrecorded = [read for read in own if not any(read.table in trained for trained in towers.values())]
        _check_sizes(reader, reader.in_release(previous.release), unrecorded)


def check_options(
    reader: Reader, modules: Collection[nn.Module], records: Collection[record.Record]
) -> dict[str, tuple[str, ...]]:
    """Compares the stand-ins, also those in exported graphs, with the towers' records, or else with their receipts.

    A receipt can change while no tower does. So this returns what lookups must compare, as calls.Scope has it.
    """
    by_table: dict[str, list[record.Facts]] = {}
    for read in _exported_reads(modules):
        by_table.setdefault(name_in(read.release, read.source.table), []).append(json.loads(read.source.facts))
    for part in (part for part in modules if isinstance(part, ConnectedModule)):
        for name, facts in part._facts():
            by_table.setdefault(name_in(part.reader.release, name), []).append(facts)
    for_lookups = {}
    for name, stand_ins in by_table.items():
        table = short_name(name)
        recorded = [each[table] for each in records if table in each and release_of(name) == reader.release]
        for trained in recorded:
            record.check_one_matches(table, stand_ins, trained)
        for_lookups[name] = () if recorded else tuple(map(json.dumps, stand_ins))
        if not recorded and name in reader._routes.tables:
            table_options.check(reader, reader._routes.tables[name], for_lookups[name])
    return for_lookups


def _filled_since(reader: Reader, now: Tables, earlier: Tables, used: Set[str]) -> frozenset[str]:
    """A table that the earlier release's import left out was empty, unless plain publishes have filled it.

    Nothing records those, so they show only in the first rows of a release that is not retired.
    """

    def has_rows(release: str, table: str) -> bool:
        return table in in_both and bool(reader.in_release(release).lookup(table, range(_FIRST_ROWS)).found.any())

    in_both = now.listed & _tables_of(reader, earlier.release)
    loaded = now.trained | now.imported if earlier.imported else frozenset()
    unread = (table for table in now.listed - used - earlier.imported if reader.table(table).dimension)
    filled = (table for table in unread if table in loaded or has_rows(now.release, table))
    return frozenset(table for table in filled if not has_rows(earlier.release, table))


def _check_sizes(reader: Reader, previous: Reader, reads: Collection[Read]) -> None:
    """Compares two releases by the rows of the tables whose sizes no mirror has recorded."""
    known = _tables_of(reader, previous.release)
    for table, rows in {(read.table, read.source.rows) for read in reads}:
        if rows and _end_of(reader, table, rows) != _ENDS_THERE:
            was = _end_of(previous, table, rows) if known else _ENDS_THERE
            if _end_of(reader, table, rows) != was:
                raise ValueError(
                    f"its table {table!r} does not end after {rows} rows, as the model's does: "
                    "start a ranker that is built as its trainer is"
                )


_ENDS_THERE = [True, False]
_FIRST_ROWS = 64


def _end_of(reader: Reader, table: str, rows: int) -> list[bool]:
    """Whether the table has the last of so many rows, and the next."""
    return [bool(found) for found in reader.lookup(table, [rows - 1, rows]).found]


def _tables_of(reader: Reader, release: str) -> set[str]:
    tables = reader._routes.tables.values()
    return {short_name(table.name) for table in tables if table.release == release and not table.retired}


def _is_of_model(reader: Reader, release: str) -> bool:
    return reader.in_release(release).model == reader.model


def _stand_in_reads(modules: Collection[nn.Module]) -> Iterator[Read]:
    for part in modules:
        if isinstance(part, ConnectedModule):
            yield from _reads(part.reader, getattr(part, "_sources", "[]"))


def _exported_reads(modules: Collection[nn.Module]) -> Iterator[Read]:
    for part in modules:
        graph = getattr(part, "graph", None)
        for node in graph.nodes if isinstance(graph, torch.fx.Graph) else ():
            if node.target in (torch.ops.freshet.lookup, torch.ops.freshet.lookup.default):
                yield from _reads(reader_named(str(node.args[2])), str(node.args[1]))


def _reads(reader: Reader, sources: str) -> list[Read]:
    return [Read(source.release_under(reader), source) for source in parse(sources)]
