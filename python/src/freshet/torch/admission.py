"""What a Ranker checks of a model before it takes it. Each check raises ValueError if the model could score wrongly."""

import contextlib
from collections.abc import Collection, Iterable

import torch
from torch import nn

from freshet.torch.closures import attributes_leading_to, attributes_viewing
from freshet.torch.layout import Layout
from freshet.torch.model_copies import copy_model
from freshet.torch.modes import redo_eval, tensors_that_modes_may_change, undo_eval
from freshet.torch.serving import announce_load
from freshet.torch.stand_ins import ConnectedModule


def check_copies_stand_alone(model: nn.Module, paths: Collection[str]) -> None:
    """A copy that reached the model's towers or stand-ins would score with weights or a release that never change."""
    stand_ins = [part for part in model.modules() if isinstance(part, ConnectedModule)]
    tensors = tower_tensors(model, paths)
    for attribute in attributes_viewing(tensors, model):
        raise ValueError(
            f"{attribute!r} is tied to the model that it was made for, by a view of a tower's weights, so it would "
            "not see new ones: take the view in each call, from self"
        )
    for attribute in attributes_leading_to([*tensors, *stand_ins], copy_model(model, tensors).model):
        raise ValueError(
            f"{attribute!r} is tied to the model that it was made for, by a closure or a global variable, so it would "
            "not see new weights: reach all layers through self, in methods, and compile or wrap the Ranker instead"
        )


def check_no_cache(model: nn.Module, paths: Collection[str], fixed: Collection[nn.Module | torch.Tensor]) -> None:
    """Refuses a floating-point tensor that is neither a parameter nor a buffer, unless a load renews it.

    It may be a constant, or a result of the weights that the model was built with. Nothing tells the two apart.
    So this takes a copy through the steps of a load, and looks for those that come out as they went in.
    """
    constants = [each for each in fixed if isinstance(each, torch.Tensor)]
    trial = copy_model(model, tower_tensors(model, paths) | tensors_that_modes_may_change(model), constants)
    state = set(trial.state())
    writes = {each: each._version for each in trial.tensors if each not in state and each.is_floating_point()}
    if not writes:
        return
    undo_eval(trial.model)
    for path in [*paths, ""]:
        with contextlib.suppress(Exception):  # The real load reports it.
            announce_load(trial.model.get_submodule(path))
    redo_eval(trial.model)
    untouched = [tensor for tensor, count in writes.items() if tensor._version == count and tensor.numel()]
    final = _final_paths(model, paths, fixed)
    if kept := [name for name in attributes_leading_to(untouched, trial.model) if not f".{name}".startswith(final)]:
        raise ValueError(
            f"no table carries the tensors in {kept}, which may have been computed from untrained weights: make the "
            "Ranker before any call of the model. If they are constants, list them or their modules in fixed"
        )


def _final_paths(
    model: nn.Module, paths: Collection[str], fixed: Collection[nn.Module | torch.Tensor]
) -> tuple[str, ...]:
    """The paths of the modules that are listed, or whose parameters are all fixed, with a dot on each side."""
    carried, listed = tower_tensors(model, paths), {each for each in fixed if isinstance(each, nn.Module)}
    return tuple(
        f".{path}." if path else "."
        for path, part in model.named_modules()
        if part in listed or ((parameters := set(part.parameters())) and parameters.isdisjoint(carried))
    )


def check_tensors_travel(model: nn.Module, paths: Collection[str], fixed: set[torch.Tensor]) -> None:
    """Freezing a parameter says that it is fixed too, unless the towers are frozen as well, as for serving.

    A layer whose parameters are all fixed has fixed buffers. Any other buffer may be trained, as a running mean is.
    """
    carried = tower_tensors(model, paths)
    known = carried | fixed
    if any(tensor.requires_grad for tensor in carried):
        known |= {parameter for parameter in model.parameters() if not parameter.requires_grad}
    if left_out := [name for name, each in model.named_parameters() if each not in known and each.numel()]:
        raise ValueError(
            f"no table carries the parameters {left_out}, so they would be served untrained: put them in a tower, in "
            "the trainer too. If they have their final values, list them or their modules in fixed"
        )
    for part in model.modules():
        if (parameters := set(part.parameters())) and parameters.isdisjoint(carried):
            known.update(part.buffers())
    if left_out := [name for name, each in Layout(model).by_name().items() if each not in known and each.numel()]:
        raise ValueError(
            f"no table carries the buffers {left_out}, so they would be served untrained: put them in a tower, in "
            "the trainer too. If they are constants, list them in fixed, or register them with persistent=False"
        )


def tower_tensors(model: nn.Module, paths: Iterable[str]) -> set[torch.Tensor]:
    return {tensor for path in paths for tensor in Layout(model.get_submodule(path)).tensors}
