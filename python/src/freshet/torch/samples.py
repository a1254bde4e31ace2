"""Tells that a parameter was overwritten after it got its run's name, by a few of the values that it had then.

Casts, averages, renormalisation and updates by hand leave a likeness. Long training need not, so nothing is judged once
autograd has recorded anything. A likeness proves nothing: this only takes names away. See journal/bugs/1750-*.
"""

import threading
from typing import NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn
from torch.utils._python_dispatch import _disable_current_modes

from freshet.torch.writes import is_plain

#: The correlation of so many unrelated values has a deviation of 1/16 or less. A smaller parameter is not judged.
_FEWEST, _MOST = 256, 2048
_LEAST_CORRELATION = 0.25


class Sample(NamedTuple):
    shape: torch.Size
    values: NDArray[np.float32]
    #: The thread that took it, and how many nodes autograd had made on that thread.
    moment: tuple[int, int]

    def shows_overwrite(self, weight: torch.Tensor | None) -> bool:
        now = sample_of(weight)
        if now is None or (now.shape, now.moment) != (self.shape, self.moment):
            return False
        both = np.stack([self.values, now.values], dtype=np.float64)
        if not np.isfinite(both).all() or not np.ptp(both[0]):
            return False
        if np.allclose(now.values, self.values, rtol=1 / 8, atol=1e-7):  # A cast may round a gain of about 1 to just 1.
            return False
        return bool(not np.ptp(both[1]) or np.corrcoef(both).min() < _LEAST_CORRELATION)


def sample_of(weight: torch.Tensor | None) -> Sample | None:
    if type(weight) is not nn.Parameter or not is_plain(weight) or weight.is_meta or not weight.is_floating_point():
        return None
    with _disable_current_modes(), torch._C._DisableFuncTorch():
        if weight.numel() < _FEWEST:
            return None
        spread = weight.detach().reshape(-1)[:: weight.numel() // _MOST | 1]  # An even step would skip most columns.
        values = spread.to("cpu", torch.float32, copy=True).numpy()
    return Sample(weight.shape, values, (threading.get_ident(), torch._C._autograd._get_sequence_nr()))
