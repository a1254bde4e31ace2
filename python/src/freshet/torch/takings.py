"""Follows the numbers that one traced call takes out of tensors, as with item, tolist or numpy."""

from collections.abc import Callable

import torch

from freshet.torch.operands import Place, current_place, uses_of_result

# What may have had a part in a tensor's contents. A tensor that has none of these bits was made from nothing.
INPUT = 1  # the call's arguments
LISTED_NUMBERS = 2  # a list or an array, in a call that has numbers of its inputs
FOUND = 4  # a table's rows, a tensor that the model does not own, or scores that went through Python
STATE = 8  # a parameter or buffer that no table carries
TAKEN = 16  # it was made while Python had numbers of weights
ROWS = 32  # a table's rows, which a refresh outdates as it does weights
WEIGHTS = -64  # Each weight has one of all the higher bits.


class Takings:
    def __init__(self) -> None:
        #: It is called before Python first has numbers that come from weights, and from no input.
        self.on_weights: Callable[[], None] | None = None
        #: The instructions that must still give such numbers back to operators. None stands for one that never will.
        self._awaited: set[Place | None] = set()
        self._has_taken_weights = self._has_taken_scores = False
        #: Whether it has taken an integer from them, or an array, which it may sort. A scale or a flag is neither.
        self.may_have_ranked = False
        #: The classes whose methods have written to a tensor while Python had such numbers. Their objects are no logs.
        self.writers: set[type] = set()

    def end(self) -> bool:
        """Lets go of the call's frames. Returns whether it took numbers of weights alone, and may have kept any."""
        may_have_kept = self._has_taken_weights and (bool(self._awaited) or self._has_taken_scores)
        self._awaited, self.on_weights = set(), None
        return may_have_kept

    def note_operator(self, *, is_mutable: bool) -> int:
        """Returns what Python's numbers may have added to its results."""
        origin = FOUND * self._has_taken_scores | TAKEN * bool(self._awaited)
        if self._awaited and (is_mutable or None not in self._awaited) and (place := current_place()):
            self._awaited.discard(place)
            if is_mutable and "self" in place[0].f_code.co_varnames:
                self.writers.add(type(place[0].f_locals.get("self")))
        return origin

    def note(self, tensor: torch.Tensor, origin: int, *, is_one_number: bool) -> None:
        """The call is about to get numbers from the tensor."""
        is_a_flag = tensor.numel() == 1 and tensor.dtype is torch.bool
        is_of_weights_alone = origin & (WEIGHTS | ROWS) and not origin & (INPUT | LISTED_NUMBERS)
        if is_of_weights_alone:
            self.may_have_ranked |= tensor.numel() > 1 or not (tensor.is_floating_point() or is_a_flag)
        elif origin & WEIGHTS and not is_a_flag:  # A flag is a check, as for NaN.
            self._has_taken_scores = True
        if is_of_weights_alone or origin & TAKEN:
            place = current_place() if is_one_number else None
            uses = uses_of_result(place) if place else None
            # If an instruction is still awaited, it has had an earlier number, and has run no operator.
            self.note_numbers(uses if uses and self._awaited.isdisjoint(uses) else None)

    def note_numbers(self, uses: set[Place] | None = None) -> None:
        """Python has numbers of weights from now on, or until each of these instructions has run an operator."""
        self._awaited.update(uses or [None])
        if self.on_weights and not self._has_taken_weights:
            self._has_taken_weights = True
            self.on_weights()
