"""Follows one traced call to the points at which it takes numbers out of tensors, as with item, tolist or numpy."""

import contextlib
import sys
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

import torch

from freshet.torch.operands import Place, current_place, uses_of_result
from freshet.torch.tracing import Storage, has_memory

#: These methods reach no operator, so only a profile function hears them.
_UNDISPATCHED = {"tolist", "numpy"}


class Takings:
    """It is a tracing.Listener."""

    def __init__(self, weights: Iterable[Storage], inputs: Iterable[Storage], on_weights: Callable[[], None]) -> None:
        """on_weights is called before the call first takes numbers that come from weights, and from no input."""
        self._from_weights = set(weights)
        self._from_inputs = set(inputs)
        self._on_weights = on_weights
        self._has_taken_weights = False
        #: What weights have had any part in, and what was made while numbers of theirs were in Python.
        self._with_weights = set(self._from_weights)
        self._with_numbers: set[Storage] = set()
        #: The instructions that must still give such numbers back to operators. None stands for one that never will.
        self._awaited: set[Place | None] = set()
        self._has_taken_scores = False
        #: Whether it has taken an integer from them, or an array, which it may sort. A scale or a flag is neither.
        self.may_have_ranked = False
        self._has_taken_a_size = False
        #: What the call has made after it took a whole number from an input, which may have been a length.
        self.made_after_a_size: set[Storage] = set()

    @property
    def may_hold_weights(self) -> bool:
        """Whether Python may have numbers that weights have had a part in, and so may fill a tensor with them."""
        return bool(self._awaited) or self._has_taken_scores

    def end(self) -> bool:
        """Lets go of the call's frames. Returns whether it took numbers of weights alone, and may have kept any."""
        may_have_kept, self._awaited = self._has_taken_weights and self.may_hold_weights, set()
        return may_have_kept

    def note_operator(self, operator: Any, given: Collection[Storage | None], made: Collection[Storage]) -> None:
        """A tensor of Python's or NumPy's data counts as an input, since a stand-in's rows come in that way."""
        if not self._with_weights.isdisjoint(given):
            self._with_weights.update(made)
        if self._awaited or not self._with_numbers.isdisjoint(given):
            self._with_numbers.update(made)
        if made and self._awaited and None not in self._awaited:
            self._awaited.discard(current_place())
        if operator is torch.ops.aten.lift_fresh.default or not self._from_inputs.isdisjoint(given):
            self._from_inputs.update(made)
        elif not self._from_weights.isdisjoint(given):
            self._from_weights.update(made)
        elif self._has_taken_a_size:
            self.made_after_a_size.update(made)

    def note_taking(self, tensor: object, *, is_one_number: bool = True) -> None:
        if not (isinstance(tensor, torch.Tensor) and has_memory(tensor)):
            return
        storage = weakref.ref(tensor.untyped_storage())
        is_a_flag = tensor.numel() == 1 and tensor.dtype is torch.bool
        if storage in self._from_inputs:
            self._has_taken_a_size |= not tensor.is_floating_point()
            self._has_taken_scores |= storage in self._with_weights and not is_a_flag  # A flag is a check, as for NaN.
        elif storage in self._from_weights:
            self.may_have_ranked |= tensor.numel() > 1 or not (tensor.is_floating_point() or is_a_flag)
        if storage in self._with_numbers or (storage in self._from_weights and storage not in self._from_inputs):
            place = current_place() if is_one_number else None
            uses = uses_of_result(place) if place else None
            # If an instruction is still awaited, it has had an earlier number, and has run no operator.
            self._awaited.update(uses if uses and self._awaited.isdisjoint(uses) else [None])
            if not self._has_taken_weights:
                self._has_taken_weights = True
                self._on_weights()

    @contextlib.contextmanager
    def hearing_methods(self) -> Iterator[None]:
        """A TorchFunctionMode would hear them too, but a transformer layer computes other last bits under one."""

        def profile(_: object, event: str, function: Any) -> None:
            if event == "c_call" and function.__name__ in _UNDISPATCHED:
                self.note_taking(function.__self__, is_one_number=False)

        if sys.getprofile() is not None:  # A profiler that is written in C could not be put back.
            yield
            return
        sys.setprofile(profile)
        try:
            yield
        finally:
            sys.setprofile(None)
