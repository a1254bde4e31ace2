"""The rows of all the tables of one lookup, as packed columns."""

import mmap
from collections.abc import Iterator, Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from freshet.answers import lookup_checksum
from freshet.arrays import Ids, Positions
from freshet.errors import FreshetError
from freshet.rows import Lifetime, Rows
from freshet.table import Table, partitions_of
from freshet.v1.lookup_pb2 import LookupManyRequest, LookupManyResponse

#: A large lookup goes in waves of this size, since a host refuses once too many answers wait for the network.
_WAVE_ROWS, _WAVE_BYTES, _WAVE_TABLES = 1 << 16, 16 << 20, 256


class DamagedAnswerError(FreshetError):
    """An answer has failed its checksum."""


@dataclass
class _Block:
    """The values of all tables of one width, which are at the positions from first on."""

    first: int
    values: NDArray[np.uint8]


class Results:
    """A position numbers a row across all tables, and every array of positions is in rising order.

    Tables of one width are neighbours and share a block, so an answer is taken with one copy for each width.
    Dense layers have width zero, so they come first, with one position each.
    """

    def __init__(self, asked: Sequence[tuple[Table, Ids]], known_layer_version: int = 0) -> None:
        self._known_layer_version = known_layer_version
        ordered = sorted(asked, key=lambda each: each[0].width)
        counts = [len(ids) for _, ids in ordered]
        self._tables = [table for table, _ in ordered]
        self._bounds = np.cumsum([0, *counts])
        self._counts = np.array(counts)
        self._widths = np.array([table.width for table in self._tables], np.int64).repeat(self._counts)
        self._layers = sum(table.dense for table in self._tables)
        self.ids: Ids = np.concatenate([ids for _, ids in ordered], dtype="<u8")
        self.answered = np.zeros(len(self.ids), np.bool_)
        self._versions = np.zeros(len(self.ids), np.uint64)
        self._found = np.zeros(len(self.ids), np.bool_)

        self._blocks: dict[int, _Block] = {}
        by_name, first = {}, 0
        for table, ids in ordered:
            if table.width not in self._blocks:
                count = sum(len(others) for other, others in ordered if other.width == table.width)
                self._blocks[table.width] = _Block(first, np.zeros((count, table.width), np.uint8))
            block, own = self._blocks[table.width], slice(first, first + len(ids))
            values = block.values[own.start - block.first : own.stop - block.first]
            by_name[table.name] = Rows(table, ids, values, self._versions[own], self._found[own], self.answered[own])
            first = own.stop
        #: Views of the columns, in the order asked.
        self.tables = {table.name: by_name[table.name] for table, _ in asked}

    def partitions(self, count: int) -> NDArray[np.uint16]:
        """Each position's partition, in a cluster that has count of them."""
        codes = np.array([table.code for table in self._tables], np.uint64)
        return partitions_of(self.ids ^ codes.repeat(self._counts), count)

    def touch_pages(self) -> None:
        """Has the kernel supply the memory of the values now, so that no answer waits for that."""
        if not self.answered.any():
            for block in self._blocks.values():
                block.values.reshape(-1)[:: mmap.PAGESIZE] = 0

    def is_layer(self, positions: Positions) -> bool:
        """Whether some of the positions of one wave are a dense layer."""
        return bool(positions[0] < self._layers)

    def waves(self, positions: Positions) -> Iterator[Positions]:
        """Each wave fits in one call. A dense layer may fill a call, so it is a wave by itself."""
        while len(positions):
            wave = positions[: 1 if self.is_layer(positions) else _WAVE_ROWS]
            if len(wave) * self._tables[-1].width > _WAVE_BYTES:
                wave = wave[: self._widths[wave].cumsum().searchsorted(_WAVE_BYTES, "right")]
            if len(self._tables) > _WAVE_TABLES:
                tables = self._bounds.searchsorted(wave, "right")
                wave = wave[tables < tables[0] + _WAVE_TABLES]
            yield wave
            positions = positions[len(wave) :]

    def question(self, positions: Positions) -> LookupManyRequest:
        bounds = positions.searchsorted(self._bounds)
        counts = (bounds[1:] - bounds[:-1]).tolist()
        return LookupManyRequest(
            tables=[table.name for table, count in zip(self._tables, counts, strict=True) if count],
            counts=[count for count in counts if count],
            ids=self.ids[positions].tobytes(),
            means_base=any(table._means_base for table in self._tables),
            known_layer_version=self._known_layer_version,
        )

    def take(
        self, positions: Positions, question: LookupManyRequest, answer: LookupManyResponse, values: bytes | memoryview
    ) -> None:
        """Fills in rows from a host's answer, once that is seen to fit the question and its checksum."""
        count, is_layer = len(positions), self.is_layer(positions)
        packed_versions, packed_found = answer.versions, answer.found  # Each access copies.
        widths = np.array(answer.lengths, np.int64) if is_layer else self._widths[positions]
        lengths = len(packed_versions), len(packed_found), len(widths), len(values)
        if lengths != (8 * count, count, count, widths.sum()):
            raise FreshetError(f"the answer of host {answer.host} does not fit {count} rows of {question.tables}")
        versions, found = np.frombuffer(packed_versions, "<u8"), np.frombuffer(packed_found, np.uint8) != 0
        checksum = lookup_checksum(question, versions, found * (1 + widths), values, answer.good_for)
        # The checksum does not cover the version that was asked about.
        lacks_layer = is_layer and found[0] and not widths[0] and int(versions[0]) > self._known_layer_version
        if answer.checksum != checksum or lacks_layer:
            raise DamagedAnswerError(f"the answer of host {answer.host} was damaged in memory, there or here")
        if is_layer:
            self._set_layer(positions[0], values)
        else:
            self._scatter(positions, values)
        self._versions[positions], self._found[positions] = versions, found
        self.answered[positions] = True

    def note_lifetime(self, lifetime: Lifetime) -> None:
        for rows in self.tables.values():
            rows._lifetime = lifetime

    def forget(self, positions: Positions) -> None:
        """Makes some rows of one wave ones that no host answered for."""
        if self.is_layer(positions):
            self._set_layer(positions[0], b"")
        else:
            self._scatter(positions, bytes(int(self._widths[positions].sum())))
        for column in (self._versions, self._found, self.answered):
            column[positions] = 0

    def _set_layer(self, position: int, value: bytes | memoryview) -> None:
        self.tables[self._tables[position].name].values = np.frombuffer(value, np.uint8).reshape(1, -1).copy()

    def _scatter(self, positions: Positions, values: bytes | memoryview) -> None:
        offset = 0
        for width, block in self._blocks.items():
            count = int(positions.searchsorted(block.first + len(block.values)))
            if count:
                row = np.dtype((np.void, width))  # NumPy then moves a row as one element.
                into = block.values.view(row).reshape(-1)
                into[positions[:count] - block.first] = np.frombuffer(values, row, count, offset)
                positions, offset = positions[count:], offset + count * width
