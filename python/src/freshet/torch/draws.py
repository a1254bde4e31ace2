"""Hears tensors being filled with random numbers, which is how `nn.init` and `reset_parameters` begin a weight anew."""

import functools
from collections.abc import Callable
from typing import Any

import torch

from freshet.torch.writes import is_plain


@functools.cache
def listen_to_draws(hear: Callable[[torch.Tensor], None]) -> None:
    """The wrappers stay for good. They are on every tensor, since `weight.data` is no parameter."""

    def wrap(draw: Callable[..., torch.Tensor]) -> Callable[..., torch.Tensor]:
        @functools.wraps(draw)
        def heard(tensor: torch.Tensor, *args: Any, **kwargs: Any) -> torch.Tensor:
            drawn = draw(tensor, *args, **kwargs)
            if not torch.compiler.is_compiling():
                hear(tensor)
            return drawn

        return heard

    for name in "normal_", "uniform_":
        setattr(torch.Tensor, name, wrap(getattr(torch.Tensor, name)))


def is_all_of(tensor: torch.Tensor, weight: torch.Tensor) -> bool:
    """Whether it is that weight or an alias of the whole, and not only of some rows, such as new ones."""
    if not (is_plain(tensor) and is_plain(weight) and tensor.shape == weight.shape):
        return tensor is weight
    is_alias = torch._C._is_alias_of(tensor, weight)  # type: ignore[attr-defined]
    return bool(is_alias and tensor.storage_offset() == weight.storage_offset())
