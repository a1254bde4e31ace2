"""Tells what a model's code can read outside the model, apart from what it only writes to, as it does to a log.

A variable is only written if every use of it is a whole statement of the form `LOG.append(x)`, `STATS[key] = x` or
`STATS.last = x`. Any other use counts as a read.
"""

import contextlib
import dis
import functools
import types
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

from freshet.torch.closures import class_attributes, data_of, instructions_of, is_library, within_reach

_CACHED_FUNCTION = type(functools.cache(len))
_ATTRIBUTES = ("LOAD_ATTR", "LOAD_METHOD")


def read_back(roots: Sequence[object]) -> list[Any]:
    """What the roots' code can reach and read. That leaves out their own data, and the entries of cached functions.

    A cached function gets weights only through its arguments, and those are other objects after a refresh.
    Nothing is returned for code that may compute the names of variables, since that cannot be searched.
    """
    objects = within_reach(roots)
    if objects is None:
        return []
    functions = [each for each in objects if type(each) is types.FunctionType and _is_users(each)]
    cached = [each for each in objects if type(each) is _CACHED_FUNCTION]
    uses = [use for function in functions for use in _uses_in(function)]
    read = {key for key, _, is_read in uses if is_read}
    logs = [holder for key, holder, _ in uses if key not in read and type(holder) is not types.ModuleType]
    written_names = {key for key, _, _ in uses if key not in read}
    for kind in [each for each in objects if issubclass(type(each), type)]:
        logs += [value for name, value in class_attributes(kind) if name in written_names]
    reached = within_reach([*roots, *functions], without=[*logs, *cached]) or []
    own = set(map(id, data_of(roots)))
    return [each for each in reached if id(each) not in own]


def names_in(objects: Iterable[object]) -> set[str]:
    """The global variables and attributes that the user's functions among the objects name."""
    functions = [each for each in objects if type(each) is types.FunctionType and _is_users(each)]
    return {name for function in functions for code in _codes_in(function.__code__) for name in code.co_names}


def _is_users(function: types.FunctionType) -> bool:
    return not is_library(function.__globals__.get("__name__"))


def _codes_in(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from _codes_in(constant)


def _uses_in(function: types.FunctionType) -> Iterator[tuple[int | str, object, bool]]:
    """For each use of a variable, the id of what it holds, that object, and whether the use is a read.

    An attribute's name stands for the id, since nothing says whose attribute it is.
    """
    cells: dict[str, object] = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is empty.
            cells[name] = cell.cell_contents
    variables = {"LOAD_GLOBAL": function.__globals__, "LOAD_DEREF": cells, "STORE_DEREF": cells}
    for code in _codes_in(function.__code__):
        instructions = instructions_of(code)
        for at, instruction in enumerate(instructions):
            if instruction.opname in _ATTRIBUTES:
                yield instruction.argval, None, not _only_writes(instructions, at)
            elif instruction.opname in variables and instruction.argval in variables[instruction.opname]:
                held = variables[instruction.opname][instruction.argval]
                yield id(held), held, instruction.opname != "STORE_DEREF" and not _only_writes(instructions, at)


def _only_writes(instructions: Sequence[dis.Instruction], at: int) -> bool:
    """Follows the depth of the stack to the instruction that uses up what the one at this place has loaded."""
    depth = 1
    for following in instructions[at + 1 :]:
        if following.opcode in dis.hasjrel:
            return False
        depth += dis.stack_effect(following.opcode, following.arg)
        if depth <= 0:
            is_a_bare_call = following.opname == "POP_TOP" and instructions[at + 1].opname in _ATTRIBUTES
            # The value that is stored lies under its container, and so ends one deeper.
            return is_a_bare_call or (following.opname in ("STORE_SUBSCR", "STORE_ATTR") and depth == -1)
    return False
