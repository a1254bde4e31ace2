"""Lends copies of rows the memory that earlier ones are done with.

On the CPU, filling new pages costs about three times as much as filling used ones.
On a GPU, PyTorch reuses memory by itself.
"""

import collections
import threading
import time
import weakref

import numpy as np
import torch
from numpy.typing import NDArray

#: malloc reuses smaller pieces than this by itself.
_SMALLEST = 128 << 10
#: Memory that has not been wanted for so many seconds is freed by the next loan.
_KEPT_FOR = 5.0

_lock = threading.RLock()
#: By size, each with the time of its return. The latest is last.
_spare: dict[int, collections.deque[tuple[float, NDArray[np.uint8]]]] = {}


def rows_like(matrix: torch.Tensor, count: int) -> torch.Tensor:
    """Returns room for so many of a matrix's rows, on its device."""
    size = count * matrix.shape[1] * matrix.element_size()
    if not matrix.is_cpu or size < _SMALLEST:
        return matrix.new_empty((count, matrix.shape[1]))
    step = 1 << size.bit_length() - 4  # Sizes are rounded up by at most an eighth.
    rounded = -(-size // step) * step
    with _lock:
        _free_unwanted()
        spare = _spare.setdefault(rounded, collections.deque())
        memory = spare.pop()[1] if spare else np.empty(rounded, np.uint8)
    loan = memory[:size]  # Each tensor and array that shows the rows keeps this alive.
    weakref.finalize(loan, lambda: spare.append((time.monotonic(), memory)))
    return torch.from_numpy(loan).view(matrix.dtype).view(count, -1)


def free_spare() -> None:
    """What is still on loan is freed when it comes back."""
    with _lock:
        _spare.clear()


def _free_unwanted() -> None:
    wanted_since = time.monotonic() - _KEPT_FOR
    for spare in _spare.values():
        while spare and spare[0][0] < wanted_since:
            spare.popleft()
