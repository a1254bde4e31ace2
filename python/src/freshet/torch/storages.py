"""Where tensors lie in memory."""

import weakref
from typing import Any, NamedTuple, Self

import torch
from torch import nn

Storage = weakref.ref[torch.UntypedStorage]


def has_memory(value: object) -> bool:
    """Whether it is a plain tensor, with elements that lie at some address."""
    if type(value) not in (torch.Tensor, nn.Parameter):
        return False
    assert isinstance(value, torch.Tensor)
    is_plain = value.layout == torch.strided and not (value.is_nested or value.is_meta or value._is_zerotensor())
    return is_plain and value.numel() > 0


def storage_of(tensor: torch.Tensor) -> Storage:
    return weakref.ref(tensor.untyped_storage())


def addresses(value: Any) -> range:
    """From a plain tensor's first byte to its last. Its storage would not do: all of a mapped file may be one."""
    if not has_memory(value):
        return range(0)
    start = value.data_ptr()
    if value.is_contiguous():
        return range(start, start + value.nbytes)
    last = sum((size - 1) * stride for size, stride in zip(value.shape, value.stride(), strict=True))
    return range(start, start + (last + 1) * value.element_size())


def writes_to(tensor: torch.Tensor) -> int:
    """PyTorch counts none for a tensor that was made in inference mode."""
    return 0 if tensor.is_inference() else tensor._version


class Memory(NamedTuple):
    """Where a tensor lies. It keeps nothing alive, and its span means something only while its storage lives."""

    storage: Storage
    span: range

    @classmethod
    def of(cls, tensor: torch.Tensor) -> Self:
        return cls(storage_of(tensor), addresses(tensor))
