"""What the user has listed as fixed: no table carries it, and every copy of the model shares it."""

from collections.abc import Collection, Iterable, Iterator

import torch
from torch import nn

from freshet.torch.closures import data_of
from freshet.torch.copies import same_bits
from freshet.torch.model_copies import copy_model
from freshet.torch.modes import as_the_trainer_was, tensors_that_modes_may_change, undo_eval
from freshet.torch.writes import is_plain


class Fixed:
    """A listed module stands for all its tensors. The module itself is copied, so what calls keep in it is dropped."""

    def __init__(self, model: nn.Module, listed: Iterable[object], carried: Collection[torch.Tensor]) -> None:
        """carried has the towers' weights, which are never fixed."""
        found = [part for each in listed for part in _parts_of(each)]
        by_id = {id(each): each for each in found if not (isinstance(each, torch.Tensor) and each in carried)}
        #: All of it, whether the model holds it or not. A copy of the Ranker has only what the model holds.
        self.listed = list(by_id.values())
        #: The parameters and buffers among that, by name.
        self.state = {name: tensor for name, tensor in _state_of(model) if id(tensor) in by_id}
        self._held = [each for each in data_of([model], without=self.listed) if id(each) in by_id]
        #: The names of those that eval() rewrites, as LoRA's does. They cannot be shared by copies in two modes.
        self._rewritten = self._find_rewritten(model)

    def _find_rewritten(self, model: nn.Module) -> set[str]:
        at_risk = tensors_that_modes_may_change(model)
        if at_risk.isdisjoint(self.state.values()):
            return set()
        trial = copy_model(model, at_risk, self.listed).model
        undo_eval(trial)
        in_training = {name: tensor.detach().clone() for name, tensor in self.state_in(trial).items()}
        with as_the_trainer_was(trial, in_eval=True):
            in_eval = self.state_in(trial)
            return {name for name, was in in_training.items() if name not in in_eval or _differ(was, in_eval[name])}

    def __getstate__(self) -> dict[str, object]:
        return vars(self) | {"listed": self._held}

    def state_in(self, model: nn.Module) -> dict[str, torch.Tensor]:
        """The tensors that a copy has under the names of the fixed parameters and buffers."""
        return {name: tensor for name, tensor in _state_of(model) if name in self.state} if self.state else {}

    def share_again(self, model: nn.Module) -> None:
        """For a copy that is about to serve, and has had tensors of its own while it changed its mode.

        A tensor that to() has cast or moved can share no memory, so it gets the values of this moment.
        """
        for name, tensor in self.state_in(model).items():
            if tensor is not (listed := self.state[name]) and name not in self._rewritten:
                with torch.inference_mode(False):
                    tensor.data = listed.data.to(tensor.device, tensor.dtype)


def _differ(some: torch.Tensor, others: torch.Tensor) -> bool:
    """A sparse or quantized tensor is not compared, since no merge adds to one."""
    return is_plain(some) and not some.is_quantized and not same_bits(some, others.detach())


def _parts_of(listed: object) -> Iterable[object]:
    if isinstance(listed, nn.Module):
        return [each for each in data_of([listed]) if isinstance(each, torch.Tensor)]
    return [listed]


def _state_of(model: nn.Module) -> Iterator[tuple[str, torch.Tensor]]:
    yield from model.named_parameters(remove_duplicate=False)
    yield from model.named_buffers(remove_duplicate=False)
