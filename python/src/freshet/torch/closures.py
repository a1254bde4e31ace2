"""Finds what would lead a copy of a model back to the original.

copy.deepcopy copies neither functions nor classes. After `model.forward = torch.compile(model.forward)`, a copy's
forward still runs the original, and weights that are loaded into the copy never serve. The same goes for a method that
names the original by a global variable. And a view of a weight, such as `weight.detach().T`, follows that weight only
in the original.

A Ranker searches once, when it is made, so that such a model is refused before it serves or is sent to another
process. Whatever a program does later is caught by old_weights.
"""

import contextlib
import contextvars
import dis
import gc
import importlib.util
import sys
import types
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator

import torch
from torch import nn

from freshet.torch.tracing import addresses

_HOLDERS = (dict, list, tuple, set, frozenset, types.MappingProxyType, types.MethodType, types.CellType)
#: Their objects hold only what the user has put in them, as a deque, a cached function or a threading.local does.
_HOLDER_MODULES = {"_thread", "collections", "functools", "weakref"}
_METHOD_WRAPPERS = (property, staticmethod, classmethod)
#: Their code cannot name the user's variables, and following it would lead to the whole process.
_LIBRARIES = sys.stdlib_module_names | {"fbgemm_gpu", "freshet", "numpy", "torch", "torchrec"}


def attributes_leading_to(originals: Iterable[object], copied: nn.Module) -> Iterator[str]:
    """The paths of attributes or methods of the copy through which one of the originals can be reached."""
    wanted = set(map(id, originals))
    return _find_attributes(copied, lambda value: id(value) in wanted)


def attributes_viewing(tensors: Collection[torch.Tensor], model: nn.Module) -> Iterator[str]:
    """The paths of attributes or methods that reach the memory of the model's tensors through some other tensor."""
    own, spans = set(map(id, tensors)), [addresses(tensor) for tensor in tensors]

    def is_view(value: object) -> bool:
        span = addresses(value)
        if not span or id(value) in own:
            return False
        return any(span.start < other.stop and other.start < span.stop for other in spans)

    return _find_attributes(model, is_view)


def _find_attributes(model: nn.Module, is_wanted: Callable[[object], bool]) -> Iterator[str]:
    seen: dict[int, object] = {id(part): part for part in model.modules()}
    for path, part in model.named_modules():
        attributes = dict([*part._parameters.items(), *part._buffers.items()]) | vars(part)
        for name, value in [*attributes.items(), *_class_attributes(type(part))]:
            if f"{name}_orig" in part._parameters:
                continue  # spectral_norm and pruning compute it again for each call.
            if any(map(is_wanted, _reachable(value, seen))):
                yield f"{path}.{name}".lstrip(".")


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
    if issubclass(kind, weakref.ref):
        assert isinstance(value, weakref.ref)
        return [value()]
    if kind in weakref.ProxyTypes:
        with contextlib.suppress(ReferenceError, AttributeError):
            return [value.__repr__.__self__]  # type: ignore[attr-defined]  # A proxy gives its target's methods.
    if kind is contextvars.ContextVar:
        assert isinstance(value, contextvars.ContextVar)
        with contextlib.suppress(LookupError):
            return [value.get()]
    if issubclass(kind, _HOLDERS + _METHOD_WRAPPERS) or kind.__module__ in _HOLDER_MODULES:
        return gc.get_referents(value)
    if issubclass(kind, types.ModuleType):
        return []  # _globals_used takes what is named of it.
    if kind is types.FunctionType:
        assert isinstance(value, types.FunctionType)
        return [value.__closure__, value.__defaults__, value.__kwdefaults__, *_globals_used(value)]
    if issubclass(kind, type):
        assert isinstance(value, type)
        return [attribute for _, attribute in _class_attributes(value)]
    if issubclass(kind, (nn.Module, types.SimpleNamespace)) or not _is_library(kind.__module__):
        return [kind, *gc.get_referents(value)]
    return []


def _class_attributes(kind: type) -> list[tuple[str, object]]:
    return [item for base in kind.__mro__ if not _is_library(base.__module__) for item in vars(base).copy().items()]


def _globals_used(function: types.FunctionType) -> Iterator[object]:
    """What the function's code names as `tower`, or as `models.tower` where models was imported."""
    if _is_library(function.__globals__.get("__name__")):
        return
    pending = [function.__code__]
    while pending:
        code = pending.pop()
        pending += [constant for constant in code.co_consts if isinstance(constant, types.CodeType)]
        yield from _imports_used(code, function.__globals__.get("__package__"))
        named: object = None
        for instruction in dis.get_instructions(code):
            if instruction.opname == "LOAD_GLOBAL":
                named = function.__globals__.get(instruction.argval)
                if instruction.argval == "globals":  # It may compute any name. A layer is caught as it is used.
                    yield from (each for each in list(function.__globals__.values()) if addresses(each))
            elif instruction.opname in ("LOAD_ATTR", "LOAD_METHOD") and type(named) is types.ModuleType:
                named = None if _is_library(named.__name__) else vars(named).get(instruction.argval)
            elif instruction.opname != "EXTENDED_ARG":
                named = None
            yield named


def _imports_used(code: types.CodeType, package: str | None) -> Iterator[object]:
    """Of the user's modules that the code imports for itself, whatever has a name that occurs in it."""
    instructions = [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]
    for at, instruction in enumerate(instructions):
        if instruction.opname != "IMPORT_NAME":
            continue
        dots = "." * instructions[at - 2].argval  # An import's level is pushed first, and then its names.
        with contextlib.suppress(ImportError, KeyError):
            name = importlib.util.resolve_name(dots + instruction.argval, package)
            pending = [] if _is_library(name) else [sys.modules[name]]
            for module in pending:
                used = [getattr(module, "__dict__", {}).get(each) for each in code.co_names]
                modules = [each for each in used if type(each) is types.ModuleType]
                pending += [each for each in modules if each not in pending and not _is_library(each.__name__)]
                yield from used


def _is_library(module: object) -> bool:
    return str(module).partition(".")[0] in _LIBRARIES
