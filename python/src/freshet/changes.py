"""Which rows of a table have changed since they were published."""

import functools
from collections.abc import Hashable, Iterator
from typing import NamedTuple, Protocol

import numpy as np
import xxhash
from numpy.typing import NDArray

from freshet.arrays import Positions, as_ids
from freshet.batch import Batch
from freshet.formats import as_matrix
from freshet.grid import Grid
from freshet.table import Table

#: How many rows' marks are searched at a time.
_BLOCK = 1 << 20
#: Rows of more bytes than this are hashed one by one, and narrower ones all at once.
_WIDE = 4096


class Revision(NamedTuple):
    """Where weights are stored, and how often they have been edited there."""

    address: Hashable
    edits: int


class Source(Protocol):
    """The trainer's weights for one table, or for this process's shard of it."""

    first_id: int
    dimension: int

    def count_rows(self) -> int:
        """Raises ValueError if the weights have changed in a way that cannot be followed."""

    def read(self, rows: Positions) -> NDArray[np.float32]:
        """Returns a copy of some rows."""

    def revision(self) -> Revision:
        """Differs after the weights were replaced, and after most edits. Those through weight.data leave no trace."""

    def pin(self) -> None:
        """Finds the weights in the model, for the methods above. Only the trainer calls it, in a step or the like."""

    def needs_pinning(self) -> bool:
        """Whether the model seems to have other weights than those. It may, only for a while, have stand-ins."""


class Snapshot(Protocol):
    """A dense table's weights at one moment."""

    def read(self) -> NDArray[np.float32]:
        """Returns them as a matrix of one row."""

    def has_the_parameters(self) -> bool:
        """Whether the model's parameters are still these. Its buffers may differ, since a forward pass moves some."""

    def is_current(self) -> bool:
        """Whether its buffers are too."""


class DenseSource(Source, Protocol):
    def snapshot(self) -> Snapshot:
        """It is called for each update, so it leaves the weights on their device."""


class Changes:
    """Finds the rows that differ from what was published, at 17 bytes a row.

    Each row has a fingerprint of the weights from which it was last published. Comparing with that is the only test
    that misses nothing. Marks, which come from hooks, only say which rows to compare first.
    """

    def __init__(self, table: Table, source: Source) -> None:
        if not table.dense and table.dimension != source.dimension:
            raise ValueError(
                f"table {table.name!r} has dimension {table.dimension}, and its module {source.dimension}: "
                "give each module a table of its own dimension"
            )
        self.table = table
        self.source = source
        self.rows = source.count_rows()
        self._marked = np.zeros(self.rows, np.bool_)
        self._revision = source.revision()
        # Fingerprints of each row as it was last queued, or zero if what the origin has is not known.
        self._weights = np.zeros(self.rows, np.uint64)
        self._values = np.zeros(self.rows, np.uint64)  # of the bytes that those weights were rounded to
        self._sweep_at = 0  # the next row that sweep gives

    def mark(self, rows: Positions) -> None:
        """Rows that the table has only just gained are left to follow_shape."""
        self._marked[rows[(rows >= 0) & (rows < self.rows)]] = True

    def mark_all(self) -> None:
        self._marked.fill(True)

    def suspect_all(self) -> None:
        """Any row may have changed. Those that have will be found by comparing."""
        self.mark_all()

    def assume_published(self, most: int) -> None:
        """Takes the weights as they are for what the cluster has."""
        for rows in self.sweep(self.rows, most):
            self._weights[rows] = _fingerprints(as_matrix(self.source.read(rows)))

    def follow_shape(self) -> None:
        """Marks the rows that the table has gained. Call it between steps, and with no rows taken."""
        rows = self.source.count_rows()
        if rows < self.rows:
            raise ValueError(
                f"table {self.table.name!r} has shrunk from {self.rows} rows to {rows}: "
                "delete the rows that it lost, and attach a new mirror"
            )
        if gained := rows - self.rows:
            self._marked = np.pad(self._marked, (0, gained), constant_values=True)
            self._weights, self._values = np.pad(self._weights, (0, gained)), np.pad(self._values, (0, gained))
            self.rows = rows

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
        for start in range(0, self.rows, _BLOCK):
            rows = start + np.flatnonzero(self._marked[start : start + _BLOCK].copy())  # a step may be marking
            for at in range(0, len(rows), most):
                yield rows[at : at + most]

    def sweep(self, count: int, most: int) -> Iterator[Positions]:
        """Gives the next count rows, marked or not, going round the table from where the last call stopped."""
        left = min(count, self.rows)
        while left:
            rows = np.arange(self._sweep_at, min(self._sweep_at + min(left, most), self.rows))
            self._sweep_at, left = (self._sweep_at + len(rows)) % self.rows, left - len(rows)
            yield rows

    def take(self, rows: Positions, snapshot: Snapshot | None = None) -> NDArray[np.float32]:
        """Unmarks rows and copies them, from a snapshot or else the model. Call it between steps."""
        self.source.count_rows()  # raises if they cannot be read as before
        self._marked[rows] = False
        return as_matrix(snapshot.read() if snapshot else self.source.read(rows))

    def batch(
        self, rows: Positions, weights: NDArray[np.float32], grid: Grid, *, bulk: bool = False, flushing: bool = False
    ) -> Batch:
        """Rounds those of the rows taken that have moved. The caller must publish them, or give them back.

        On a grid, what counts is whether the trainer's own weights have moved. Whether they still round to what
        the cluster has is for the origin to say. An exact table is spared moves that are too small for its format,
        until a flush: someone else may have deleted or written the row.
        """
        fingerprints = _fingerprints(weights)
        moved = fingerprints != self._weights[rows]
        if not moved.all():
            rows, weights, fingerprints = rows[moved], weights[moved], fingerprints[moved]
        ids = as_ids(rows + self.source.first_id)
        try:
            values = grid.encode(self.table.format, ids, weights)
        except ValueError as error:
            raise ValueError(f"table {self.table.name!r}: {error}") from None
        rounded = _fingerprints(values)
        shows = rounded != self._values[rows]
        if grid.exact and not flushing and not shows.all():
            rows, ids, values, fingerprints, rounded = (x[shows] for x in (rows, ids, values, fingerprints, rounded))
        self._weights[rows], self._values[rows] = fingerprints, rounded
        return Batch(self.table, ids, values, None, grid, bulk)

    def give_back(self, rows: Positions) -> None:
        """Takes back rows that may or may not have been published."""
        self._weights[rows] = self._values[rows] = 0
        self._marked[rows] = True


def _fingerprints(matrix: NDArray[np.float32] | NDArray[np.uint8]) -> NDArray[np.uint64]:
    """A hash of each row's bytes, which is never zero.

    A narrow row's is the sum of its 16-bit words, each times a random odd number. Rows that differ in one word never
    get the same. Any two do with a chance of at most 2^-47, and as a rule of 2^-63.
    """
    data = np.ascontiguousarray(matrix).view(np.uint8)
    if data.shape[1] > _WIDE:
        sums = np.fromiter((xxhash.xxh3_64_intdigest(row.data) for row in data), np.uint64, len(data))
    else:
        words = data if data.shape[1] % 2 else data.view(np.uint16)
        sums = np.einsum("ij,j->i", words, _factors()[: words.shape[1]])
    return np.asarray(np.maximum(sums, np.uint64(1)))


@functools.cache
def _factors() -> NDArray[np.uint64]:
    return np.asarray(np.random.default_rng().integers(0, 2**64, _WIDE, np.uint64) | np.uint64(1))
