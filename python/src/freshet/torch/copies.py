"""Copies of weights. The trainer makes them on the weights' device, and the mirror's thread brings them to the host.

NumPy sees only these, since a tensor that it has seen can never be resized.
"""

from collections.abc import Mapping, Sequence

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


class LayersSnapshot:
    """It is a changes.Snapshot. Integer buffers are compared when it is read, since that waits for the device."""

    def __init__(
        self,
        what: str,
        weights: Sequence[torch.Tensor],
        integers: Mapping[str, torch.Tensor],
        expected: Mapping[str, torch.Tensor],
        *,
        in_eval: bool,
    ) -> None:
        self.in_eval = in_eval
        self._what = what
        self._expected = [(name, expected.get(name)) for name in integers]
        self._transfer = Transfer([tensor.detach().clone() for tensor in (*integers.values(), *weights)])

    def read(self) -> Weights:
        copies = self._transfer.to_host()
        for (name, expected), copy in zip(self._expected, copies, strict=False):
            if expected is None or not torch.equal(copy, expected):
                raise reshaped(self._what, [name])
        return np.concatenate([as_numpy(copy).ravel() for copy in copies[len(self._expected) :]])[np.newaxis]


def reshaped(what: str, names: list[str]) -> ValueError:
    return ValueError(
        f"{what} has gained, lost, tied or reshaped a tensor, or changed an integer buffer, which a layer cannot carry "
        f"({', '.join(names) or 'a tie'}): attach a new mirror, and register with persistent=False any buffer that "
        "rankers do not need"
    )
