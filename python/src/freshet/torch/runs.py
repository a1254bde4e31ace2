"""Carries the id of a training run from a module into the `_metadata` of its state_dict, and back.

torch.save keeps that attribute, and load_state_dict hands it to each module. It is no key of the dict, so strict loads
and loads with weights_only are as before. A checkpoint without it names no run, and is judged by its weights alone.

A module gets its id from a checkpoint or from a mirror. If it has neither, and has been trained from scratch where no
mirror can have followed it, it draws one when it is saved. See journal/restarts-without-a-checkpoint.md.
"""

import contextlib
import multiprocessing
import weakref
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from typing import Any

import torch
from torch import nn

from freshet.succession import draw_run
from freshet.torch.early_steps import under_a_mirror, was_stepped_apart

_KEY = "freshet_run"


@dataclass
class _Mark:
    run: int | None = None
    #: Whether a checkpoint has named the run, since the module's last mirror began.
    is_from_checkpoint: bool = False
    #: How many open mirrors have the module. Whatever it loads meanwhile is published, and so joins their run.
    mirrors: int = 0


#: By id, since a module may define its own equality. An entry ends with its module.
_marks: dict[int, _Mark] = {}


def _mark_of(module: nn.Module) -> _Mark:
    if id(module) not in _marks:
        _marks[id(module)] = _Mark()
        weakref.finalize(module, _marks.pop, id(module), None).atexit = False
    return _marks[id(module)]


def note_save(module: nn.Module, state_dict: Mapping[str, Any], prefix: str, *, is_loaded: bool) -> None:
    metadata = getattr(state_dict, "_metadata", {}).get(prefix[:-1])
    if metadata is None:
        return
    if id(module) not in _marks and not is_loaded and _was_trained_apart(module):
        _mark_of(module).run = draw_run()
    if (mark := _marks.get(id(module))) and mark.run:
        metadata[_KEY] = mark.run


def _was_trained_apart(module: nn.Module) -> bool:
    """Where several processes train one model, another may have its mirror."""
    has_peers = torch.distributed.is_available() and torch.distributed.is_initialized()
    return was_stepped_apart(module._parameters.values()) and not has_peers and not multiprocessing.parent_process()


def note_load(module: nn.Module, metadata: Mapping[str, Any]) -> None:
    """A module's own id proves nothing: a trainer may have read any checkpoint into the module's own state_dict."""
    run = metadata.get(_KEY)
    if run is None and id(module) not in _marks:
        return
    mark = _mark_of(module)
    if not mark.mirrors:
        mark.is_from_checkpoint = type(run) is int and 0 < run < 2**32 and (run != mark.run or mark.is_from_checkpoint)
        mark.run = run if mark.is_from_checkpoint else None


class ModuleRuns:
    """The ids of the modules whose parameters one table carries. It is a succession.Lineage."""

    def __init__(self, module: nn.Module, tensors: Iterable[torch.Tensor]) -> None:
        carried = set(map(id, tensors))
        owners = [part for part in module.modules() if not carried.isdisjoint(map(id, part.parameters(recurse=False)))]
        self._marks = list(map(_mark_of, owners))

    def runs(self, *, from_checkpoints: bool) -> list[int]:
        return [mark.run for mark in self._marks if mark.run and (mark.is_from_checkpoint or not from_checkpoints)]

    def join(self, run: int) -> None:
        for mark in self._marks:
            mark.run, mark.is_from_checkpoint = run, False

    @contextlib.contextmanager
    def mirrored(self) -> Iterator[None]:
        for mark in self._marks:
            mark.mirrors += 1
        try:
            with under_a_mirror():
                yield
        finally:
            for mark in self._marks:
                mark.mirrors -= 1
