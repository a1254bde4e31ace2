"""Tells what a model's code can read outside the model, apart from what it only writes to, as it does to a log.

A variable is only written if every use of it is a whole statement of the form `LOG.append(x)`, `STATS[key] = x` or
`STATS.last = x`. Any other use counts as a read.
"""

import contextlib
import dis
import functools
import types
from collections.abc import Collection, Iterator, Sequence
from typing import Any

from freshet.torch import closures
from freshet.torch.closures import ATTRIBUTES, instructions_of, within_reach

CACHED_FUNCTION = type(functools.cache(len))


class Variables:
    """What the global variables, closures and classes of some functions hold, by how the functions use that."""

    def __init__(self, functions: Collection[types.FunctionType], objects: Collection[object]) -> None:
        uses = [use for function in functions for use in _uses_in(function)]
        read = {key for key, _, is_read in uses if is_read}
        written = {key for key, _, is_read in uses if not is_read}
        held = {key: [each] for key, each, _ in uses if type(key) is not str and type(each) is not types.ModuleType}
        for kind in [each for each in objects if issubclass(type(each), type)]:
            for name, value in closures.class_attributes(kind):  # type: ignore[arg-type]
                held.setdefault(name, []).extend([] if value is None else [value])  # None is a default.
        self.only_read, self.only_written, self.read_and_written = (
            [each for key in keys for each in held.get(key, ())]
            for keys in (read - written, written - read, read & written)
        )


def read_back(roots: Sequence[object], writers: Collection[type] | None = ()) -> list[Any]:
    """What the roots' code can reach and read. That leaves out their own data, and the entries of cached functions.

    A cached function gets weights only through its arguments, and those are other objects after a refresh.
    No object of the classes in writers is taken for a log, and if that is None, nothing is.
    """
    objects = within_reach(roots)
    functions = [each for each in objects if type(each) is types.FunctionType]
    logs = [] if writers is None else Variables(functions, objects).only_written
    closed = [each for each in logs if type(each) not in (writers or ())]
    closed += [each for each in objects if type(each) is CACHED_FUNCTION]
    own = set(map(id, closures.data_of(roots)))
    return [each for each in within_reach([*roots, *functions], without=closed) if id(each) not in own]


def _uses_in(function: types.FunctionType) -> Iterator[tuple[object, object, bool]]:
    """For each use of a variable, a key for what it holds, that object, and whether the use is a read.

    An attribute's key is its name, since nothing says whose attribute it is.
    """
    if closures.is_library(function.__globals__.get("__name__")):
        return
    yield from ((id(each), each, True) for each in function.__defaults__ or ())
    cells: dict[str, object] = {}
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):  # It is empty.
            cells[name] = cell.cell_contents
    for code in closures.codes_in(function.__code__):
        instructions = instructions_of(code)
        for at, each in enumerate(instructions):
            action, _, kind = each.opname.partition("_")
            variables = {"GLOBAL": function.__globals__, "DEREF": cells}.get(kind, {})
            if each.opname in ATTRIBUTES:
                yield each.argval, None, not _only_writes(instructions, at)
            elif action in ("LOAD", "STORE") and variables and each.argval in variables:
                held = variables[each.argval]
                key = (None, each.argval) if held is None else id(held)
                yield key, held, action == "LOAD" and not _only_writes(instructions, at)


def _only_writes(instructions: Sequence[dis.Instruction], at: int) -> bool:
    """Follows the depth of the stack to the instruction that uses up what the one at this place has loaded."""
    depth = 1
    for following in instructions[at + 1 :]:
        if following.opcode in dis.hasjrel:
            return False
        depth += dis.stack_effect(following.opcode, following.arg)
        if depth <= 0:
            is_a_bare_call = following.opname == "POP_TOP" and instructions[at + 1].opname in ATTRIBUTES
            # The value that is stored lies under its container, and so ends one deeper.
            return is_a_bare_call or (following.opname in ("STORE_SUBSCR", "STORE_ATTR") and depth == -1)
    return False
