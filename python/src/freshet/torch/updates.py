"""Follows an update through the steps of several optimizers that train one dense module."""

import weakref
from collections.abc import Callable, Collection, Sequence
from typing import cast

import torch
from torch import nn
from torch.optim import Optimizer
from torch.utils.hooks import RemovableHandle

from freshet.changes import Changes, DenseSource, Snapshot
from freshet.torch.layout import Layout


class SplitUpdate:
    """Knows whether a module has had some of an update's steps, and not all.

    An update is over once each optimizer that trains the module has stepped. As GradScaler may skip one, it is also
    over once the next has begun: a parameter that has had its step gets a new gradient, or an optimizer steps again.
    One edit by hand does not end it, since one between two steps looks just like one after a step that was skipped.
    A second, with no step between them, is the next update. Or else a trainer that goes on by hand would never end it.
    """

    def __init__(
        self,
        changes: Changes,
        module: nn.Module,
        mirrored: Collection[nn.Module],
        followed: Collection[nn.Module],
        listed: Sequence[Optimizer],
        on_gradient: Callable[["SplitUpdate", torch.Tensor], None],
    ) -> None:
        self._table, self._source = changes.table.name, cast(DenseSource, changes.source)
        self._module, self._mirrored, self._listed = module, mirrored, listed
        self._followed = followed  # the modules of all the mirror's tables
        self._on_gradient = on_gradient
        self._optimizers = weakref.WeakSet(listed)  # and those that have been seen to step
        self._replaced: weakref.WeakSet[Optimizer] = weakref.WeakSet()  # those of them that no update waits for
        self._hooks: dict[torch.Tensor, RemovableHandle] = {}
        #: The parameters that have had a step in the update that is open.
        self.stepped: set[torch.Tensor] = set()
        self._steppers: list[Optimizer] = []  # who gave them that
        self._edited = False  # by hand, since the last of those steps
        self._unedited: Snapshot | None = None  # the module after the last of those steps, or that edit
        self._before_block: Snapshot | None = None  # the module as the block began, unless a step has come since
        self._saw_backward = False  # since the last update that was complete
        #: Whether the module has had a backward pass since the last block began.
        self.backward_in_block = False
        self._had_gradient: set[torch.Tensor] = set()  # from a backward pass, at any time
        parts = self._parts()
        if sum(map(bool, parts.values())) > 1 or (len(parts) > 1 and set(self._trained()).difference(*parts.values())):
            self._watch()

    def close(self) -> None:
        while self._hooks:
            self._hooks.popitem()[1].remove()

    def end(self) -> None:
        self.stepped, self._steppers = set(), []
        self._edited, self._unedited, self._before_block = False, None, None

    def begin_block(self) -> None:
        self.backward_in_block = False
        self._before_block = self._source.snapshot() if self.stepped else None

    def end_block(self) -> None:
        """One in which an optimizer has stepped is no edit by hand."""
        before, self._before_block = self._before_block, None
        if before and not before.has_the_parameters():
            self.end_edit()

    def end_edit(self) -> None:
        """A block or a mark that has left the module's parameters as they were is no edit of it."""
        if not self._unedited or self._unedited.has_the_parameters():
            return
        if self._edited:
            self.end()
        else:
            self._edited, self._unedited = True, self._source.snapshot()

    def end_if_repeated(self, optimizer: Optimizer) -> Snapshot | None:
        """Returns the module as the update left it, if this ends one whose steps all came before the block."""
        if optimizer not in self._steppers:
            return None
        before = self._before_block
        self.end()
        return before

    def before(self, optimizer: Optimizer) -> None:
        """Raises ValueError for a step of which it cannot be told which update it belongs to."""
        self._meet(optimizer)
        if len(self._optimizers) < 2:
            return
        self.end_if_repeated(optimizer)
        parts = self._parts()
        if not parts[optimizer] or self._would_be_over(parts, [optimizer], parts[optimizer]):
            return
        self._watch()
        if torch._C._current_graph_task_id() != -1:
            raise self._refusal("inside the backward pass")
        listed_later = self._listed[self._listed.index(optimizer) + 1 :] if optimizer in self._listed else []
        if not self._saw_backward and any(earlier in listed_later and parts[earlier] for earlier in self._steppers):
            raise self._refusal("with no backward pass, and not in the order in which they are listed")

    def after(self, optimizer: Optimizer) -> None:
        """It is called for a step inside another too."""
        self._meet(optimizer)
        if len(self._optimizers) < 2 or not (parts := self._possible_parts())[optimizer]:
            return
        self._edited, self._before_block = False, None
        self._steppers.append(optimizer)
        self.stepped |= parts[optimizer]
        if self._would_be_over(parts, self._steppers, self.stepped):
            self.end()
            self._saw_backward = False
        else:
            self._unedited = self._source.snapshot()

    def _would_be_over(
        self, parts: dict[Optimizer, set[torch.Tensor]], steppers: list[Optimizer], stepped: set[torch.Tensor]
    ) -> bool:
        return all(
            not part or optimizer in steppers or (optimizer in self._replaced and part <= stepped)
            for optimizer, part in parts.items()
        )

    def _meet(self, optimizer: Optimizer) -> None:
        """One that is not listed takes the place of those whose parameters it has, until one of them steps again.

        A trainer may make a new optimizer for each batch, and a listed wrapper may leave the steps to one inside it.
        """
        if optimizer in self._replaced:
            self._replaced.clear()
        elif optimizer not in self._optimizers:
            self._optimizers.add(optimizer)
            parts = self._parts()
            ours = parts.pop(optimizer)
            self._replaced.update(other for other, part in parts.items() if part and part <= ours)

    def _parts(self) -> dict[Optimizer, set[torch.Tensor]]:
        ours = set(self._trained())
        return {
            optimizer: ours.intersection(weight for group in optimizer.param_groups for weight in group["params"])
            for optimizer in self._optimizers
        }

    def _possible_parts(self) -> dict[Optimizer, set[torch.Tensor]]:
        """Parameters that no optimizer has may be trained through copies, by any listed one with tensors of its own.

        Only if they get gradients, as a moving average does not. Nothing else would show where its updates begin.
        """
        parts = self._parts()
        if unclaimed := self._had_gradient.difference(*parts.values()):
            known = {weight for module in self._followed for weight in module.parameters()}
            for optimizer in self._listed:
                if any(weight not in known for group in optimizer.param_groups for weight in group["params"]):
                    parts[optimizer] |= unclaimed
        return parts

    def _trained(self) -> list[torch.Tensor]:
        return [each for each in Layout(self._module, self._mirrored).tensors if each.requires_grad and each.is_leaf]

    def _watch(self) -> None:
        for weight in self._trained():
            if weight not in self._hooks:
                self._hooks[weight] = weight.register_post_accumulate_grad_hook(self._note_gradient)  # type: ignore[no-untyped-call]

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _note_gradient(self, weight: torch.Tensor) -> None:
        self._saw_backward = self.backward_in_block = True
        self._had_gradient.add(weight)
        self._on_gradient(self, weight)

    def _refusal(self, how: str) -> ValueError:
        return ValueError(
            f"several optimizers train the module for table {self._table!r}, and step {how}, so the mirror cannot "
            "tell where an update ends: put each update inside `with mirror.step():`"
        )
