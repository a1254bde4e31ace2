"""Which rows of a table have changed since they were published."""

import functools
from collections.abc import Iterator
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Positions, as_ids
from freshet.batch import Batch
from freshet.formats import as_matrix, encode
from freshet.grid import Grid
from freshet.table import Table

#: How many rows' marks are searched at a time.
_BLOCK = 1 << 20


class Revision(NamedTuple):
    """Where weights are stored, and how often they have been edited there."""

    address: int
    edits: int


class Source(Protocol):
    """The trainer's weights for one table, or for this process's shard of it."""

    first_id: int
    rows: int
    dimension: int

    def read(self, rows: Positions) -> NDArray[np.float32]:
        """Returns a copy of some rows."""

    def revision(self) -> Revision:
        """Differs after the weights were edited or replaced."""


class Changes:
    """Marks rows, at a byte each. A row that changes again before it is published still has one mark.

    Invariant, between steps: a row is marked, or on its way to the origin, or published as it now is.
    """

    def __init__(self, table: Table, source: Source) -> None:
        if not table.dense and table.dimension != source.dimension:
            raise ValueError(
                f"table {table.name!r} has dimension {table.dimension}, and its module {source.dimension}: "
                "give each module a table of its own dimension"
            )
        self.table = table
        self.source = source
        self._marked = np.zeros(source.rows, np.bool_)
        self._revision = source.revision()
        # Once rows are marked on mere suspicion, a copy of what was published spares those that have not moved.
        # It is in the table's format but on no grid, so that a change of grid does not make every row look moved.
        self._published: NDArray[np.uint8] | None = None
        self._known = np.zeros(source.rows, np.bool_)  # the rows for which that copy is right
        self._fingerprints = _Fingerprints(source)

    def mark(self, rows: Positions | slice) -> None:
        self._marked[rows] = True

    def suspect_all(self) -> None:
        """Any row may have changed. Those that have will be found by comparing."""
        if self._published is None:
            self._published = np.zeros((self.source.rows, self.table.format.width(self.source.dimension)), np.uint8)
        self._marked.fill(True)

    def assume_published(self, grid: Grid) -> None:
        """Takes the weights as they are for what the cluster has."""
        self.suspect_all()
        rows = np.arange(self.source.rows)
        self.batch(rows, self.take(rows), grid)

    def notice_edits(self) -> None:
        """Catches what changed weights between steps, such as loading a checkpoint."""
        revision = self.source.revision()
        if revision != self._revision:
            self._revision = revision
            self.suspect_all()

    def edited_once(self) -> bool:
        """Reports whether a step's own update is all that has happened since it began."""
        return self.source.revision() == (self._revision.address, self._revision.edits + 1)

    def accept_edits(self) -> None:
        """Ends a step whose changes have all been marked."""
        self._revision = self.source.revision()

    def marked(self, most: int) -> Iterator[Positions]:
        """Goes once through the table, so that no row waits behind others that keep changing."""
        for start in range(0, self.source.rows, _BLOCK):
            rows = start + np.flatnonzero(self._marked[start : start + _BLOCK].copy())  # a step may be marking
            for at in range(0, len(rows), most):
                yield rows[at : at + most]

    def take(self, rows: Positions) -> NDArray[np.float32]:
        """Unmarks rows and copies them. Call it between steps."""
        self._marked[rows] = False
        return self.source.read(rows)

    def batch(self, rows: Positions, weights: NDArray[np.float32], grid: Grid, *, bulk: bool = False) -> Batch:
        """Rounds rows that were taken, and leaves out those that were only suspected, and have not moved.

        What counts is whether the trainer's own weights have moved. Whether they still round to what
        the cluster has is for the origin to say, since only it knows what the cluster has.
        """
        ids = rows + self.source.first_id
        try:
            if self._published is None:
                return Batch.writing(self.table, ids, weights, None, grid, bulk)
            values = encode(self.table.format, weights)
            moved = ~self._known[rows] | (self._published[rows] != values).any(axis=1)
            moved |= self._fingerprints.update(rows, None if grid.exact else weights)
            self._published[rows], self._known[rows] = values, True
            values = values[moved] if grid.exact else grid.encode(self.table.format, ids[moved], weights[moved])
        except ValueError as error:
            raise ValueError(f"table {self.table.name!r}: {error}") from None
        return Batch(self.table, as_ids(ids[moved]), values, None, grid, bulk)

    def give_back(self, rows: Positions) -> None:
        """Takes back rows that may or may not have been published."""
        self._known[rows] = False
        self._marked[rows] = True


class _Fingerprints:
    """Notices moves too small to show in the table's format, at eight bytes a row.

    On a grid they matter: a weight can cross the midpoint between two multiples while its fp16 value stays the same.
    """

    def __init__(self, source: Source) -> None:
        self._source = source
        self._last: NDArray[np.uint64] | None = None  # zero for a row that has none

    @functools.cached_property
    def _factors(self) -> NDArray[np.uint64]:
        factors = np.random.default_rng(0).integers(0, 2**64, self._source.dimension, np.uint64)
        return np.asarray(factors | np.uint64(1))

    def update(self, rows: Positions, weights: NDArray[np.float32] | None) -> NDArray[np.bool_]:
        """Remembers rows' weights, or with None forgets them. Reports which differ from weights that it remembered."""
        if weights is None:
            if self._last is not None:
                self._last[rows] = 0
            return np.zeros(len(rows), np.bool_)
        if self._last is None:
            self._last = np.zeros(self._source.rows, np.uint64)
        new = np.einsum("ij,j->i", as_matrix(weights).view(np.uint32), self._factors) + np.uint64(1)
        old, self._last[rows] = self._last[rows], new
        return np.asarray((old != 0) & (old != new))
