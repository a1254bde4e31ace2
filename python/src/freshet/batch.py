"""Checks a trainer's rows and splits them by group, so that a batch is refused whole before any part is sent."""

import itertools
import math
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Any, Self

import numpy as np
import xxhash
from numpy.typing import NDArray

from freshet.arrays import Array, Ids, Positions, as_ids, as_numpy, split
from freshet.errors import FreshetError
from freshet.grid import Grid
from freshet.packed_rows import PackedRows
from freshet.table import MAX_LAYER_BYTES, Table
from freshet.v1.publish_pb2 import Stamp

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

    def some_rows(self, rows: slice | Positions) -> Self:
        """Returns a part of the batch, which shares its memory and its parities."""
        return replace(
            self,
            ids=self.ids[rows],
            values=None if self.values is None else self.values[rows],
            importance=None if self.importance is None else self.importance[rows],
            parities=None if self.parities is None else self.parities[rows],
        )

    def pack(self, partitions: int, groups: int) -> Iterator[tuple[int, Positions, PackedRows]]:
        """Yields each part's group and rows. Groups take turns, so that sending parts in order keeps all busy."""
        step = max(1, _PART_BYTES // (self.table.width + 8))
        parts = [
            [(group, rows[start : start + step]) for start in range(0, len(rows), step)]
            for group, rows in split(self.table.partitions(self.ids, partitions) % np.uint16(groups))
        ]
        for turn in itertools.zip_longest(*parts):
            yield from self._pack_together([part for part in turn if part])

    def pack_rows(self, rows: Positions) -> PackedRows:
        """Packs rows of one group, of which there may be none."""
        return self._pack_together([(0, rows)])[0][2] if len(rows) else self._packed()

    def _packed(self, **columns: memoryview) -> PackedRows:
        names_release = not self.table.by_default
        return PackedRows.of(self.table.name, bulk=self.bulk, paced=self.paced, names_release=names_release, **columns)

    def _pack_together(self, parts: list[tuple[int, Positions]]) -> list[tuple[int, Positions, PackedRows]]:
        """Makes one copy of the rows, of which each part is a slice.

        The copy is held to the parities only once it is under the parts' checksums, so it is never uncovered.
        """
        order = np.concatenate([rows for _, rows in parts])
        ids = self.ids.take(order).astype("<u8", copy=False)
        values = None if self.values is None else self.values.take(order, axis=0)
        columns: dict[str, NDArray[Any]] = {"deletes": ids} if values is None else {"ids": ids, "values": values}
        if self.importance is not None:
            columns["importance"] = self.importance.take(order).astype("<f4", copy=False)
        packed, start = [], 0
        for group, rows in parts:
            slices = {name: column[start : start + len(rows)].data.cast("B") for name, column in columns.items()}
            packed.append((group, rows, self._packed(**slices)))
            start += len(rows)
        if self.parities is None or not np.array_equal(self.parities.take(order), _parities(ids, values)):
            raise FreshetError(
                "the batch has changed since it was rounded, and may have been published in part: "
                "publish its rows again, and if nothing wrote to it, check this machine's memory"
            )
        return packed


def _parities(ids: Ids, values: NDArray[np.uint8] | None) -> Ids:
    """Each row's id plus its bytes, taken as the widest words that they divide into."""
    if values is None:
        return ids.copy()
    words = np.ascontiguousarray(values).view(f"<u{math.gcd(values.shape[1], 8)}")
    return np.asarray(ids + np.einsum("ij->i", words))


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


def _words(numbers: list[int]) -> bytes:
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
