"""Copies of weights. The trainer makes them on the weights' device, and the mirror's thread brings them to the host.

NumPy sees only these, since a tensor that it has seen can never be resized.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch

from freshet.arrays import Positions, as_numpy
from freshet.changes import Weights, size_of_copy
from freshet.formats import as_matrix
from freshet.torch.memory import rows_like
from freshet.torch.streams import Transfer


class RowsCopy:
    """It is a changes.Copy."""

    def __init__(self, rows: torch.Tensor | int, weights: torch.Tensor) -> None:
        """rows has each row's number, or is the first of consecutive ones. Nothing else may write to the tensors."""
        self.size = size_of_copy(*weights.shape)
        self._first = rows if isinstance(rows, int) else 0
        self._transfer = Transfer([weights] if isinstance(rows, int) else [weights, rows])

    def read(self) -> tuple[Positions, Weights]:
        weights, *numbers = self._transfer.to_host()
        rows = numbers[0].numpy() if numbers else np.arange(self._first, self._first + len(weights))
        return rows, as_matrix(weights)


def copy_rows(matrix: torch.Tensor, rows: torch.Tensor) -> RowsCopy:
    return RowsCopy(rows, torch.index_select(matrix, 0, rows, out=rows_like(matrix, len(rows))))


def copy_range(matrix: torch.Tensor, first: int, count: int) -> RowsCopy:
    return RowsCopy(first, rows_like(matrix, count).copy_(matrix[first : first + count]))


class Constant(NamedTuple):
    """A buffer that does not travel, and so must not change."""

    tensor: torch.Tensor
    #: As it was at attach, on the host. None if there was no such buffer.
    expected: torch.Tensor | None
    refusal: ValueError


class LayersSnapshot:
    """It is a changes.Snapshot. Constants are compared when it is read, since that waits for the device."""

    def __init__(self, weights: Sequence[torch.Tensor], constants: Sequence[Constant], *, in_eval: bool) -> None:
        self.in_eval = in_eval
        self._expected = [(each.expected, each.refusal) for each in constants]
        tensors = *(each.tensor for each in constants), *weights
        self._transfer = Transfer([tensor.detach().clone() for tensor in tensors])

    def read(self) -> Weights:
        copies = self._transfer.to_host()
        for (expected, refusal), copy in zip(self._expected, copies, strict=False):
            if expected is None or not same_bits(copy, expected.to(copy.dtype)):  # The module may have been cast.
                raise refusal
        return np.concatenate([as_numpy(copy).ravel() for copy in copies[len(self._expected) :]])[np.newaxis]


def same_bits(some: torch.Tensor, others: torch.Tensor) -> bool:
    """Of two tensors of one type. A NaN equals itself, and whole words are compared faster than weights."""
    if some.shape != others.shape:
        return False
    both = [each.contiguous().view(-1).view(torch.uint8) for each in (some, others)]
    in_words = all(len(each) % 8 == each.storage_offset() % 8 == 0 for each in both)
    return torch.equal(*(each.view(torch.int64) if in_words else each for each in both))


def reshaped(what: str, names: list[str]) -> ValueError:
    return ValueError(
        f"{what} has gained, lost, tied or reshaped a tensor, or changed an integer buffer, which a layer cannot carry "
        f"({', '.join(names) or 'a tie'}): attach a new mirror. Register with persistent=False any buffer that "
        "rankers do not need, and list it in unpublished"
    )
