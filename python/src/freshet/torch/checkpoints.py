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

from freshet.torch.runs import note_load, note_save
from freshet.torch.writes import is_plain, writes_to

#: By id, since a module may define its own equality.
_loaded: "weakref.WeakValueDictionary[int, nn.Module]" = weakref.WeakValueDictionary()
#: The weights that modules which were never loaded have put in a state_dict: by storage and offset, their counts of
#: writes at that time. A later write may be a load, since torch.distributed.checkpoint reads into a state_dict.
_never_loaded: "weakref.WeakKeyDictionary[torch.UntypedStorage, dict[int, int]]" = weakref.WeakKeyDictionary()


def loaded_parameters(module: nn.Module) -> set[int]:
    """The ids of those of its parameters that load_state_dict has set."""
    return {id(weight) for part in module.modules() if id(part) in _loaded for weight in part.parameters(recurse=False)}


def is_loaded(module: nn.Module) -> bool:
    loaded = loaded_parameters(module)
    return bool(loaded) and loaded.issuperset(map(id, module.parameters()))


def _fits(saved: object, weight: nn.Parameter | None) -> bool:
    """A trainer may give strict=False, or catch the error for another shape."""
    return weight is None or (not nn.parameter.is_lazy(weight) and getattr(saved, "shape", None) == weight.shape)


def _with_storage(values: Iterable[object]) -> list[torch.Tensor]:
    return [
        each for each in values if isinstance(each, torch.Tensor) and is_plain(each) and torch._C._has_storage(each)
    ]


def _was_never_loaded(saved: torch.Tensor) -> bool:
    return _never_loaded.get(saved.untyped_storage(), {}).get(int(saved.storage_offset())) == writes_to(saved)


def _listen() -> None:
    """PyTorch has hooks for the saves and loads of one module, and none for those of all."""
    save, load = nn.Module._save_to_state_dict, nn.Module._load_from_state_dict

    @functools.wraps(save)
    def heard_save(module: nn.Module, destination: dict[str, Any], prefix: str, *args: Any, **kwargs: Any) -> None:
        save(module, destination, prefix, *args, **kwargs)
        if torch.compiler.is_dynamo_compiling():
            return
        note_save(module, destination, prefix, is_loaded=id(module) in _loaded)
        if id(module) not in _loaded:
            for weight in _with_storage(module._parameters.values()):
                _never_loaded.setdefault(weight.untyped_storage(), {})[int(weight.storage_offset())] = writes_to(weight)

    @functools.wraps(load)
    def heard_load(
        module: nn.Module,
        state_dict: Mapping[str, Any],
        prefix: str,
        local_metadata: Mapping[str, Any],
        *args: Any,
        **kwargs: Any,
    ) -> None:
        given = _with_storage(state_dict.get(prefix + name) for name, _ in module._parameters.items())
        is_no_checkpoint = any(map(_was_never_loaded, given))
        load(module, state_dict, prefix, local_metadata, *args, **kwargs)
        if any(prefix + name in state_dict for name, _ in module._parameters.items()):
            note_load(module, local_metadata or {})
        if is_no_checkpoint:
            _loaded.pop(id(module), None)
        elif all(_fits(state_dict.get(prefix + name), weight) for name, weight in module._parameters.items()):
            _loaded[id(module)] = module

    nn.Module._save_to_state_dict = heard_save  # type: ignore[method-assign, assignment]
    nn.Module._load_from_state_dict = heard_load  # type: ignore[method-assign, assignment]


_listen()
