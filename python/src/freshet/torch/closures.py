"""Finds what would lead a copy of a model back to the original.

copy.deepcopy copies neither functions nor classes. After `model.forward = torch.compile(model.forward)`, a copy's
forward still runs the original, and weights that are loaded into the copy never serve. The same goes for a method that
names the original by a global variable.
"""

import dis
import functools
import gc
import sys
import types
import weakref
from collections.abc import Iterable, Iterator

from torch import nn

_HOLDERS = (dict, list, tuple, set, functools.partial, types.MethodType, types.CellType)
_METHOD_WRAPPERS = (property, staticmethod, classmethod)
#: Their code cannot name the user's variables, and following it would lead to the whole process.
_LIBRARIES = sys.stdlib_module_names | {"fbgemm_gpu", "freshet", "numpy", "torch", "torchrec"}


def attribute_leading_to(originals: Iterable[object], copied: nn.Module) -> str | None:
    """The path of an attribute or method of the copy through which one of the originals can be reached, if any."""
    wanted = set(map(id, originals))
    seen: dict[int, object] = {id(part): part for part in copied.modules()}
    for path, part in copied.named_modules():
        for name, value in [*vars(part).items(), *_class_attributes(type(part))]:
            if any(id(each) in wanted for each in _reachable(value, seen)):
                return f"{path}.{name}".lstrip(".")
    return None


def _reachable(start: object, seen: dict[int, object]) -> Iterator[object]:
    pending = [start]
    while pending:
        value = pending.pop()
        if id(value) not in seen:
            seen[id(value)] = value
            yield value
            pending += _referents(value)


def _referents(value: object) -> Iterable[object]:
    kind = type(value)  # isinstance would ask a proxy, and so run its code.
    if issubclass(kind, _HOLDERS + _METHOD_WRAPPERS):
        return gc.get_referents(value)
    if issubclass(kind, types.ModuleType):
        return []  # _globals_used takes what is named of it.
    if kind is types.FunctionType:
        assert isinstance(value, types.FunctionType)
        return [value.__closure__, value.__defaults__, value.__kwdefaults__, *_globals_used(value)]
    if issubclass(kind, weakref.ref):
        assert isinstance(value, weakref.ref)
        return [value()]
    if issubclass(kind, type):
        assert isinstance(value, type)
        return [attribute for _, attribute in _class_attributes(value)]
    if issubclass(kind, (nn.Module, types.SimpleNamespace)) or not _is_library(kind.__module__):
        return [kind, *gc.get_referents(value)]
    return []


def _class_attributes(kind: type) -> list[tuple[str, object]]:
    return [item for base in kind.__mro__ if not _is_library(base.__module__) for item in vars(base).items()]


def _globals_used(function: types.FunctionType) -> Iterator[object]:
    """What the function's code names as `tower`, or as `models.tower` where models was imported."""
    if _is_library(function.__globals__.get("__name__")):
        return
    pending = [function.__code__]
    while pending:
        code = pending.pop()
        pending += [constant for constant in code.co_consts if isinstance(constant, types.CodeType)]
        named: object = None
        for instruction in dis.get_instructions(code):
            if instruction.opname == "LOAD_GLOBAL":
                named = function.__globals__.get(instruction.argval)
            elif instruction.opname in ("LOAD_ATTR", "LOAD_METHOD") and type(named) is types.ModuleType:
                named = None if _is_library(named.__name__) else vars(named).get(instruction.argval)
            elif instruction.opname != "EXTENDED_ARG":
                named = None
            yield named


def _is_library(module: object) -> bool:
    return str(module).partition(".")[0] in _LIBRARIES
