"""Checks a trainer's rows and splits them by group, so that a batch is refused whole before any part is sent."""

import itertools
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import Self

import numpy as np
import xxhash
from numpy.typing import NDArray

from freshet.arrays import Array, Ids, Positions, as_ids, as_numpy, split
from freshet.errors import FreshetError
from freshet.grid import Grid
from freshet.table import MAX_LAYER_BYTES, Table
from freshet.v1.publish_pb2 import Rows, Stamp

#: Enough to hide the cost of a request, and little enough to pipeline.
_PART_BYTES = 512 << 10


@dataclass(frozen=True)
class Batch:
    """Rows that are checked and rounded. Publisher.round makes one, and Publisher.submit_batch publishes its bytes."""

    table: Table
    ids: Ids
    #: A row of bytes for each id, or None to delete them.
    values: NDArray[np.uint8] | None = None
    importance: NDArray[np.float32] | None = None
    #: What values were rounded to.
    grid: Grid = field(default_factory=Grid)
    #: Marks an import or a first load.
    bulk: bool = False
    #: Once this is set, the publisher queues and sends no more of the rows. See Publisher.withdraw.
    withdrawn: threading.Event | None = None
    #: For each row, a check of its id and bytes as they were when the batch was made.
    parities: Ids | None = field(default=None, repr=False, compare=False)
    #: Says that the cluster has granted room for the rows. A release that is live in no region takes no other writes.
    paced: bool = False

    def __post_init__(self) -> None:
        if self.parities is None:
            object.__setattr__(self, "parities", _parities(self.ids, self.values))

    @classmethod
    def writing(
        cls, table: Table, ids: Array, weights: Array, importance: Array | None, grid: Grid, bulk: bool = False
    ) -> Self:
        checked, rows = _distinct(ids), as_numpy(weights)
        if rows.dtype.kind != "f":
            raise TypeError(f"weights are {rows.dtype}: give floating-point numbers, which are rounded to the format")
        if table.dense:
            rows = _layer(table, checked, rows)
        elif rows.shape != (len(checked), table.dimension):
            raise ValueError(
                f"weights have shape {rows.shape}: give ({len(checked)}, {table.dimension}), "
                f"a row of table {table.name!r} for each id"
            )
        hints = None if importance is None else as_numpy(importance).astype(np.float32)
        if hints is not None and (hints.shape != checked.shape or not (np.isfinite(hints) & (hints >= 0)).all()):
            raise ValueError("importance: give a finite number from 0 up for each id")
        return cls(table, checked, grid.encode(table.format, checked, rows), hints, grid, bulk)

    @classmethod
    def deleting(cls, table: Table, ids: Array) -> Self:
        return cls(table, _distinct(ids))

    def split(self, partitions: int, groups: int) -> Iterator[tuple[int, Positions]]:
        """Yields each part's group and rows. Groups take turns, so that sending parts in order keeps all busy."""
        step = max(1, _PART_BYTES // (self.table.width + 8))
        parts = [
            [(group, rows[start : start + step]) for start in range(0, len(rows), step)]
            for group, rows in split(self.table.partitions(self.ids, partitions) % np.uint16(groups))
        ]
        for turn in itertools.zip_longest(*parts):
            yield from filter(None, turn)

    def fill(self, message: Rows, rows: Positions) -> int:
        """Puts some rows in a message, and returns about how many bytes they take."""
        message.table, message.bulk = self.table.name, self.bulk
        message.paced = self.paced
        # The checksum is of one copy and the message of another, so that it covers the copying too.
        ids = self.ids[rows]
        if self.values is None:
            message.checksum = _checksum(self.table.name, [], b"", self.ids[rows])
            message.deletes.extend(ids.tolist())
            self._check(rows, ids, None)
            return 8 * len(rows)
        values = self.values.take(rows, axis=0).tobytes()
        summed = self.values.take(rows, axis=0)
        message.checksum = _checksum(self.table.name, self.ids[rows], summed.tobytes(), [])
        message.ids.extend(ids.tolist())
        message.values = values
        self._check(rows, ids, summed)
        if self.importance is not None:
            message.importance.extend(self.importance[rows].tolist())
        return 8 * len(rows) + len(values)

    def _check(self, rows: Positions, ids: Ids, values: NDArray[np.uint8] | None) -> None:
        if self.parities is None or not np.array_equal(self.parities[rows], _parities(ids, values)):
            raise FreshetError(
                "the batch has changed since it was rounded, and may have been published in part: "
                "publish its rows again, and if nothing wrote to it, check this machine's memory"
            )


def _parities(ids: Ids, values: NDArray[np.uint8] | None) -> Ids:
    return ids.copy() if values is None else ids ^ np.bitwise_xor.reduce(values, axis=1)


def intact(message: Rows) -> bool:
    """Whether a message's rows still pass their checksum."""
    return message.checksum in (0, _checksum(message.table, list(message.ids), message.values, list(message.deletes)))


def new_stamp(writer: str, epoch: int) -> Stamp:
    """With a checksum, and no sequence yet."""
    checksum = xxhash.xxh3_64_intdigest(_words([xxhash.xxh3_64_intdigest(writer.encode()), epoch]))
    return Stamp(writer=writer, epoch=epoch, checksum=checksum)


def set_sequence(stamp: Stamp, sequence: int) -> None:
    """Changes the checksum by the difference, which keeps a flipped bit in view."""
    if stamp.checksum:
        stamp.checksum = (stamp.checksum - stamp.sequence + sequence) % 2**64
    stamp.sequence = sequence


def stamp_intact(stamp: Stamp) -> bool:
    return stamp.checksum in (0, (new_stamp(stamp.writer, stamp.epoch).checksum + stamp.sequence) % 2**64)


def _checksum(table: str, ids: Ids | list[int], values: bytes, deletes: Ids | list[int]) -> int:
    """As publish.proto defines it."""
    fields = (table.encode(), _words(ids), values, _words(deletes))
    return xxhash.xxh3_64_intdigest(_words([xxhash.xxh3_64_intdigest(data) for data in fields]))


def _words(numbers: Ids | list[int]) -> bytes:
    return np.asarray(numbers, "<u8").tobytes()


def _distinct(values: Array) -> Ids:
    ids = as_ids(values)
    ordered = np.sort(ids)
    twice = ordered[1:][ordered[1:] == ordered[:-1]]
    if len(twice):
        raise ValueError(f"id {twice[0]} appears twice: keep only its last change")
    return ids


def _layer(table: Table, ids: Ids, weights: NDArray[np.float32]) -> NDArray[np.float32]:
    if len(ids) != 1:
        raise ValueError(f"got {len(ids)} ids for the dense table {table.name!r}: publish one layer at a time")
    if table.format.width(weights.size) > MAX_LAYER_BYTES:
        raise ValueError(f"{weights.size} weights are over a layer's limit of 64 MiB: publish them as several layers")
    return weights.reshape(1, -1)
