"""Remembers which modules have been given their weights by load_state_dict, from when freshet.torch is imported.

A load from the state_dict of a module that was itself never loaded does not count. That is how a moving average or a
target network gets its first, random weights.
"""

import functools
import weakref
from collections.abc import Iterable, Mapping
from typing import Any

import torch
from torch import nn

from freshet.torch.writes import is_plain

#: By id, since a module may define its own equality.
_loaded: "weakref.WeakValueDictionary[int, nn.Module]" = weakref.WeakValueDictionary()
#: The memory of the weights that modules which were never loaded have put in a state_dict.
_never_loaded: "weakref.WeakSet[torch.UntypedStorage]" = weakref.WeakSet()


def loaded_parameters(module: nn.Module) -> set[int]:
    """The ids of those of its parameters that load_state_dict has set."""
    return {id(weight) for part in module.modules() if id(part) in _loaded for weight in part.parameters(recurse=False)}


def is_loaded(module: nn.Module) -> bool:
    loaded = loaded_parameters(module)
    return bool(loaded) and loaded.issuperset(map(id, module.parameters()))


def _fits(saved: object, weight: nn.Parameter | None) -> bool:
    """A trainer may give strict=False, or catch the error for another shape."""
    return weight is None or (not nn.parameter.is_lazy(weight) and getattr(saved, "shape", None) == weight.shape)


def _memory_of(values: Iterable[object]) -> list[torch.UntypedStorage]:
    tensors = [each for each in values if isinstance(each, torch.Tensor) and is_plain(each)]
    return [each.untyped_storage() for each in tensors if torch._C._has_storage(each)]


def _listen() -> None:
    """PyTorch has hooks for the saves and loads of one module, and none for those of all."""
    save, load = nn.Module._save_to_state_dict, nn.Module._load_from_state_dict

    @functools.wraps(save)
    def heard_save(module: nn.Module, *args: Any, **kwargs: Any) -> None:
        save(module, *args, **kwargs)
        if not torch.compiler.is_dynamo_compiling() and id(module) not in _loaded:
            _never_loaded.update(_memory_of(module._parameters.values()))

    @functools.wraps(load)
    def heard_load(module: nn.Module, state_dict: Mapping[str, Any], prefix: str, *args: Any, **kwargs: Any) -> None:
        load(module, state_dict, prefix, *args, **kwargs)
        saved = [state_dict.get(prefix + name) for name in module._parameters]
        if not _never_loaded.isdisjoint(_memory_of(saved)):
            _loaded.pop(id(module), None)
        elif all(map(_fits, saved, module._parameters.values())):
            _loaded[id(module)] = module
            _never_loaded.difference_update(_memory_of(module._parameters.values()))

    nn.Module._save_to_state_dict = heard_save  # type: ignore[method-assign, assignment]
    nn.Module._load_from_state_dict = heard_load  # type: ignore[method-assign, assignment]


_listen()
