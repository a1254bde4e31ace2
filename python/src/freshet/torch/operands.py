"""Shows that a number which a call takes out of a tensor only goes back into operators, as in `x * scale.item()`.

Such a number can be in no cache. The bytecode gives the arithmetic instructions that use it, and the trace must then
see each of them run an operator. Whatever is not understood leaves the number at large.
"""

import dis
import sys
from collections.abc import Sequence
from types import FrameType

from freshet.torch.closures import instructions_of, is_library

#: A frame, and the index of one of its instructions.
Place = tuple[FrameType, int]

_PLAIN_LOADS = ("LOAD_CONST", "LOAD_SMALL_INT", "LOAD_FAST", "LOAD_GLOBAL", "LOAD_DEREF", "PUSH_NULL")


def current_place() -> Place | None:
    """Where the user's code is on this thread."""
    frame: FrameType | None = sys._getframe()
    while frame and is_library(frame.f_globals.get("__name__")):
        frame = frame.f_back
    if frame is None:
        return None
    instructions = instructions_of(frame.f_code)
    at = sum(each.offset <= frame.f_lasti for each in instructions) - 1
    return frame, at + (instructions[at].opname == "PRECALL")  # Python 3.11 may make a call from there.


def uses_of_result(place: Place) -> set[Place] | None:
    """The instructions that use the result of the call at this place, or None unless all are arithmetic."""
    frame, at = place
    instructions = instructions_of(frame.f_code)
    if instructions[at].opname != "CALL":
        return None
    following = instructions[at + 1]
    if following.opname != "STORE_FAST":
        uses = [_arithmetic_after(instructions, at, 1)]
    elif {"locals", "vars", "f_locals"}.isdisjoint(frame.f_code.co_names):
        uses = _uses_of_variable(instructions, following.argval)
    else:
        return None
    return None if None in uses else {(frame, use) for use in uses if use is not None}


def _uses_of_variable(instructions: Sequence[dis.Instruction], name: str) -> list[int | None]:
    """In a loop, one instruction may have a tensor in one round and a number in the next."""
    loops = [range(each.argval, each.offset) for each in instructions if each.opcode in dis.hasjrel]
    uses: list[int | None] = []
    for at, each in enumerate(instructions):
        names = each.argval if type(each.argval) is tuple else (each.argval,)  # Python 3.13 loads two at once.
        if "FAST" in each.opname and each.opname != "STORE_FAST" and name in names:
            is_plain = each.opname.startswith("LOAD_FAST") and names.count(name) == 1
            is_once = not any(each.offset in loop for loop in loops)
            depth = len(names) - names.index(name)
            uses.append(_arithmetic_after(instructions, at, depth) if is_plain and is_once else None)
    return uses


def _arithmetic_after(instructions: Sequence[dis.Instruction], at: int, depth: int) -> int | None:
    """The arithmetic instruction that takes a value off the stack. Its depth after this place is 1 if it is on top."""
    for index in range(at + 1, len(instructions)):
        each = instructions[index]
        if each.opname == "BINARY_OP" and depth <= 2:
            return index
        if each.opcode in dis.hasjrel or each.opname in ("COPY", "SWAP"):
            return None
        if depth == 1 and not each.opname.startswith(_PLAIN_LOADS):
            return None
        depth += dis.stack_effect(each.opcode, each.arg)
        if depth < 2:
            return None
    return None
