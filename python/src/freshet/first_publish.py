"""A mirror's part in its tables' receipts. Hosts take a new table for whole only once it has one.

The mirror opens its tables before its first row, and asks for their receipts once the origin has every row that the
model had at attach. A table that the ranks of a sharded model share gets its receipt when the last of them has asked.
"""

from collections.abc import Callable, Collection, Iterable, Mapping
from typing import NamedTuple

from freshet.origin import OriginReader
from freshet.proofs import draw_name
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
    rank: int = 0
    ranks: int = 1
    #: For each sharded table, a hash of which rows each rank has.
    plans: Mapping[str, int] = {}


class FirstPublish:
    """The trainer's thread calls `look` and `choose_runs`. The mirror's then calls `begin`, and later `finish`."""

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
        self._beginnings: dict[str, LoadedTable] = {}  # by table, what only its beginning says

    @property
    def is_open(self) -> bool:
        return self._open is not None

    def look(self, claims: Iterable[int]) -> Mapping[str, Receipt]:
        """Returns the tables' receipts, with those of the claims that their runs have proven."""
        self._found = self._origin.list_receipts(self._tables, claims)
        self._share.check_options(self._origin, self._found_options())
        return self._found

    def choose_runs(self, anew: Collection[str]) -> dict[str, int]:
        """Returns each table's run: a new one for those that begin anew or have none, and otherwise the origin's."""
        new = draw_name()
        for table in self._tables:
            run = new if table in anew else self._found[table].run or new
            self._beginnings[table] = LoadedTable(run=run, replaces_run=table in anew and self._share.rank == 0)
        return {table: each.run for table, each in self._beginnings.items()}

    def begin(self, *, with_rows: bool, began_live: bool) -> None:
        """Opens the tables. began_live says that their release was live when the publisher was opened.

        Unless it is with_rows, the embeddings' rows wait until they change, and hosts answer from those tables at once.
        Such a mirror makes up for no unfinished load, so the origin refuses it a table whose first load is unfinished.
        They always answer from a dense table: its one row is whole or is not found.
        """
        self._without_rows = [table.name for table in self._share.tables if table.dense or not with_rows]
        for table in self._share.tables:
            self._beginnings[table.name].names_no_release = table.by_default and not began_live
        self._open = self._open_tables(self._tables)
        self._began = self._open.began

    def finish(self) -> None:
        """The origin has all the rows of attach. Later calls record the options that have changed, as by growth."""
        options = self._share.options(self._found_options())
        changed = [table for table in options if options[table] != self._options.get(table)]
        if not changed:
            return
        request, self._open = self._open or self._open_tables(changed), None
        request.finished = True
        for table in changed:
            request.details[table].options = options[table]
        self._origin.record_load(request)
        self._options = options

    def imported_tables(self) -> list[str]:
        """Those into which an import has begun or ended since attach, or whose receipt a drop has taken away."""
        receipts = self._origin.list_receipts(self._tables)
        return [table for table, receipt in receipts.items() if receipt.imported > self._began or not receipt.revision]

    def _found_options(self) -> dict[str, bytes]:
        return {table: self._found[table].options for table in self._tables}

    def _open_tables(self, tables: list[str]) -> RecordLoadRequest:
        share = self._share
        details = {
            table: LoadedTable(part=share.rank, parts=share.ranks, plan=share.plans.get(table)) for table in tables
        }
        for table in tables:
            details[table].MergeFrom(self._beginnings.pop(table, LoadedTable()))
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
