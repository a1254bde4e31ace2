"""Counts the writes to a weight, also those through `.data`, which PyTorch does not count for the weight itself.

Each read of `.data` makes an alias with a count of its own. So `nn.Parameter.data` is wrapped, to keep the aliases of
the weights that a mirror follows. Writes through NumPy, or through an alias from before `attach`, cannot be counted.
"""

import functools
import threading
import weakref
from typing import Any

import torch
from torch import nn

#: Aliases are sorted out once there are this many more than were in use the last time.
_SPARE_ALIASES = 64

#: By the id of its weight, which each keeps alive.
_counters: "weakref.WeakValueDictionary[int, WriteCounter]" = weakref.WeakValueDictionary()


class WriteCounter:
    """Counts from when `counter_of` made it, and for as long as someone keeps it."""

    def __init__(self, weight: torch.Tensor) -> None:
        self._weight = weight
        self._lock = threading.RLock()
        self._aliases: list[torch.Tensor] = []
        self._most_aliases = _SPARE_ALIASES
        self._other_writes = 0  # through aliases that are gone, and by assignments to `.data`

    def count(self) -> int:
        with self._lock:
            return writes_to(self._weight) + self._other_writes + sum(map(writes_to, self._aliases))

    def note_alias(self, alias: torch.Tensor) -> None:
        with self._lock:
            if len(self._aliases) >= self._most_aliases:
                self._drop_unused_aliases()
            self._aliases.append(alias)

    def note_assignment(self, value: torch.Tensor) -> None:
        """`module.to` assigns to `.data` too. That is no write: if it rounds the weights, their values show it."""
        is_moved = (value.dtype, value.device) != (self._weight.dtype, self._weight.device)
        with self._lock:
            self._other_writes += not is_moved and address_of(value) != address_of(self._weight)
            self._drop_unused_aliases()  # They would keep the old memory.

    def _drop_unused_aliases(self) -> None:
        before = sum(map(writes_to, self._aliases))
        references = list(map(weakref.ref, self._aliases))
        self._aliases.clear()
        self._aliases += [alias for reference in references if (alias := reference()) is not None]
        self._other_writes += before - sum(map(writes_to, self._aliases))
        self._most_aliases = 2 * len(self._aliases) + _SPARE_ALIASES


def counter_of(weight: torch.Tensor) -> WriteCounter:
    _wrap_data()
    return _counters.get(id(weight)) or _counters.setdefault(id(weight), WriteCounter(weight))


def writes_to(tensor: torch.Tensor) -> int:
    """Autograd counts edits in place, apart from those of fused kernels and those through .data."""
    return 0 if tensor.is_inference() else tensor._version


def address_of(tensor: torch.Tensor) -> int:
    """A tensor that has become sharded or sparse has none. The next safe moment refuses it."""
    return tensor.data_ptr() if is_plain(tensor) else id(tensor)


def is_plain(tensor: torch.Tensor) -> bool:
    return type(tensor) in (torch.Tensor, nn.Parameter) and tensor.layout == torch.strided


@functools.cache
def _wrap_data() -> None:
    """The wrapper stays for good. Compiled code does not go through it."""
    data: Any = torch.Tensor.data

    def read(weight: nn.Parameter) -> torch.Tensor:
        alias: torch.Tensor = data.__get__(weight)
        if not torch.compiler.is_dynamo_compiling() and (counter := _counters.get(id(weight))):
            counter.note_alias(alias)
        return alias

    def assign(weight: nn.Parameter, value: torch.Tensor) -> None:
        is_counted = not torch.compiler.is_dynamo_compiling() and isinstance(value, torch.Tensor)
        if is_counted and (counter := _counters.get(id(weight))):
            counter.note_assignment(value)
        data.__set__(weight, value)

    nn.Parameter.data = property(read, assign)  # type: ignore[assignment]
