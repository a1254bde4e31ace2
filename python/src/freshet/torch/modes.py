"""Modules with a train or eval method of their own, which may cache results for serving or merge weights.

Invariant: a dense table has its module's weights as they are in training mode. Rankers call eval() on those.
"""

import contextlib
import copy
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
            part.train()


def redo_eval(model: nn.Module) -> None:
    """Takes a model that has been through undo_eval from training to the modes that its flags name."""
    with _keeping_flags(model) as wanted:
        for part in wanted:
            part.training = True
        for part in _with_own_modes(model):
            (part.train if wanted[part] else part.eval)()


@contextlib.contextmanager
def out_of_eval(model: nn.Module) -> Iterator[None]:
    undo_eval(model)
    try:
        yield
    finally:
        redo_eval(model)


def values_in_training(model: nn.Module, tensors: list[torch.Tensor]) -> list[torch.Tensor]:
    """Some of a model's tensors, as they would be after train(). The model is left as it is."""
    clones: dict[torch.Tensor, torch.Tensor] = {}
    replicas: dict[nn.Module, nn.Module] = {}
    travelling = set(tensors)
    for part in _with_own_modes(model):
        # One around an embedding that has its own table would be too large to clone.
        if not part.training and travelling.issuperset(part.parameters()):
            with torch.no_grad():
                _replica(part, replicas, clones).train()
    return [clones.get(tensor, tensor) for tensor in tensors]


def _replica(
    module: nn.Module, replicas: dict[nn.Module, nn.Module], clones: dict[torch.Tensor, torch.Tensor]
) -> nn.Module:
    """A copy with its own tensors. A trainer's module may hold much else that no deep copy can take."""

    def clone_of(tensor: torch.Tensor | None) -> torch.Tensor | None:
        if tensor is None:
            return None
        clone = tensor.detach().clone()
        return clones.setdefault(tensor, nn.Parameter(clone) if isinstance(tensor, nn.Parameter) else clone)

    if isinstance(module, torch.jit.ScriptModule):  # Its tensors and its mode are not in Python.
        return copy.deepcopy(module)
    if module not in replicas:
        replicas[module] = object.__new__(type(module))
        children = module._modules.items()
        vars(replicas[module]).update(
            vars(module),
            _modules={name: None if child is None else _replica(child, replicas, clones) for name, child in children},
            _parameters={name: clone_of(each) for name, each in module._parameters.items()},
            _buffers={name: clone_of(each) for name, each in module._buffers.items()},
        )
    return replicas[module]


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
