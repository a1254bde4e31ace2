"""Stops a trainer whose weights keep changing with no safe moment. Hosts would otherwise serve old weights as fresh."""

import time
from collections.abc import Callable, Mapping
from typing import NamedTuple

import torch

from freshet.changes import CHUNK

#: The seconds without a safe moment before the first checksum, and between two checksums.
_PERIOD = 10.0
_INTEGERS = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}


class Rescaled(NamedTuple):
    """An embedding's weight under max_norm. A mere call shortens its long rows, and that is no update."""

    weight: torch.Tensor
    max_norm: float
    norm_type: float


class _Sums(NamedTuple):
    """For each row, a weighted sum, and how far the rounding of a rescaling may move that."""

    sums: torch.Tensor
    slacks: torch.Tensor


class Watchdog:
    """Training that goes on without a safe moment is no fault in itself: it may be accumulating gradients.

    So the watchdog takes a checksum of the weights now and then, and raises only if two differ. It publishes nothing.
    """

    def __init__(
        self, weights: Callable[[], Mapping[str, list[torch.Tensor] | Rescaled]], signs_in_an_update: int
    ) -> None:
        """weights gives each table's trained tensors. One slow update must not span two checksums."""
        self._weights = weights
        self._fewest_signs = signs_in_an_update
        self.reset()

    def reset(self) -> None:
        """A safe moment has come."""
        self._checksums: dict[str, list[int] | _Sums] = {}
        self._signs = 0
        self._due = time.monotonic() + _PERIOD

    def excuse(self, table: str) -> None:
        """A safe moment has come for one table."""
        self._checksums.pop(table, None)

    def note_training(self) -> None:
        """Call it, on the trainer's thread, for each sign that training goes on."""
        self._signs += 1
        if self._signs <= self._fewest_signs or time.monotonic() < self._due:
            return
        before = self._checksums
        self.reset()
        self._checksums = {
            table: _sums_after_rescaling(*weights) if isinstance(weights, Rescaled) else list(map(checksum, weights))
            for table, weights in self._weights().items()
        }
        changed = [table for table in before if _differ(before[table], self._checksums.get(table, before[table]))]
        if changed:
            raise ValueError(
                f"the module for table {changed[0]!r} keeps changing, and the mirror sees no moment at which an update "
                "is over, as with an update by hand or a CUDA graph: put each update inside `with mirror.step():`"
            )


def _differ(before: list[int] | _Sums, now: list[int] | _Sums) -> bool:
    if isinstance(before, list) or isinstance(now, list):
        return before != now
    if before.sums.shape != now.sums.shape:
        return True
    return bool(((before.sums - now.sums).abs() > before.slacks + now.slacks).any())


def _sums_after_rescaling(weight: torch.Tensor, max_norm: float, norm_type: float) -> _Sums:
    """They are those of the rows as a call would leave them. A row that is too short to be rescaled has no slack."""
    # PyTorch rounds the norm and each product, and adds 1e-7 to the norm.
    error = 4 * max(torch.finfo(weight.dtype).eps, torch.finfo(torch.float32).eps) + 2e-7 / max_norm
    factors = torch.arange(1, weight.shape[1] + 1, dtype=torch.float32, device=weight.device).sin()
    sums, slacks = [], []
    for piece in weight.detach().chunk(weight.numel() // CHUNK + 1):
        norms = torch.linalg.vector_norm(piece.float(), norm_type, dim=1)
        rows = piece.float() * (max_norm / norms).clamp(max=1)[:, None]
        sums.append((rows * factors).sum(dim=1).cpu())
        slacks.append((rows.abs().sum(dim=1) * error * (norms > max_norm * (1 - error))).cpu())
    return _Sums(torch.cat(sums), torch.cat(slacks))


def checksum(tensor: torch.Tensor) -> int:
    """The sum of the weights' bits. It goes piece by piece, since a sum in another type may first copy all to that."""
    bits = tensor.detach().reshape(-1).view(_INTEGERS[tensor.element_size()])
    return sum(int(piece.sum(dtype=torch.int64)) for piece in bits.chunk(bits.numel() // CHUNK + 1))
