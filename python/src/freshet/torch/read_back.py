"""Tells what a model's code can read outside the model, apart from what it only writes to, as it does to a log.

A variable is only written if nothing that it holds can leave it. Each use must then be a whole statement of the form
`LOG.append(x)`, `with TIMER.time():`, `STATS[key] = x`, `STATS.last = x`, `STATS[key] += x` or
`STATS[key] = max(STATS[key], x)`, or a test of its length, as in `len(LOG) > 100`. Any other use counts as a read.
"""

import contextlib
import dis
import functools
import itertools
import types
from collections.abc import Collection, Iterator, Sequence
from inspect import CO_VARARGS, CO_VARKEYWORDS
from typing import Any

from freshet.torch import closures
from freshet.torch.closures import ATTRIBUTES, instructions_of, within_reach

CACHED_FUNCTION = type(functools.cache(len))
_STORES = ("STORE_SUBSCR", "STORE_ATTR")


class Variables:
    """What the global variables, closures and classes of some functions hold, by how the functions use that."""

    def __init__(self, functions: Collection[types.FunctionType], objects: Collection[object]) -> None:
        uses_by = {function: list(_uses_in(function)) for function in functions}
        uses = list(itertools.chain(*uses_by.values()))
        read = {key for key, _, is_read in uses if is_read}
        written = {key for key, _, is_read in uses if not is_read}
        held = {key: [each] for key, each, _ in uses if type(key) is not str and type(each) is not types.ModuleType}
        for kind in [each for each in objects if issubclass(type(each), type)]:
            for name, value in closures.class_attributes(kind):  # type: ignore[arg-type]
                held.setdefault(name, []).extend([] if value is None else [value])  # None is a default.
        fillers = filter(_may_have_tensors, functions)
        filled = {key for function in fillers for key, _, is_read in uses_by[function] if not is_read}
        #: may_be_caches leaves out what is written only by functions that have no tensors, such as a lazy client.
        self.only_read, self.only_written, self.read_and_written, self.may_be_caches = (
            [each for key in keys for each in held.get(key, ())]
            for keys in (read - written, written - read, read & written, read & filled)
        )


def _may_have_tensors(function: types.FunctionType) -> bool:
    code = function.__code__
    has_arguments = code.co_argcount or code.co_kwonlyargcount or code.co_flags & (CO_VARARGS | CO_VARKEYWORDS)
    return bool(has_arguments or code.co_freevars or "torch" in code.co_names)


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
    users = closures.users_functions(functions, roots[0])
    # A library's constructor may name a registry of all its objects, whose numbers other threads keep changing.
    closed += [each for each in set(functions).difference(users) if each.__name__ == "__init__"]
    own = set(map(id, closures.data_of(roots)))
    return [each for each in within_reach([*roots, *users], without=closed) if id(each) not in own]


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
                if action == "STORE" or not (_compares_length(instructions, at) or _feeds_itself(instructions, at)):
                    yield key, held, action == "LOAD" and not _only_writes(instructions, at)


def _compares_length(instructions: Sequence[dis.Instruction], at: int) -> bool:
    after = [each.opname for each in instructions[at + 1 : at + 5] if each.opname != "PRECALL"]
    is_len = instructions[at - 1].opname == "LOAD_GLOBAL" and instructions[at - 1].argval == "len"
    return is_len and after[:3:2] == ["CALL", "COMPARE_OP"]


def _feeds_itself(instructions: Sequence[dis.Instruction], at: int) -> bool:
    """Whether the statement ends by storing its result in the variable, or under a plain key of it."""
    name = instructions[at].argval
    for end, each in enumerate(instructions[at:], at):
        if each.opname.startswith(("STORE", "POP", "RETURN", "YIELD", "COPY")) or each.opcode in dis.hasjrel:
            target = end - {"STORE_SUBSCR": 2, "STORE_ATTR": 1}.get(each.opname, 0)
            is_the_variable = instructions[target].opname.endswith(("GLOBAL", "DEREF"))
            return target > at and is_the_variable and instructions[target].argval == name
    return False


def _only_writes(instructions: Sequence[dis.Instruction], at: int) -> bool:
    """Follows the depth of the stack to the instruction that uses up what the one at this place has loaded."""
    depth, is_given_nothing = 1, True
    for last, following in itertools.pairwise(instructions[at:]):
        if last.opname == "BEFORE_WITH":
            return is_given_nothing and following.opname == "POP_TOP" and instructions[at + 1].opname in ATTRIBUTES
        is_given_nothing &= not following.opname.startswith(("LOAD_FAST", "LOAD_DEREF", "LOAD_GLOBAL"))
        if following.opcode in dis.hasjrel:
            return False
        depth += dis.stack_effect(following.opcode, following.arg)
        if depth <= 0:
            is_a_bare_call = following.opname == "POP_TOP" and instructions[at + 1].opname in ATTRIBUTES
            # The value that is stored lies under its container, and so ends one deeper. That of += lies on top.
            is_the_container = depth == (0 if last.opname == "SWAP" else -1)
            is_the_attribute = following.opname == "STORE_ATTR" and depth == -1
            return is_a_bare_call or is_the_attribute or (following.opname in _STORES and is_the_container)
    return False
