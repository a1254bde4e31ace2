"""Tells that a parameter was overwritten after it got its run's name, by a few of the values that it had then.

Casts, averages, renormalisation and updates by hand leave a likeness. Long training need not, so a parameter is judged
before its first step, or at attach if autograd has recorded nothing. A likeness proves nothing: this only takes names
away. See journal/bugs/1750-*.
"""

import base64
import math
import threading
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn
from torch.utils._python_dispatch import _disable_current_modes

from freshet.torch.streams import may_read_gpu
from freshet.torch.writes import is_plain

#: The correlation of so many unrelated values has a deviation of 1/16 or less. A smaller parameter is not judged.
_FEWEST, _MOST = 256, 2048
_LEAST_CORRELATION = 0.25


class Sample(NamedTuple):
    shape: Sequence[int]
    values: NDArray[np.float32]
    #: The thread that took it, and how many nodes autograd had made on that thread.
    moment: tuple[int, int] | None = None

    @classmethod
    def from_checkpoint(cls, shape: list[int], values: str) -> "Sample":
        return cls(shape, np.frombuffer(base64.b64decode(values), np.float32))

    def for_checkpoint(self) -> tuple[list[int], str]:
        return list(self.shape), base64.b64encode(self.values.tobytes()).decode()

    def may_be_trained(self) -> bool:
        return self.moment != _now()

    def shows_overwrite(self, weight: torch.Tensor | None) -> bool:
        """If the weight has gained or lost rows, it goes by those that are left."""
        now = sample_of(weight, math.prod(self.shape))
        if now is None or list(now.shape[1:]) != list(self.shape[1:]) or len(now.values) < _FEWEST:
            return False
        both = np.stack([self.values[: len(now.values)], now.values], dtype=np.float64)
        if not np.isfinite(both).all() or not np.ptp(both[0]):
            return False
        if np.allclose(both[1], both[0], rtol=1 / 8, atol=1e-7):  # A cast may round a gain of about 1 to just 1.
            return False
        return bool(not np.ptp(both[1]) or np.corrcoef(both).min() < _LEAST_CORRELATION)


def sample_of(weight: torch.Tensor | None, size: int | None = None) -> Sample | None:
    """It is spread over so many of the first values, or over all."""
    if type(weight) is not nn.Parameter or not is_plain(weight) or weight.is_meta or not weight.is_floating_point():
        return None
    if weight.is_cuda and not may_read_gpu():
        return None
    with _disable_current_modes(), torch._C._DisableFuncTorch():
        if (size := size or weight.numel()) < _FEWEST:
            return None
        step = size // _MOST | 1  # An even step would skip most columns.
        if weight.is_contiguous() or step == 1:
            spread = weight.detach().reshape(-1)[:size:step]
        else:  # A whole copy would take several threads, for which a child that was forked to save waits for ever.
            spread = weight.detach()[np.unravel_index(np.arange(0, min(size, weight.numel()), step), weight.shape)]
        values = spread.to("cpu", torch.float32, copy=True).numpy()
    return Sample(weight.shape, values, _now())


def _now() -> tuple[int, int]:
    return threading.get_ident(), torch._C._autograd._get_sequence_nr()
