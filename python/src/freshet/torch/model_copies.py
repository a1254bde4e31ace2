"""The copies of a model that a Ranker makes, and when their memory may be freed."""

import copy
import weakref
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

import torch
from torch import nn

from freshet.torch.closures import data_of, is_computed_for_each_call
from freshet.torch.exports import restore_constants
from freshet.torch.stand_ins import ConnectedModule


@dataclass(frozen=True)
class ModelCopy:
    """A model, with all that was copied for it. That includes what modules() misses, as in a plain dict."""

    model: nn.Module
    modules: list[nn.Module]
    tensors: list[torch.Tensor]

    def state(self) -> list[torch.Tensor]:
        """All its parameters and buffers."""
        dicts = (tensors for part in self.modules for tensors in (part._parameters, part._buffers))
        return [tensor for tensors in dicts for _, tensor in tensors.items() if tensor is not None]

    def on_gpus(self) -> list[torch.Tensor]:
        return [each for each in (*self.tensors, *self.model.parameters(), *self.model.buffers()) if each.is_cuda]


def copy_model(
    model: nn.Module, own: Collection[torch.Tensor], fixed: Iterable[object], others: Mapping[int, object] = {}
) -> ModelCopy:
    """The copy shares the model's parameters and buffers, and the fixed objects, apart from the tensors in own.

    It has each of others in the place of the object with that id.
    """
    private = set(map(id, own))
    shared = {id(each): each for each in (*model.parameters(), *model.buffers(), *fixed) if id(each) not in private}
    shared |= others
    vocabularies: dict[int, object] = {}
    list(data_of([model], shared.values(), vocabularies))
    memo = shared | {key: copy.copy(each) for key, each in vocabularies.items()}  # deepcopy goes entry by entry.
    try:
        with torch.inference_mode(False):
            copied = copy.deepcopy(model, memo)
    except TypeError as error:
        raise ValueError(f"the model cannot be copied ({error}): list that object in fixed, to share it") from error
    restore_constants(copied, model)
    made = [value for key, value in memo.items() if key not in shared]
    modules = dict.fromkeys([*copied.modules(), *(value for value in made if isinstance(value, nn.Module))])
    return ModelCopy(copied, list(modules), [value for value in made if isinstance(value, torch.Tensor)])


def drop_graphs(model: nn.Module) -> None:
    """PyTorch copies no tensor that has a graph, and the graph would hold the weights that the model was built with."""
    for part in model.modules():
        for name, value in vars(part).items():
            if isinstance(value, torch.Tensor) and is_computed_for_each_call(part, name):
                vars(part)[name] = value.detach()


def take_settings(model: nn.Module, serving: nn.Module) -> None:
    """Repeats on a copy what eval(), to() and a new reader have done to the one that serves."""
    theirs = dict(serving.named_modules())
    for path, part in model.named_modules():
        other = theirs.get(path, part)
        part.training = other.training
        if isinstance(part, ConnectedModule) and isinstance(other, ConnectedModule):
            part._connection = other._connection
        their_parameters = dict(other.named_parameters(recurse=False, remove_duplicate=False))
        for name, parameter in part.named_parameters(recurse=False):
            like: torch.Tensor = their_parameters.get(name, parameter)
            if (like.device, like.dtype) != (parameter.device, parameter.dtype):
                with torch.inference_mode(False):
                    parameter.data = parameter.data.to(like)
        their_buffers = dict(other.named_buffers(recurse=False, remove_duplicate=False))
        for name, buffer in list(part.named_buffers(recurse=False, remove_duplicate=False)):
            like = their_buffers.get(name, buffer)
            if (like.device, like.dtype) != (buffer.device, buffer.dtype):
                with torch.inference_mode(False):
                    part._buffers[name] = buffer.to(like)


def wait_for_gpus(tensors: Iterable[torch.Tensor]) -> None:
    """Returns once the tensors' devices have run all that is queued now, on every stream."""
    for device in {tensor.device for tensor in tensors}:
        torch.cuda.synchronize(device)


class Retired:
    """Keeps the GPU memory of replaced copies until no kernel can read it.

    A call returns while its kernels are still queued. PyTorch gives freed memory at once to the next tensor of the
    stream that allocated it, whatever other streams have queued. The model may use streams that the Ranker never sees,
    so this waits for the whole device, after the last caller has let go of the copy.
    """

    def __init__(self) -> None:
        self._held: list[tuple[weakref.WeakSet[nn.Module], list[torch.Tensor]]] = []

    def add(self, replaced: ModelCopy) -> None:
        if tensors := replaced.on_gpus():
            self._held.append((weakref.WeakSet(replaced.modules), tensors))

    def free_unused(self) -> None:
        in_use, unused = [], []
        for modules, tensors in self._held:
            if modules:
                in_use.append((modules, tensors))
            else:
                unused += tensors
        wait_for_gpus(unused)
        self._held = in_use
