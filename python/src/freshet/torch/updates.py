"""Follows an update through the steps of several optimizers that each train a part of one dense module."""

import weakref
from collections.abc import Callable, Collection, Sequence

import torch
from torch import nn
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from freshet.torch.layout import Layout


class SplitUpdate:
    """Knows whether a module has had some of an update's steps, and not all.

    An update is over once each parameter that some optimizer trains has had its step. As GradScaler may skip an
    optimizer, it is also over once a parameter that has had its step gets a new gradient, or another step.
    """

    def __init__(
        self,
        table: str,
        module: nn.Module,
        mirrored: Collection[nn.Module],
        listed: Sequence[Optimizer],
        on_gradient: Callable[["SplitUpdate", torch.Tensor], None],
    ) -> None:
        self._table, self._module, self._mirrored, self._listed = table, module, mirrored, listed
        self._on_gradient = on_gradient
        self._optimizers = weakref.WeakSet(listed)  # and those that have been seen to step
        self._hooks: dict[torch.Tensor, RemovableHandle] = {}
        #: The parameters that have had their step, if others have not.
        self.stepped: set[torch.Tensor] = set()
        self._steppers: list[Optimizer] = []  # who gave them that
        self._edits: dict[torch.Tensor, int] = {}  # autograd's count for each parameter, after the last of those steps
        self._saw_backward = False  # since the last update that was complete
        if sum(map(bool, self._parts().values())) > 1:
            self._watch()

    def close(self) -> None:
        while self._hooks:
            self._hooks.popitem()[1].remove()

    def end(self) -> None:
        self.stepped, self._steppers, self._edits = set(), [], {}

    def is_overwritten(self) -> bool:
        """Whether every parameter has been written or replaced since the last step, as by load_state_dict."""
        return all(self._edits.get(weight) != weight._version for weight in self._parameters())

    def end_if_repeated(self, optimizer: Optimizer) -> None:
        if optimizer in self._steppers:
            self.end()

    def before(self, optimizer: Optimizer) -> None:
        """Raises ValueError for a step of which it cannot be told which update it belongs to."""
        self._optimizers.add(optimizer)
        if len(self._optimizers) < 2:
            return
        parts = self._parts()
        if parts[optimizer] in (set(), set().union(*parts.values())):
            return
        self._watch()
        if torch._C._current_graph_task_id() != -1:
            raise self._refusal("inside the backward pass")
        self.end_if_repeated(optimizer)
        listed_later = self._listed[self._listed.index(optimizer) + 1 :] if optimizer in self._listed else []
        if not self._saw_backward and any(earlier in listed_later for earlier in self._steppers):
            raise self._refusal("with no backward pass, and not in the order in which they are listed")

    def after(self, optimizer: Optimizer) -> None:
        """It is called for a step inside another too."""
        self._optimizers.add(optimizer)
        if len(self._optimizers) < 2 or not (parts := self._parts())[optimizer]:
            return
        self._steppers.append(optimizer)
        self.stepped |= parts[optimizer]
        if all(part <= self.stepped for part in parts.values()):
            self.end()
            self._saw_backward = False
        else:
            self._edits = {weight: weight._version for weight in self._parameters()}

    def _parts(self) -> dict[Optimizer, set[torch.Tensor]]:
        ours = set(self._trained())
        return {
            optimizer: ours.intersection(weight for group in optimizer.param_groups for weight in group["params"])
            for optimizer in self._optimizers
        }

    def _trained(self) -> list[torch.Tensor]:
        return [each for each in Layout(self._module, self._mirrored).tensors if each.requires_grad and each.is_leaf]

    def _parameters(self) -> list[torch.Tensor]:
        """Frozen ones too, since a trainer may freeze and thaw them between two steps."""
        tensors = Layout(self._module, self._mirrored).tensors
        kept = (each for each in tensors if isinstance(each, nn.Parameter) or each.requires_grad)
        return [each for each in kept if not each.is_inference()]

    def _watch(self) -> None:
        for weight in self._trained():
            if weight not in self._hooks:
                self._hooks[weight] = weight.register_post_accumulate_grad_hook(self._note_gradient)  # type: ignore[no-untyped-call]

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _note_gradient(self, weight: torch.Tensor) -> None:
        self._saw_backward = True
        self._on_gradient(self, weight)

    def _refusal(self, how: str) -> ValueError:
        return ValueError(
            f"several optimizers train the module for table {self._table!r}, and step {how}, so the mirror cannot "
            "tell where an update ends: put each update inside `with mirror.step():`"
        )
