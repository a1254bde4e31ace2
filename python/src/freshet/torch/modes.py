"""Modules with a train or eval method of their own, which may cache results for serving or merge weights.

Invariant: weights are loaded in the mode in which they were copied. A tag says if that was eval mode.
"""

import contextlib
import inspect
from collections.abc import Iterator

import torch
from torch import nn


def tensors_that_modes_may_change(model: nn.Module) -> set[torch.Tensor]:
    """A copy must have its own before it changes its mode: LoRA's eval(), for one, adds to a weight."""
    return {tensor for part in _with_own_modes(model) for tensor in (*part.parameters(), *part.buffers())}


def undo_eval(model: nn.Module) -> None:
    """Has modules drop what they have cached or merged for serving. Their flags go on saying which mode is wanted."""
    with _keeping_flags(model):
        for part in _with_own_modes(model):
            _train(part)


def redo_eval(model: nn.Module) -> None:
    """Takes a model that has been through undo_eval from training to the modes that its flags name."""
    if not _with_own_modes(model):
        return
    with _keeping_flags(model) as wanted:
        for part in wanted:
            part.training = True
        for part in _with_own_modes(model):
            if wanted[part]:
                _train(part)
            else:
                part.eval()


@contextlib.contextmanager
def as_the_trainer_was(model: nn.Module, *, in_eval: bool) -> Iterator[None]:
    """For loading weights into a model that has been through undo_eval. It is so again afterwards."""
    if not in_eval:
        yield
        return
    with _keeping_flags(model) as flags:
        for part in flags:
            part.training = False
        redo_eval(model)
    try:
        yield
    finally:
        undo_eval(model)


def is_in_eval(tower: nn.Module) -> bool:
    return not tower.training or any(not part.training for part in _with_own_modes(tower))


def check_one_mode(tower: nn.Module, what: str) -> None:
    """A tag has one mode for a whole tower, and a layer that is loaded in another than its own may merge twice."""
    in_eval = is_in_eval(tower)
    for part in _with_own_modes(tower) if in_eval else []:
        if part.training and next(part.parameters(), None) is not None:
            raise ValueError(
                f"{what} is partly in eval mode, while its {type(part).__name__}, whose train method may merge "
                "weights, is in training mode. A ranker loads a tower in one mode: put all of it in one, or give its "
                "parts a dense table each"
            )


def _train(part: nn.Module) -> None:
    """Some modules' methods need the mode, and some take none."""
    if inspect.signature(part.train).parameters:
        part.train(True)
    else:
        part.train()


def _with_own_modes(model: nn.Module) -> list[nn.Module]:
    plain = nn.Module.train, nn.Module.eval
    return [part for part in model.modules() if (type(part).train, type(part).eval) != plain]


@contextlib.contextmanager
def _keeping_flags(model: nn.Module) -> Iterator[dict[nn.Module, bool]]:
    flags = {part: part.training for part in model.modules()}
    with torch.no_grad():
        yield flags
    for part, flag in flags.items():
        part.training = flag
