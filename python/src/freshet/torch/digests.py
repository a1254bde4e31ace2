"""A digest of a tensor's weights. The origin stores these, so the formula must not change."""

import torch
import xxhash
from torch.utils._python_dispatch import _disable_current_modes

from freshet.torch.writes import is_plain

_CHUNK = 1 << 18


def digest_of(tensor: torch.Tensor) -> int:
    """It hashes them as float32, so that a checkpoint may be loaded into a wider type."""
    digest = xxhash.xxh3_64()
    with _disable_current_modes(), torch._C._DisableFuncTorch():
        tensor = tensor.detach()
        weights = tensor.reshape(-1) if is_plain(tensor) and not tensor.is_meta else torch.empty(0)
        for first in range(0, len(weights), _CHUNK):  # NumPy gets a copy, since what it has seen cannot be resized.
            digest.update(weights[first : first + _CHUNK].to("cpu", torch.float32, copy=True).numpy().data)
    return digest.intdigest()
