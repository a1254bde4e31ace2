"""Finds the writes to an embedding that nothing counts, on rows that no step has trained.

edits.py compares only the rows of a step's gradient, since a whole table may be too large to read at each step. But a
safe moment also copies other rows, for the sweep or from a backlog. So each row has a checksum of the weights that
steps and declared edits have left in it, and a row that is copied at a training pass must still have it.
"""

import functools
from collections.abc import Hashable

import torch

from freshet.changes import CHUNK
from freshet.torch.writes import WriteCounter, address_of, counter_of

_WORDS = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int32}
_MOST_WRITES = 64


class RowSums:
    """It takes 8 bytes a row, on the weight's device, from the first `update` until `forget`."""

    def __init__(self) -> None:
        self._sums: torch.Tensor | None = None
        self._counter: WriteCounter | None = None
        # The sums hold, apart from those of the _stepped rows, while the weight has this place and count of writes.
        self._place: Hashable = None
        self._writes = 0
        self._stepped: list[torch.Tensor] = []

    def forget(self) -> None:
        """Any row may rightly have changed."""
        self._sums, self._stepped = None, []

    def note_step(self, rows: torch.Tensor) -> None:
        """A step, or a lookup under max_norm, writes to the weight once, and only to these rows."""
        if len(self._stepped) >= _MOST_WRITES:  # A long evaluation would keep all its ids.
            self.forget()
        if self._sums is not None:
            self._stepped.append(rows)
            self._writes += 1

    def update(self, weight: torch.Tensor) -> None:
        """Reads the rows that steps have moved, or all after any other write that was counted."""
        self._counter, matrix = counter_of(weight), weight.detach()
        if self._sums is not None and self._are_of(weight):
            for rows in self._stepped:
                self._sums[rows] = _sums_of(matrix.index_select(0, rows))
        else:
            self._sums = _sums_of(matrix)
        self._place, self._writes, self._stepped = _place_of(weight), self._counter.count(), []

    def differ(self, weight: torch.Tensor, rows: torch.Tensor | slice) -> bool:
        """It says nothing after a write that was counted, which edits.py judges."""
        if self._sums is None or self._stepped or not self._are_of(weight):
            return False
        return not torch.equal(_sums_of(weight.detach()[rows]), self._sums[rows])

    def _are_of(self, weight: torch.Tensor) -> bool:
        return self._place == _place_of(weight) and self._counter is not None and self._counter.count() == self._writes


def _place_of(weight: torch.Tensor) -> Hashable:
    return id(weight), address_of(weight), weight.shape, weight.dtype


def _sums_of(matrix: torch.Tensor) -> torch.Tensor:
    """Each row's words, times random odd numbers. A change of one word always shows, and others but for 2^-32."""
    sums = torch.empty(len(matrix), dtype=torch.int64, device=matrix.device)
    at_once = max(CHUNK // (16 if matrix.is_cpu else 1) // matrix.shape[1], 1)  # A processor's cache holds that.
    for first in range(0, len(matrix), at_once):
        words = matrix[first : first + at_once].contiguous().view(_WORDS[matrix.element_size()])
        sums[first : first + at_once] = words.long().mul_(_factors(words.shape[1], words.device)).sum(dim=1)
    return sums


@functools.cache
def _factors(count: int, device: torch.device) -> torch.Tensor:
    generator = torch.Generator().manual_seed(0)  # The trainer's own random numbers stay as they are.
    return (torch.randint(-(2**63), 2**63 - 1, (count,), generator=generator, device="cpu") | 1).to(device)
