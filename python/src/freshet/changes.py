"""Which of the rows that a trainer has copied differ from what was published. The mirror's thread runs all of this."""

import functools
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Protocol, TypeAlias

import numpy as np
import xxhash
from numpy.typing import NDArray

from freshet.arrays import Ids, Positions, as_ids
from freshet.batch import Batch
from freshet.formats import decode
from freshet.grid import Grid
from freshet.slots import EMPTY, Reassignment, SlotMap, are_shared
from freshet.table import Table

#: About the most weights that are copied, compared or published at a time.
CHUNK = 4 << 20
#: Rows of more bytes than this are hashed one by one, and narrower ones all at once.
_WIDE = 4096
#: Stands for the fingerprint of a row that must be published, and is no part of a bulk load.
_MOVED = 2
#: These stand for that of a row which the origin has refused. One from a bulk load is paced again.
_REFUSED, _REFUSED_IN_LOAD = 3, 4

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

    #: Whether its module was in eval mode, in which some layers have other weights.
    in_eval: bool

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

    def detached(self) -> "HostCopy":
        """One that keeps no larger copy from being freed."""
        return self if self.weights.base is None else HostCopy(self.rows.copy(), self.weights.copy())


@dataclass(frozen=True)
class Cancellation:
    """It is a Copy with no weights. Earlier copies of its rows are void, since those slots have other ids now."""

    rows: Positions
    size = 0

    def read(self) -> tuple[Positions, Weights]:
        return self.rows, np.zeros((len(self.rows), 0), np.float32)


def size_of_copy(rows: int, dimension: int) -> int:
    """A row's number takes the memory of two weights, and the objects around a copy that of a few hundred."""
    return rows * (dimension + 2) + 512


def newest_rows(copies: Sequence[Copy], table_rows: int) -> Iterator[HostCopy]:
    """Yields each row once, from the last of the copies that has it."""
    # For each row that has been seen, one more than its place in the copy that it is taken from.
    places = np.zeros(table_rows, np.int32)
    parts: list[tuple[Positions, Weights]] = []
    size = 0
    for copy in reversed(copies):
        rows, weights = copy.read()
        unseen = np.flatnonzero(places.take(rows) == 0)
        unseen_rows = rows.take(unseen)
        places[unseen_rows] = unseen + 1
        kept = unseen[places.take(unseen_rows) == unseen + 1]  # A row that is there twice keeps one of its places.
        if not len(kept) or isinstance(copy, Cancellation):
            continue
        parts.append((rows, weights) if len(kept) == len(rows) else (rows.take(kept), weights.take(kept, axis=0)))
        size += parts[-1][1].size
        if size >= CHUNK // 2:
            yield _join(parts)
            parts, size = [], 0
    if parts:
        yield _join(parts)


def _join(parts: list[tuple[Positions, Weights]]) -> HostCopy:
    if len(parts) == 1:
        return HostCopy(*parts[0])
    return HostCopy(np.concatenate([rows for rows, _ in parts]), np.concatenate([weights for _, weights in parts]))


class Changes:
    """Finds the rows of a table, or of a shard, that differ from what was published. It takes 16 bytes a row.

    Each row has a fingerprint of the weights from which it was last published. Comparing with that is the only test
    that misses nothing, since PyTorch has many ways to change a weight that no hook sees.
    """

    def __init__(self, table: Table, first_id: int = 0, end: int | None = None) -> None:
        """end is the first id beyond the model's table at attach, or None if another shard has its last row."""
        self.table = table
        #: Whether the table has had a ttl since attach.
        self.may_expire = False
        self._end = end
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

    def answers_for(self, ids: Ids, rows: int) -> NDArray[np.bool_]:
        """Which of the ids are this shard's to publish, apart from a shared row."""
        return (ids >= self._first_id) & (ids < self._first_id + rows)

    @property
    def looks_for_extra_rows(self) -> bool:
        return self._end is not None

    def extra_among(self, ids: Ids) -> Ids:
        """Those of the origin's ids that the model lacks, and that this shard answers for."""
        return ids[:0] if self._end is None else ids[ids >= self._end]

    def describe_extra_rows(self) -> str:
        return f"the module for table {self.table.name!r} has {self._end} rows, but the cluster has rows beyond them"

    def with_ids(self, copy: HostCopy) -> HostCopy:
        """Leaves out the rows that no id has."""
        return copy

    def never_seen(self, rows: Positions) -> Positions:
        """Their places among the rows."""
        return np.flatnonzero(self._weights[rows] == 0)

    def note_trained(self, rows: Positions) -> None:
        """Steps have moved these rows, so they are no part of a load even if they have not been seen before."""
        self.grow(int(rows.max(initial=-1)) + 1)
        self._weights[rows[self.never_seen(rows)]] = _MOVED

    def published_but_not_in(self, pages: Iterable[Ids]) -> Positions:
        """Given all the ids that the origin has, returns the rows that it has had and lost."""
        own = self.ids(np.arange(len(self._values)))
        by_id, is_held = np.argsort(own, kind="stable"), np.zeros(len(own), np.bool_)
        in_order = own[by_id]
        for ids in pages if len(own) else []:
            rows = by_id.take(np.searchsorted(in_order, ids), mode="clip")
            is_held[rows[own[rows] == ids]] = True
        return np.flatnonzero(~is_held & (self._values != 0))

    def note_gone(self, rows: Positions) -> None:
        self._values[rows] = 0

    def rows_of(self, ids: Ids) -> Positions:
        """Those of the rows that have any of the ids now."""
        own = ids[self.answers_for(ids, len(self._weights))]
        return (own - np.uint64(self._first_id)).astype(np.intp)

    def note_refused(self, ids: Ids, *, in_load: bool) -> None:
        """The origin had no room for these rows. Each goes out again when it is next copied, as the sweep sees to."""
        rows = self.rows_of(ids)
        self._weights[rows], self._values[rows] = _REFUSED_IN_LOAD if in_load else _REFUSED, 0

    def refused_ids(self) -> Ids:
        """Those that have not been sent again."""
        return self.ids(np.flatnonzero((self._weights == _REFUSED) | (self._weights == _REFUSED_IN_LOAD)))

    def differs(self, rows: Positions, weights: Weights) -> bool:
        """Whether any of the rows has moved since it was last seen."""
        self.grow(int(rows.max()) + 1)
        copy = self.with_ids(HostCopy(rows, weights))
        return bool((fingerprints_of(copy.weights) != self._weights[copy.rows]).any())

    def note_held(
        self, rows: Positions, weights: Weights, held: Sequence[bytes], grid: Grid, *, missing_wait: bool
    ) -> None:
        """Given what the origin has of each row, takes those for published that publishing could not improve.

        With missing_wait, a row that the origin lacks counts as seen, so it waits until it moves, or for a flush.
        """
        found = np.fromiter(map(bool, held), np.bool_, len(held))
        if missing_wait:
            self._weights[rows[~found]] = fingerprints_of(weights[~found])
        rows, weights = rows[found], weights[found]
        ours = self._encode(rows, weights, grid)
        theirs = np.frombuffer(b"".join(held), np.uint8).reshape(ours.shape)
        good = (theirs == ours).all(axis=1)
        if not grid.exact:  # They may have been imported exactly, or rounded to a finer grid.
            their_error = np.abs(decode(self.table.format, theirs) - weights).max(axis=1)
            our_error = np.abs(decode(self.table.format, ours) - weights).max(axis=1)
            good |= their_error <= our_error
        self._weights[rows[good]] = fingerprints_of(weights[good])
        self._values[rows[good]] = fingerprints_of(theirs[good])

    def batches(self, rows: Positions, weights: Weights, grid: Grid, *, flushing: bool) -> list[Batch]:
        """Rounds those of the rows that have moved. The caller must publish them.

        On a grid, what counts is whether the trainer's own weights have moved. Whether they still round to what
        the cluster has is for the origin to say. An exact table is spared moves that are too small for its format,
        until a flush: someone else may have deleted or written the row. With a ttl it is not, or they would expire.
        """
        self.may_expire |= grid.has_ttl
        fingerprints = fingerprints_of(weights)
        wanted = fingerprints != self._weights[rows]
        if flushing:
            wanted |= self._values[rows] == 0
        if not wanted.all():
            rows, weights, fingerprints = rows[wanted], weights[wanted], fingerprints[wanted]
        values = self._encode(rows, weights, grid)
        rounded = fingerprints_of(values)
        shows = rounded != self._values[rows]
        if grid.exact and not grid.has_ttl and not flushing and not shows.all():
            rows, values, fingerprints, rounded = (each[shows] for each in (rows, values, fingerprints, rounded))
        # Rows that go out without having moved are a load, and say nothing of the pace of training.
        before = self._weights[rows]
        is_load = (before == 0) | (before == fingerprints) | (before == _REFUSED_IN_LOAD)
        self._weights[rows] = fingerprints
        self._values[rows] = rounded
        bulk = 2 * np.count_nonzero(is_load) > len(rows)
        if not bulk or is_load.all():
            return [Batch(self.table, self.ids(rows), values, None, grid, bool(bulk))]
        return [
            Batch(self.table, self.ids(rows[is_load == kind]), values[is_load == kind], None, grid, kind)
            for kind in (False, True)
        ]

    def _encode(self, rows: Positions, weights: Weights, grid: Grid) -> NDArray[np.uint8]:
        try:
            return grid.encode(self.table.format, self.ids(rows), weights)
        except ValueError as error:
            raise ValueError(f"table {self.table.name!r}: {error}") from None


class SlotChanges(Changes):
    """The same for a shard whose rows are slots for raw ids. It takes 8 more bytes a row."""

    def __init__(self, table: Table, rows: int, slots: SlotMap) -> None:
        """The trainer's thread calls this, at a safe moment."""
        super().__init__(table)
        self.grow(rows)
        self._space, self._shard = slots.space, slots.shard
        self._ids = np.full(rows, EMPTY)
        first = slots.take_reassignment()
        assert first is not None
        self._ids[first.slots] = first.ids
        self._sorted_at_attach = np.sort(first.ids)

    def ids(self, rows: Positions) -> Ids:
        return self._ids[rows]

    def rows_of(self, ids: Ids) -> Positions:
        return np.flatnonzero(np.isin(self._ids, ids))

    def answers_for(self, ids: Ids, rows: int) -> NDArray[np.bool_]:
        return np.asarray((self._space.keepers(ids) == self._shard) & ~are_shared(ids))

    @property
    def looks_for_extra_rows(self) -> bool:
        return True

    def extra_among(self, ids: Ids) -> Ids:
        ours, known = ids[self._space.keepers(ids) == self._shard], self._sorted_at_attach
        return as_ids(ours[known.take(np.searchsorted(known, ours), mode="clip") != ours])

    def describe_extra_rows(self) -> str:
        return f"the cluster has rows of table {self.table.name!r} whose ids have no slot in the model"

    def with_ids(self, copy: HostCopy) -> HostCopy:
        taken = self._ids[copy.rows] != EMPTY
        return copy if taken.all() else HostCopy(copy.rows[taken], copy.weights[taken])

    def reassign(self, reassignments: Sequence[Reassignment]) -> Ids:
        """Returns the ids that are left with no slot. One that has moved keeps its row until its new slot is copied."""
        self._sorted_at_attach = self._sorted_at_attach[:0].copy()
        slots = np.unique(np.concatenate([each.slots for each in reassignments]))
        before = self._ids[slots]
        for each in reassignments:
            self._ids[each.slots] = each.ids
        self._weights[slots], self._values[slots] = _MOVED, 0
        return as_ids(np.setdiff1d(before[before != EMPTY], self._ids[slots]))


def fingerprints_of(matrix: NDArray[np.float32] | NDArray[np.uint8]) -> NDArray[np.uint64]:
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
