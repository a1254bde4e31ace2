"""A mirror's part in its tables' receipts. Hosts take a new table for whole only once it has one.

The mirror opens its tables before its first row, and asks for their receipts once the origin has every row that the
model had at attach. A table that the ranks of a sharded model share gets its receipt when the last of them has asked.
"""

from collections.abc import Callable, Mapping
from typing import NamedTuple

from freshet.origin import OriginReader
from freshet.succession import Lineage, draw_run, recorded_run, runs_in
from freshet.table import Table
from freshet.v1.release_pb2 import LoadedTable, Receipt, RecordLoadRequest


class Share(NamedTuple):
    """What one mirror is of its trainer."""

    #: All the trainer's tables, also those of which only other ranks have rows.
    tables: list[Table]
    #: Given the options in each table's receipt, returns those that it should have now. The mirror's thread calls it.
    options: Callable[[Mapping[str, bytes]], dict[str, bytes]]
    #: Given the same at attach, raises ValueError if the model is unlike them.
    check_options: Callable[[OriginReader, Mapping[str, bytes]], None]
    #: By name, for the tables whose checkpoints can name a run.
    lineages: Mapping[str, Lineage]
    rank: int = 0
    ranks: int = 1


class FirstPublish:
    """Only the mirror's thread may call it: first `look`, `join_run` and `begin`, then `finish` after any round."""

    def __init__(self, origin: OriginReader, writer: str, share: Share) -> None:
        self._origin = origin
        self._writer = writer
        self._share = share
        self._tables = [table.name for table in share.tables]
        self._found: Mapping[str, Receipt] = {}  # as they were before attach
        self._open: RecordLoadRequest | None = None  # the request that has opened the tables, until they have receipts
        self._without_rows: list[str] = []  # the tables that hosts need not wait for
        self._began = 0  # the revision as of attach
        self._options: dict[str, bytes] = {}  # by table, as this mirror has recorded them
        self._runs: dict[str, LoadedTable] = {}  # by table, what its beginning says of its run

    @property
    def is_open(self) -> bool:
        return self._open is not None

    def look(self) -> None:
        self._found = self._origin.list_receipts(self._tables)
        self._share.check_options(self._origin, self._found_options())

    def found(self, table: str) -> Receipt:
        """Its receipt as it was before attach."""
        return self._found[table]

    def runs(self, table: str) -> tuple[list[int], list[int]]:
        """Those that the table's checkpoint has named, and those that the origin had before attach."""
        lineage, receipt = self._share.lineages.get(table), self._found[table]
        return lineage.runs(from_checkpoints=True) if lineage else [], runs_in(receipt.runs, receipt.imported)

    def join_run(self, *, replaces: bool) -> None:
        """Gives each table's modules one run: their own, or else the origin's, or else a new one."""
        new = draw_run()
        for table in self._tables:
            self._runs[table] = LoadedTable(replaces_runs=replaces)
            if lineage := self._share.lineages.get(table):
                own, theirs = lineage.runs(from_checkpoints=False), [] if replaces else self.runs(table)[1]
                run = next(iter([each for each in own if each in theirs] or own or theirs), new)
                lineage.join(run)
                self._runs[table].run = recorded_run(run, self._found[table].imported)

    def begin(self, first_weights: Mapping[str, int], *, with_rows: bool) -> None:
        """first_weights has hashes for some of the tables whose training begins now.

        Unless it is with_rows, the embeddings' rows wait until they change, and hosts answer from those tables at once.
        Such a mirror makes up for no unfinished load, so the origin refuses it a table whose first load is unfinished.
        They always answer from a dense table: its one row is whole or is not found.
        """
        self._without_rows = [table.name for table in self._share.tables if table.dense or not with_rows]
        self._open = self._open_tables(self._tables, first_weights)
        self._began = self._open.began

    def finish(self) -> None:
        """The origin has all the rows of attach. Later calls record the options that have changed, as by growth."""
        options = self._share.options(self._found_options())
        changed = [table for table in options if options[table] != self._options.get(table)]
        if not changed:
            return
        request, self._open = self._open or self._open_tables(changed, {}), None
        request.finished = True
        for table in changed:
            request.details[table].options = options[table]
        self._origin.record_load(request)
        self._options = options

    def imported_tables(self) -> list[str]:
        """Those into which an import has begun or ended since attach."""
        receipts = self._origin.list_receipts(self._tables)
        return [table for table in self._tables if receipts[table].imported > self._began]

    def _found_options(self) -> dict[str, bytes]:
        return {table: self._found[table].options for table in self._tables}

    def _open_tables(self, tables: list[str], first_weights: Mapping[str, int]) -> RecordLoadRequest:
        share = self._share
        details = {
            table: LoadedTable(part=share.rank, parts=share.ranks, first_weights=first_weights.get(table, 0))
            for table in tables
        }
        for table in tables:
            details[table].MergeFrom(self._runs.pop(table, LoadedTable()))
        request = RecordLoadRequest(
            name=self._writer,
            writer=self._writer,
            trainer=True,
            tables=tables,
            without_rows=[table for table in tables if table in self._without_rows],
            details=details,
        )
        request.began = self._origin.record_load(request)
        return request
