"""Stops a trainer whose weights keep changing with no safe moment. Hosts would otherwise serve old weights as fresh."""

import time
from collections.abc import Callable, Mapping

import torch

from freshet.changes import CHUNK

#: The seconds without a safe moment before the first checksum, and between two checksums.
_PERIOD = 10.0
_INTEGERS = {1: torch.int8, 2: torch.int16, 4: torch.int32, 8: torch.int64}


class Watchdog:
    """Training that goes on without a safe moment is no fault in itself: it may be accumulating gradients.

    So the watchdog takes a checksum of the weights now and then, and raises only if two differ. It publishes nothing.
    """

    def __init__(self, weights: Callable[[], Mapping[str, list[torch.Tensor]]], signs_in_an_update: int) -> None:
        """weights gives each table's trained tensors. One slow update must not span two checksums."""
        self._weights = weights
        self._fewest_signs = signs_in_an_update
        self.reset()

    def reset(self) -> None:
        """A safe moment has come."""
        self._checksums: dict[str, list[int]] = {}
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
        self._checksums = {table: list(map(checksum, tensors)) for table, tensors in self._weights().items()}
        changed = [table for table in before if before[table] != self._checksums.get(table, before[table])]
        if changed:
            raise ValueError(
                f"the module for table {changed[0]!r} keeps changing, and the mirror sees no moment at which an update "
                "is over, as with an update by hand or a CUDA graph: put each update inside `with mirror.step():`"
            )


def checksum(tensor: torch.Tensor) -> int:
    """The sum of the weights' bits. It goes piece by piece, since a sum in another type may first copy all to that."""
    bits = tensor.detach().reshape(-1).view(_INTEGERS[tensor.element_size()])
    return sum(int(piece.sum(dtype=torch.int64)) for piece in bits.chunk(bits.numel() // CHUNK + 1))
