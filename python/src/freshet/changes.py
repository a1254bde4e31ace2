"""Which of the rows that a trainer has copied differ from what was published. The mirror's thread runs all of this."""

import functools
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Protocol, TypeAlias

import numpy as np
import xxhash
from numpy.typing import NDArray

from freshet.arrays import Ids, Positions, as_ids
from freshet.batch import Batch
from freshet.formats import decode
from freshet.grid import Grid
from freshet.table import Table

#: About the most weights that are copied, compared or published at a time.
CHUNK = 4 << 20
#: Rows of more bytes than this are hashed one by one, and narrower ones all at once.
_WIDE = 4096

Weights: TypeAlias = NDArray[np.float32]


class Copy(Protocol):
    """Some rows of an embedding table, as they were at one safe moment. A row may be in it twice."""

    @property
    def size(self) -> int:
        """The memory that it takes, counted in weights."""

    def read(self) -> tuple[Positions, Weights]:
        """Waits until the device has made the copy, and brings it to the host."""


class Snapshot(Protocol):
    """A dense table's weights, as they were at one safe moment."""

    def read(self) -> Weights:
        """Returns them as a matrix of one row."""


@dataclass(frozen=True)
class HostCopy:
    rows: Positions
    weights: Weights

    @property
    def size(self) -> int:
        return size_of_copy(*self.weights.shape)

    def read(self) -> tuple[Positions, Weights]:
        return self.rows, self.weights


def size_of_copy(rows: int, dimension: int) -> int:
    """A row's number takes the memory of two weights, and the objects around a copy that of a few hundred."""
    return rows * (dimension + 2) + 512


def newest_rows(copies: Sequence[Copy], table_rows: int) -> Iterator[HostCopy]:
    """Yields each row once, from the last of the copies that has it."""
    seen = np.zeros(table_rows, np.bool_)
    for group in _groups(copies[::-1]):
        parts = [copy.read() for copy in group]
        rows = np.concatenate([rows for rows, _ in parts])
        weights = np.concatenate([weights for _, weights in parts]) if len(parts) > 1 else parts[0][1]
        distinct, first = np.unique(rows, return_index=True)
        kept = first[~seen[distinct]]
        seen[distinct] = True
        if len(kept) == len(rows):
            yield HostCopy(rows, weights)
        elif len(kept):
            yield HostCopy(rows[kept], weights[kept])


def _groups(copies: Sequence[Copy]) -> Iterator[list[Copy]]:
    group: list[Copy] = []
    size = 0
    for copy in copies:
        if group and size + copy.size > CHUNK:
            yield group
            group, size = [], 0
        group.append(copy)
        size += copy.size
    if group:
        yield group


class Changes:
    """Finds the rows of a table, or of a shard, that differ from what was published. It takes 16 bytes a row.

    Each row has a fingerprint of the weights from which it was last published. Comparing with that is the only test
    that misses nothing, since PyTorch has many ways to change a weight that no hook sees.
    """

    def __init__(self, table: Table, first_id: int = 0) -> None:
        self.table = table
        self._first_id = first_id
        # Of each row's weights as they were last seen, or zero for a row that has not been seen.
        self._weights = np.zeros(0, np.uint64)
        # Of the bytes that those weights were rounded to, or zero if the origin is not known to have the row.
        self._values = np.zeros(0, np.uint64)

    def grow(self, rows: int) -> None:
        gained = rows - len(self._weights)
        if gained > 0:
            self._weights = np.pad(self._weights, (0, gained))
            self._values = np.pad(self._values, (0, gained))

    def ids(self, rows: Positions) -> Ids:
        return as_ids(rows + self._first_id)

    def differs(self, rows: Positions, weights: Weights) -> bool:
        """Whether any of the rows has moved since it was last seen."""
        self.grow(int(rows.max()) + 1)
        return bool((_fingerprints(weights) != self._weights[rows]).any())

    def note_held(self, rows: Positions, weights: Weights, held: Sequence[bytes], grid: Grid) -> None:
        """Given what the origin has of each row, takes those for published that publishing could not improve.

        A row that the origin lacks counts as seen, so it waits until it moves, or for a flush.
        """
        found = np.fromiter(map(bool, held), np.bool_, len(held))
        self._weights[rows[~found]] = _fingerprints(weights[~found])
        rows, weights = rows[found], weights[found]
        ours = self._encode(rows, weights, grid)
        theirs = np.frombuffer(b"".join(held), np.uint8).reshape(ours.shape)
        good = (theirs == ours).all(axis=1)
        if not grid.exact:  # They may have been imported exactly, or rounded to a finer grid.
            their_error = np.abs(decode(self.table.format, theirs) - weights).max(axis=1)
            our_error = np.abs(decode(self.table.format, ours) - weights).max(axis=1)
            good |= their_error <= our_error
        self._weights[rows[good]] = _fingerprints(weights[good])
        self._values[rows[good]] = _fingerprints(theirs[good])

    def batch(self, rows: Positions, weights: Weights, grid: Grid, *, flushing: bool) -> Batch:
        """Rounds those of the rows that have moved. The caller must publish them.

        On a grid, what counts is whether the trainer's own weights have moved. Whether they still round to what
        the cluster has is for the origin to say. An exact table is spared moves that are too small for its format,
        until a flush: someone else may have deleted or written the row.
        """
        fingerprints = _fingerprints(weights)
        wanted = fingerprints != self._weights[rows]
        if flushing:
            wanted |= self._values[rows] == 0
        if not wanted.all():
            rows, weights, fingerprints = rows[wanted], weights[wanted], fingerprints[wanted]
        values = self._encode(rows, weights, grid)
        rounded = _fingerprints(values)
        shows = rounded != self._values[rows]
        if grid.exact and not flushing and not shows.all():
            rows, values, fingerprints, rounded = (each[shows] for each in (rows, values, fingerprints, rounded))
        # Rows that go out without having moved are a load, and say nothing of the pace of training.
        before = self._weights[rows]
        bulk = 2 * np.count_nonzero((before == 0) | (before == fingerprints)) > len(rows)
        self._weights[rows] = fingerprints
        self._values[rows] = rounded
        return Batch(self.table, self.ids(rows), values, None, grid, bool(bulk))

    def _encode(self, rows: Positions, weights: Weights, grid: Grid) -> NDArray[np.uint8]:
        try:
            return grid.encode(self.table.format, self.ids(rows), weights)
        except ValueError as error:
            raise ValueError(f"table {self.table.name!r}: {error}") from None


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
