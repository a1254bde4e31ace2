"""Follows tables that are sharded by column, of which no rank has a whole row.

Ranks shard such a table a second time, by row and in host memory. At the end of each block they send each other their
columns of the rows that have changed, and each rank's mirror follows its whole rows as it would any other shard.
All ranks send as of the same moment, so no published row has columns of two steps.

With 100 rows on two ranks, a step that changed rows 7 and 60 has rank 1 send its half of row 7 to rank 0, and rank 0
its half of row 60 to rank 1.
"""

import contextlib
import datetime
import enum
import functools
import itertools
import threading
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np
import torch
import torch.distributed as dist

from freshet.arrays import Positions
from freshet.changes import CHUNK, Weights, fingerprints_of
from freshet.formats import as_matrix
from freshet.table import Table
from freshet.torch.sources import Matrix
from freshet.torchrec.kernels import Shard, Stack

#: For each group of hosts, the barrier that this rank has entered and not left, if any.
_barriers: dict[Any, Any] = {}


class Occasion(enum.Enum):
    BLOCK = "ends a block"
    FLUSH = "attaches, flushes or closes"


class _Place(NamedTuple):
    """The rows and columns of one shard."""

    rows: slice
    columns: slice


@dataclass
class _News:
    """The rows of a table that one rank wants exchanged."""

    marked: Positions
    #: How many more are due, going round the table.
    swept: int


class JoinedRows(Matrix):
    """This rank's share of a table's whole rows."""

    #: How many rows of the table this rank's sweep has asked for since the last exchange.
    swept = 0

    def mark_next(self, rows: int) -> None:
        """Only rows that are fetched from the model again can show an edit."""
        self.swept += rows

    def write(self, ids: Positions, columns: slice, weights: Weights) -> None:
        """Goes through NumPy, since an edit that PyTorch saw would mark every row."""
        self._weight.numpy()[ids - self.first_id, columns] = weights


class ColumnTable:
    """One table, on one rank. Every rank must make it, even one that holds none of its columns."""

    def __init__(self, table: Table, pieces: list[Shard], group: Any) -> None:
        self.table = table
        #: The shards that this rank trains.
        self.pieces = pieces
        self.stacks = [Stack([piece]) for piece in pieces]
        self._group = group
        self._rank = dist.get_rank(group)
        _wait_for_all_ranks(group, None)
        self._places: list[list[_Place]] = _gather([_place_of(piece) for piece in pieces], group)  # by rank
        every_place = list(itertools.chain(*self._places))
        self._rows: int = max(place.rows.stop for place in every_place)
        bounds = [self._rows * rank // len(self._places) for rank in range(len(self._places) + 1)]
        self._shares = [slice(first, end) for first, end in itertools.pairwise(bounds)]  # by rank
        own = self._shares[self._rank]
        shape = _length(own), max(place.columns.stop for place in every_place)
        weight = torch.from_numpy(np.zeros(shape, np.float32))
        self.joined = JoinedRows(table, weight, own.start, is_last_shard=own.stop == self._rows)
        # For each piece, a fingerprint of each row as it was last sent.
        self._sent = [np.zeros(piece.rows, np.uint64) for piece in pieces]
        self._sweep_cursor = 0
        self._exchanging = False  # It stays set if a signal cuts an exchange short, which may leave rows half written.

    def mark_all(self) -> None:
        self.joined.swept = self._rows

    def take_news(self) -> _News:
        if self._exchanging:
            raise ValueError(f"joining the columns of table {self.table.name!r} was cut short: restart all ranks")
        self._exchanging = True
        marked = [np.zeros(0, np.intp)]
        for piece, stack in zip(self.pieces, self.stacks, strict=True):
            piece.look()
            marked.append(stack.take_marks() + piece.first_id)
            if stack.was_edited() or not piece.is_fused:
                self.mark_all()
        news = _News(np.unique(np.concatenate(marked)), self.joined.swept)
        self.joined.swept = 0
        return news

    def exchange(self, news: list[_News]) -> None:
        """Given every rank's news, brings those rows up to date on the ranks that publish them."""
        for ids in self._in_chunks(np.unique(np.concatenate([each.marked for each in news]))):
            self._exchange_rows(ids)
        left = min(sum(each.swept for each in news), self._rows)
        while left:
            count = min(left, self._chunk_rows(), self._rows - self._sweep_cursor)
            self._exchange_rows(np.arange(self._sweep_cursor, self._sweep_cursor + count))
            self._sweep_cursor = (self._sweep_cursor + count) % self._rows
            left -= count
        self._exchanging = False

    def has_unsent_changes(self) -> bool:
        """It compares this rank's columns with what it has sent, and needs no other rank."""
        return self._exchanging or any(
            (fingerprints_of(_read(piece, rows)) != sent[rows]).any()
            for piece, sent in zip(self.pieces, self._sent, strict=True)
            for rows in self._in_chunks(np.arange(piece.rows))
        )

    def _chunk_rows(self) -> int:
        return max(CHUNK // self.table.dimension, 1)

    def _in_chunks(self, ids: Positions) -> Iterator[Positions]:
        return (ids[start : start + self._chunk_rows()] for start in range(0, len(ids), self._chunk_rows()))

    def _exchange_rows(self, ids: Positions) -> None:
        """The ids are sorted, and the same on all ranks. So each rank knows what it will get from each other."""
        own_ids = _within(ids, self._shares[self._rank])
        sent = [self._own_columns(_within(ids, share)) for share in self._shares]
        sizes = [[len(_within(own_ids, rows)) * _length(columns) for rows, columns in each] for each in self._places]
        received = np.empty(sum(map(sum, sizes)), np.float32)
        dist.all_to_all_single(
            torch.from_numpy(received),
            torch.from_numpy(np.concatenate(sent)),
            [sum(of_rank) for of_rank in sizes],
            [len(to_rank) for to_rank in sent],
            self._group,
        )
        blocks = np.split(received, np.cumsum(list(itertools.chain(*sizes)))[:-1])
        for (rows, columns), block in zip(itertools.chain(*self._places), blocks, strict=True):
            self.joined.write(_within(own_ids, rows), columns, block.reshape(-1, _length(columns)))
        self.joined.mark(torch.from_numpy(own_ids - self.joined.first_id))

    def _own_columns(self, ids: Positions) -> Weights:
        """What this rank's pieces have of some rows, end to end."""
        flat = [np.zeros(0, np.float32)]
        for piece, place, sent in zip(self.pieces, self._places[self._rank], self._sent, strict=True):
            rows = _within(ids, place.rows) - piece.first_id
            if len(rows):
                weights = _read(piece, rows)
                sent[rows] = fingerprints_of(weights)
                flat.append(weights.ravel())
        return np.concatenate(flat)


def exchange_all(tables: list[ColumnTable], occasion: Occasion, timeout: float | None) -> None:
    """Every rank must call it at the same safe moment. It raises ValueError if they do not.

    If some have not come within the timeout it raises TimeoutError, and may be called again.
    """
    _wait_for_all_ranks(tables[0]._group, timeout)
    if occasion is Occasion.FLUSH:
        for table in tables:
            table.mark_all()
    own = occasion, {table.table.name: table.take_news() for table in tables}
    try:
        gathered = _gather(own, tables[0]._group)
        for rank, (their_occasion, news) in enumerate(gathered):
            if their_occasion is not occasion or list(news) != list(own[1]):
                raise ValueError(
                    f"this rank {occasion.value} for {list(own[1])} while rank {rank} {their_occasion.value} for "
                    f"{list(news)}: with tables that are sharded by column, make the same calls on every rank"
                )
        for table in tables:
            table.exchange([news[table.table.name] for _, news in gathered])
    except RuntimeError as error:
        raise ValueError(f"the ranks could not join the columns of {list(own[1])}: restart them all") from error


def _wait_for_all_ranks(group: Any, timeout: float | None) -> None:
    """A collective cannot be taken back. So after a timeout, the next call goes on waiting for the same barrier."""
    if group not in _barriers:
        _barriers[group] = dist.all_reduce(torch.zeros(1, device="cpu"), group=group, async_op=True)
    barrier = _barriers[group]
    if timeout is not None and timeout < threading.TIMEOUT_MAX:
        with contextlib.suppress(RuntimeError):  # PyTorch takes zero for no limit.
            barrier.wait(datetime.timedelta(seconds=max(timeout, 0.001)))
        if not barrier.is_completed():
            raise TimeoutError(
                "some rank has not flushed: with tables that are sharded by column, flush on all of them"
            )
    try:
        barrier.wait()
    except RuntimeError as error:
        raise ValueError("the ranks could not join their columns: restart them all") from error
    del _barriers[group]


def host_group(model_group: Any) -> Any:
    """The model's ranks, in a group that carries host memory. Its calls cannot come between those of training."""
    return _host_group(dist.group.WORLD, tuple(dist.get_process_group_ranks(model_group)))


@functools.cache
def _host_group(_world: Any, ranks: tuple[int, ...]) -> Any:
    """PyTorch names a group by a count that all ranks must agree on, and other replicas make no such group.

    So this one is named by a number that the count never has, and is not counted.
    """
    groups = dist.distributed_c10d._world
    count, groups.group_count = groups.group_count, -1
    try:
        return dist.new_group(list(ranks), backend="gloo", use_local_synchronization=True)
    finally:
        groups.group_count = count


def _gather(own: object, group: Any) -> list[Any]:
    gathered: list[Any] = [None] * dist.get_world_size(group)
    dist.all_gather_object(gathered, own, group)
    return gathered


def _place_of(piece: Shard) -> _Place:
    first_column = piece.kernel.configs[piece.index].local_metadata.shard_offsets[1]
    rows = slice(piece.first_id, piece.first_id + piece.rows)
    return _Place(rows, slice(first_column, first_column + piece.table.dimension))


def _read(piece: Shard, rows: Positions) -> Weights:
    [weight] = piece.tensors()
    return as_matrix(weight.index_select(0, torch.from_numpy(rows).to(weight.device)))


def _within(ids: Positions, span: slice) -> Positions:
    return ids[np.searchsorted(ids, span.start) : np.searchsorted(ids, span.stop)]


def _length(span: slice) -> int:
    return int(span.stop - span.start)
