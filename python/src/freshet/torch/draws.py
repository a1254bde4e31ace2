"""Hears parameters being filled with random numbers, which is how `nn.init` and `reset_parameters` begin them anew."""

import functools
import types
import weakref
from collections.abc import Callable
from typing import Any

import torch
from torch import nn
from torch._dynamo.callback import callback_handler

from freshet.torch.writes import is_plain

#: The wrappers, while Dynamo compiles.
_hidden: dict[str, object] = {}


class DrawWatch:
    """Calls `hear` with a module and the name of its parameter, once that has been drawn whole.

    A parameter is watched at one size. To grow it, a program may well draw a larger one and copy the old rows in.
    """

    def __init__(self, hear: Callable[[nn.Module, str], None]) -> None:
        self._hear = hear
        #: By number of elements, so that a draw of noise need not look at every weight. Then by id and name.
        self._modules: dict[int, weakref.WeakValueDictionary[tuple[int, str], nn.Module]] = {}

    def watch(self, module: nn.Module, name: str) -> None:
        """A buffer is not watched. One that is drawn holds noise, as in a noisy layer."""
        if (weight := parameter_of(module, name)) is not None:
            _listen(self._note_draw)
            _hide_from_dynamo()
            with torch._C.DisableTorchFunction():
                size = weight.numel()
            if type(size) is int:
                self._modules.setdefault(size, weakref.WeakValueDictionary())[id(module), name] = module

    def _note_draw(self, tensor: torch.Tensor) -> None:
        with torch._C.DisableTorchFunction():
            size = tensor.numel()  # A tracer gives no int.
            modules = self._modules.get(size) if type(size) is int else None
            for reference in modules.valuerefs() if modules else ():
                module, name = reference(), reference.key[1]
                if module is not None and _is_all_of(tensor, parameter_of(module, name)):
                    self._hear(module, name)


class _HeardMethod:
    """On the class it is still PyTorch's own method, by which compilers and `__torch_function__` know the call."""

    def __init__(self, draw: Callable[..., torch.Tensor], hear: Callable[[torch.Tensor], None]) -> None:
        @functools.wraps(draw)
        def heard(tensor: torch.Tensor, *args: Any, **kwargs: Any) -> torch.Tensor:
            drawn = draw(tensor, *args, **kwargs)
            if not torch.compiler.is_compiling():
                hear(tensor)
            return drawn

        self._draw, self._heard = draw, heard

    def __get__(self, tensor: torch.Tensor | None, owner: type | None = None) -> Callable[..., torch.Tensor]:
        return self._draw if tensor is None else types.MethodType(self._heard, tensor)


@functools.cache
def _listen(hear: Callable[[torch.Tensor], None]) -> None:
    """The wrappers are on every tensor, since `weight.data` is no parameter."""
    for name in "normal_", "uniform_":
        setattr(torch.Tensor, name, _HeardMethod(getattr(torch.Tensor, name), hear))


def _hide(_: object) -> None:
    _hidden.update({name: each for name, each in vars(torch.Tensor).items() if isinstance(each, _HeardMethod)})
    for name in _hidden:
        delattr(torch.Tensor, name)


def _put_back(_: object) -> None:
    while _hidden:
        setattr(torch.Tensor, *_hidden.popitem())


def _hide_from_dynamo() -> None:
    """It looks into the class, and would break its graph at a wrapper. torch.compiler.reset drops these callbacks."""
    if _hide not in callback_handler.start_callbacks:
        callback_handler.register_end_callback(_put_back)
        callback_handler.register_start_callback(_hide)


def parameter_of(module: nn.Module, name: str) -> torch.Tensor | None:
    parameters = module._parameters
    return parameters[name] if name in parameters else None  # noqa: SIM401, since a TorchScript module's have no get


def _is_all_of(tensor: torch.Tensor, weight: torch.Tensor | None) -> bool:
    """Whether it is that weight or an alias of the whole, and not only of some rows, such as new ones."""
    if weight is None or not (is_plain(tensor) and is_plain(weight)):
        return tensor is weight
    is_alias = torch._C._is_alias_of(tensor, weight)  # type: ignore[attr-defined]
    return bool(is_alias and (tensor.storage_offset(), tensor.numel()) == (weight.storage_offset(), weight.numel()))
