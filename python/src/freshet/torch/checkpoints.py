"""Remembers which modules have been given their weights by load_state_dict, from when freshet.torch is imported."""

import functools
import weakref
from collections.abc import Mapping
from typing import Any

from torch import nn

#: By id, since a module may define its own equality.
_loaded: "weakref.WeakValueDictionary[int, nn.Module]" = weakref.WeakValueDictionary()


def loaded_parameters(module: nn.Module) -> set[int]:
    """The ids of those of its parameters that load_state_dict has set."""
    return {id(weight) for part in module.modules() if id(part) in _loaded for weight in part.parameters(recurse=False)}


def is_loaded(module: nn.Module) -> bool:
    loaded = loaded_parameters(module)
    return bool(loaded) and loaded.issuperset(map(id, module.parameters()))


def _fits(saved: object, weight: nn.Parameter | None) -> bool:
    """A trainer may give strict=False, or catch the error for another shape."""
    return weight is None or (not nn.parameter.is_lazy(weight) and getattr(saved, "shape", None) == weight.shape)


def _listen() -> None:
    """PyTorch has hooks for the loads of one module, and none for those of all."""
    load = nn.Module._load_from_state_dict

    @functools.wraps(load)
    def heard_load(module: nn.Module, state_dict: Mapping[str, Any], prefix: str, *args: Any, **kwargs: Any) -> None:
        load(module, state_dict, prefix, *args, **kwargs)
        if all(_fits(state_dict.get(prefix + name), weight) for name, weight in module._parameters.items()):
            _loaded[id(module)] = module

    nn.Module._load_from_state_dict = heard_load  # type: ignore[method-assign, assignment]


_listen()
