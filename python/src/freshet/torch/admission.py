"""What a Ranker checks of a model before it takes it. Each check raises ValueError if the model could score wrongly."""

import contextlib
from collections.abc import Collection, Iterable
from typing import Any

import torch
from torch import nn

from freshet.torch.closures import attributes_leading_to, attributes_viewing, data_of
from freshet.torch.fixed import Fixed, is_packed
from freshet.torch.layout import Layout
from freshet.torch.model_copies import copy_model
from freshet.torch.modes import redo_eval, tensors_that_modes_may_change, undo_eval
from freshet.torch.serving import announce_load
from freshet.torch.stand_ins import ConnectedModule


def check_copies_stand_alone(model: nn.Module, paths: Collection[str], fixed: Fixed) -> None:
    """A copy that reached the model's towers or stand-ins would score with weights or a release that never change."""
    stand_ins = [part for part in model.modules() if isinstance(part, ConnectedModule)]
    tensors = tower_tensors(model, paths)
    for attribute in attributes_viewing(tensors, model):
        raise ValueError(
            f"{attribute!r} is tied to the model that it was made for, by a view of a tower's weights, so it would "
            "not see new ones: take the view in each call, from self"
        )
    for attribute in attributes_leading_to([*tensors, *stand_ins], copy_model(model, tensors, fixed.listed).model):
        raise ValueError(
            f"{attribute!r} is tied to the model that it was made for, by a closure or a global variable, so it would "
            "not see new weights: reach all layers through self, in methods, and compile or wrap the Ranker instead"
        )


def check_no_cache(model: nn.Module, paths: Collection[str], fixed: Fixed) -> None:
    """Refuses a floating-point tensor that is neither a parameter nor a buffer, unless a load renews it.

    It does the same with a quantized layer. Either may be a constant, or a result of the weights that the model was
    built with. Nothing tells the two apart.
    So this takes a copy through the steps of a load, and looks for those that come out as they went in.
    """
    trial = copy_model(model, tower_tensors(model, paths) | tensors_that_modes_may_change(model), fixed.listed)
    state = set(trial.state())
    writes = {each: each._version for each in trial.tensors if each not in state and each.is_floating_point()}
    listed = set(map(id, fixed.listed))
    packed = [
        part
        for part in trial.modules
        if any(is_packed(each) and id(each) not in listed for each in vars(part).values())
    ]
    if not writes and not packed:
        return
    undo_eval(trial.model)
    for path in [*paths, ""]:
        with contextlib.suppress(Exception):  # The real load reports it.
            announce_load(trial.model.get_submodule(path))
    redo_eval(trial.model)
    names = [path for path, part in trial.model.named_modules() if part in packed]
    if quantized := names or list(attributes_leading_to(packed, trial.model) if packed else ()):
        raise ValueError(
            f"no table carries the quantized layers {quantized}, so they would be served untrained: serve a tower in "
            "floating point. If they have their final values, list them in fixed"
        )
    untouched = [tensor for tensor, count in writes.items() if tensor._version == count and tensor.numel()]
    if kept := list(attributes_leading_to(untouched, trial.model)):
        raise ValueError(
            f"no table carries the tensors in {kept}, which may have been computed from untrained weights: make the "
            "Ranker before any call of the model. If they are constants, list them or their modules in fixed"
        )


def check_tensors_travel(model: nn.Module, paths: Collection[str], fixed: Fixed) -> None:
    """Refuses whatever a checkpoint would hold that is in no tower, and is not listed as fixed.

    Being frozen shows nothing: a frozen layer's running mean goes on learning, and a moving average takes no gradient.
    """
    known = {tensor for path in paths for tensor in Layout(model.get_submodule(path)).state()} | {*fixed.state.values()}
    whole = Layout(model)
    left_out = {name: each for name, each in zip(whole.names(), whole.state(), strict=True) if each not in known}
    if parameters := [name for name, each in left_out.items() if each.numel() and isinstance(each, nn.Parameter)]:
        raise ValueError(
            f"no table carries the parameters {parameters}, so they would be served untrained: put them in a tower, in "
            "the trainer too. If they have their final values, list them or their modules in fixed"
        )
    if buffers := [name for name, each in left_out.items() if each.numel()]:
        raise ValueError(
            f"no table carries the buffers {buffers}, so they would be served untrained: put them in a tower, in "
            "the trainer too. If they are constants, list them or their modules in fixed"
        )
    accounted = {id(each) for each in (*whole.state(), *fixed.listed)}
    modules = [each for each in data_of([model], without=fixed.listed) if issubclass(type(each), nn.Module)]
    hidden = [each for part in modules for each in _own_state(part) if id(each) not in accounted and each.numel()]
    if holders := list(attributes_leading_to(hidden, model)) if hidden else []:
        raise ValueError(
            f"no table carries the layers in {holders}, so they would be served untrained: keep them in a tower, in an "
            "nn.ModuleDict or nn.ModuleList, in the trainer too. If they have their final values, list them in fixed"
        )


def _own_state(module: Any) -> list[torch.Tensor]:
    saved = [each for name, each in module._buffers.items() if name not in module._non_persistent_buffers_set]
    return [each for each in (*module._parameters.values(), *saved) if each is not None]


def tower_tensors(model: nn.Module, paths: Iterable[str]) -> set[torch.Tensor]:
    return {tensor for path in paths for tensor in Layout(model.get_submodule(path)).tensors}
