"""Hears the steps that optimizers take before any mirror has their weights, from when freshet.torch is imported.

A step or two leave a fixed seed's weights as good as untrained, but no longer the ones with which the run began.
"""

import contextlib
import weakref
from collections.abc import Iterable, Iterator

import torch
from torch.optim import Optimizer
from torch.optim.optimizer import register_optimizer_step_post_hook

#: All by id, since tensors compare their values.
_stepped: "weakref.WeakValueDictionary[int, object]" = weakref.WeakValueDictionary()
_mirrored: "weakref.WeakValueDictionary[int, object]" = weakref.WeakValueDictionary()
#: Those that had a step while any mirror was open. It may have followed a copy or a moving average of them.
_stepped_beside_a_mirror: "weakref.WeakValueDictionary[int, object]" = weakref.WeakValueDictionary()
#: By id, and by whether a mirror was open.
_heard: "weakref.WeakValueDictionary[tuple[int, bool], Optimizer]" = weakref.WeakValueDictionary()
_open_mirrors: list[None] = []


def note_stepped(weights: Iterable[object]) -> None:
    """Each is a tensor, or a kernel that steps its own weights."""
    by_id = {id(weight): weight for weight in weights}
    _stepped.update(by_id)
    if _open_mirrors:
        _stepped_beside_a_mirror.update(by_id)


def was_stepped_apart(weights: Iterable[object]) -> bool:
    """Whether any of them has had steps, all while this process had no mirror."""
    return any(key in _stepped and key not in _stepped_beside_a_mirror for key in map(id, weights))


@contextlib.contextmanager
def under_a_mirror() -> Iterator[None]:
    _open_mirrors.append(None)
    try:
        yield
    finally:
        _open_mirrors.pop()


@contextlib.contextmanager
def attaching(weights: Iterable[object]) -> Iterator[bool]:
    """Gives whether any of the weights had steps before its first mirror. If the block succeeds, they have had one."""
    by_id = {id(weight): weight for weight in weights}
    yield any(key in _stepped and key not in _mirrored for key in by_id)
    _mirrored.update(by_id)


def _after_step(optimizer: Optimizer, *_: object) -> None:
    """Only an optimizer's first step costs anything, and a compiled one keeps its graph whole."""
    if not torch.compiler.is_compiling() and (key := (id(optimizer), bool(_open_mirrors))) not in _heard:
        _heard[key] = optimizer
        note_stepped(weight for group in optimizer.param_groups for weight in group["params"])


register_optimizer_step_post_hook(_after_step)
