"""Carries the id of a training run from a module into the `_metadata` of its state_dict, and back.

torch.save keeps that attribute, and load_state_dict hands it to each module. It is no key of the dict, so strict loads
and loads with weights_only are as before. A checkpoint without it names no run, and is judged by its weights alone.

A module gets its id from a checkpoint or from a mirror. If it has neither, and has been trained from scratch where no
mirror can have followed it, it draws one when it is saved.

Its weights may leave it before that, in an untrained checkpoint or in a copy. They then carry a promise: the id
that the module will have if it ever draws one. A promise refuses nothing, and is nobody else's id. But a mirror that
has only passed such weights on records it, so that the module's later checkpoints are known.

See journal/restarts-without-a-checkpoint.md.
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
from freshet.torch.early_steps import under_a_mirror, was_stepped, was_stepped_apart

_KEY, _PROMISE = "freshet_run", "freshet_promise"


@dataclass
class _Mark:
    run: int | None = None
    #: Whether a checkpoint has named the run, since the module's last mirror began.
    is_from_checkpoint: bool = False
    #: How many open mirrors have the module. Whatever it loads meanwhile is published, and so joins their run.
    mirrors: int = 0
    #: Whether it has had neither a mirror nor a named checkpoint, and so may draw its id.
    is_free: bool = True
    promised: int | None = None
    #: The promise that came with the weights that it was last given. Under a mirror, their id may stand for that.
    source: int | None = None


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
    if _may_draw(module, is_loaded=is_loaded) and was_stepped_apart(module._parameters.values()):
        mark = _mark_of(module)
        mark.run = mark.run or mark.promised or draw_run()
    metadata.update(names_of(module, is_loaded=is_loaded))


def names_of(module: nn.Module, *, is_loaded: bool) -> dict[str, int]:
    """What goes with the module's weights when they leave it."""
    if (mark := _marks.get(id(module))) and mark.run:
        return {_KEY: mark.run}
    if not _may_draw(module, is_loaded=is_loaded):
        return {}
    mark = _mark_of(module)
    if mark.source and not was_stepped(module._parameters.values()):  # It is a copy, such as that of the best epoch.
        return {_PROMISE: mark.source}
    mark.promised = mark.promised or draw_run()
    return {_PROMISE: mark.promised}


def _may_draw(module: nn.Module, *, is_loaded: bool) -> bool:
    """Where several processes train one model, another may have its mirror."""
    if is_loaded or not module._parameters or not _marks.get(id(module), _Mark()).is_free:
        return False
    has_peers = torch.distributed.is_available() and torch.distributed.is_initialized()
    return not has_peers and not multiprocessing.parent_process()


def _id_in(names: Mapping[str, Any], key: str) -> int | None:
    run = names.get(key)
    return run if type(run) is int and 0 < run < 2**32 else None


def note_copy(module: nn.Module, names: Mapping[str, Any]) -> None:
    mark = _mark_of(module)
    mark.run, mark.source = _id_in(names, _KEY), _id_in(names, _PROMISE)


def note_load(module: nn.Module, metadata: Mapping[str, Any]) -> None:
    """A module's own id proves nothing: a trainer may have read any checkpoint into the module's own state_dict."""
    run, promise = _id_in(metadata, _KEY), _id_in(metadata, _PROMISE)
    if not (run or promise or id(module) in _marks):
        return
    mark = _mark_of(module)
    source = run if run and mark.mirrors else promise
    mark.source = None if source in (mark.run, mark.promised) else source
    mark.is_free = mark.is_free and not (run or mark.run)
    if not mark.mirrors:
        mark.is_from_checkpoint = run is not None and (run != mark.run or mark.is_from_checkpoint)
        mark.run = run if mark.is_from_checkpoint else None


class ModuleRuns:
    """The ids of the modules whose parameters one table carries. It is a succession.Lineage."""

    def __init__(self, module: nn.Module, tensors: Iterable[torch.Tensor]) -> None:
        carried = set(map(id, tensors))
        owners = [part for part in module.modules() if not carried.isdisjoint(map(id, part.parameters(recurse=False)))]
        self._owners = list(map(weakref.ref, owners))
        self._marks = list(map(_mark_of, owners))
        for mark in self._marks:
            mark.is_free = False

    def runs(self, *, from_checkpoints: bool) -> list[int]:
        return [mark.run for mark in self._marks if mark.run and (mark.is_from_checkpoint or not from_checkpoints)]

    def source(self) -> int | None:
        """The origin has room for one. The last layer is the least likely to stay frozen, and so unnamed."""
        sources = [mark.source for mark in self._marks if mark.source and mark.source != mark.run]
        owners = [owner for each in self._owners if (owner := each()) is not None]
        weights = [weight for owner in owners for _, weight in list(owner._parameters.items())]
        return sources[-1] if sources and not was_stepped(weights) else None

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
