"""Finds what would lead a copy of a model back to the original.

copy.deepcopy copies neither functions nor classes. After `model.forward = torch.compile(model.forward)`, a copy's
forward still runs the original, and weights that are loaded into the copy never serve. The same goes for a method that
names the original by a global variable. And a view of a weight, such as `weight.detach().T`, follows that weight only
in the original.

A Ranker searches once, when it is made, so that such a model is refused before it serves or is sent to another
process. Whatever a program does later is caught by old_weights, and by outside, which searches after each refresh.
"""

import contextlib
import contextvars
import dis
import functools
import gc
import importlib.util
import itertools
import pathlib
import sys
import types
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator, Sequence
from typing import Any

import numpy as np
import torch
from torch import nn
from torch.nn.utils.weight_norm import WeightNorm

from freshet.torch.storages import addresses

_Referents = Callable[[Any], Iterable[object]]

SCALARS = {int, float, bool, str, bytes, type(None), np.int32, np.int64, np.uint64, np.float32, np.float64, np.str_}
ATTRIBUTES = ("LOAD_ATTR", "LOAD_METHOD")
_CODE = (type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType, types.FrameType)
_HOLDERS = (dict, list, tuple, set, frozenset, types.MappingProxyType, types.MethodType, types.CellType)
#: Their objects hold only what the user has put in them, as a deque, a cached function or a threading.local does.
_HOLDER_MODULES = {"_thread", "collections", "functools", "weakref"}
_METHOD_WRAPPERS = (property, staticmethod, classmethod)
_MAY_BE_CACHES = (dict, list, float, np.ndarray, torch.Tensor)
#: Their code cannot name the user's variables, and following it would lead to the whole process.
_LIBRARIES = sys.stdlib_module_names | {"fbgemm_gpu", "freshet", "numpy", "torch", "torchrec"}
#: An installed package with more source than this is a framework. A smaller one is searched whole, in a few ms.
_FRAMEWORK_BYTES = 1 << 19
#: Code that has any of these names may reach a variable whose name it computes.
_COMPUTED_NAMES = {"globals", "eval", "exec", "__import__", "import_module", "__globals__", "_getframe"}


def within_reach(roots: Sequence[object], without: Iterable[object] = ()) -> list[Any]:
    """All that the objects or their code can reach, other than through those in without. The first is the model."""

    def referents(value: Any) -> Iterable[object]:
        if type(value) is types.FunctionType and is_users(value, roots[0]) and computes_names(value):
            named = [each for name, each in value.__globals__.copy().items() if name[:2] != "__" and not callable(each)]
            return [*named, *_referents(value)]
        if issubclass(type(value), (type, types.FunctionType, types.ModuleType, types.FrameType)):
            return _referents_short_of_frameworks(value, roots[0])
        # A queue or a tensor of a subclass can hold a cache as well as a dict can.
        return (
            [] if str(type(value).__module__).startswith("freshet.") else _referents(value) or gc.get_referents(value)
        )

    return list(_search(list(roots), roots[0], {id(each): each for each in without}, referents))


def _search(start: object, model: object, seen: dict[int, object], referents: _Referents) -> Iterator[object]:
    """It goes into frameworks last, and leaves out the packages that only they lead to, such as one for plots."""

    def referents_in_packages(value: object) -> Iterable[object]:
        if _is_code(value):
            return referents(value) if _package_of(value) in packages or is_users(value, model) else []
        if _is_in_framework(type(value), model):  # Its other objects would lead to most of the process.
            return [type(value), *(each for each in values_of(value) if issubclass(type(each), _MAY_BE_CACHES))]
        return referents(value)

    packages: set[str] = set()
    further: list[object] = []
    for value in _reachable(start, seen, lambda each: [] if _is_in_framework(each, model) else referents(each)):
        yield value
        if _is_code(value):
            packages.add(_package_of(value))
            further += referents(value) if _is_in_framework(value, model) else []
    if further:
        yield from _reachable(further, seen, referents_in_packages)


def _referents_short_of_frameworks(value: Any, model: object) -> Iterable[object]:
    """Of a framework's classes it follows the data, and the methods of layers. All methods would take minutes."""
    if issubclass(type(value), type) and nn.Module not in value.__mro__ and _is_in_framework(value, model):
        return [each for each in _referents(value) if not (callable(each) or hasattr(type(each), "__get__"))]
    return _referents(value)


def _is_code(value: object) -> bool:
    return issubclass(type(value), (type, types.FunctionType))


def _is_in_framework(value: object, model: object) -> bool:
    return _is_code(value) and _is_framework(_package_of(value)) and not is_users(value, model)


def _package_of(code: Any) -> str:
    return _module_of(code).partition(".")[0]


def _module_of(code: Any) -> str:
    return str(code.__globals__.get("__name__") if type(code) is types.FunctionType else code.__module__)


@functools.cache
def _is_framework(package: str) -> bool:
    """What is not followed anyway, such as PyTorch, is none."""
    folders = () if is_library(package) else getattr(sys.modules.get(package), "__dict__", {}).get("__path__", ())
    files = (file for folder in filter(_is_installed, folders) for file in pathlib.Path(folder).rglob("*.py"))
    sizes = (file.stat().st_size for file in files if file.exists())
    return any(total > _FRAMEWORK_BYTES for total in itertools.accumulate(sizes))


def _is_installed(path: object) -> bool:
    return "site-packages" in str(path) or "dist-packages" in str(path)


def is_users(code: Any, model: object) -> bool:
    """Whether a function or a class is from the program's own files, or from the package of the model's class."""
    module = _module_of(code)
    file = getattr(sys.modules.get(module), "__dict__", {}).get("__file__")
    is_the_models = module.partition(".")[0] == type(model).__module__.partition(".")[0]
    return not is_library(module) and (is_the_models or not _is_installed(file))


def users_functions(objects: Iterable[object], model: object) -> list[types.FunctionType]:
    return [each for each in objects if type(each) is types.FunctionType and is_users(each, model)]


def data_of(
    owners: Iterable[object], without: Iterable[object] = (), vocabularies: dict[int, object] | None = None
) -> Iterator[object]:
    """What objects hold as data, nearest first.

    It follows no class, function or global variable, and does not look inside the objects in without.
    Nor does it list the entries of a vocabulary, which it adds to vocabularies by its id.
    """
    seen: dict[int, object] = {}
    vocabularies = {} if vocabularies is None else vocabularies
    closed = set(map(id, without))
    level = list(owners)
    while level:
        new = {id(each): each for each in level if id(each) not in seen and _is_data(type(each))}
        seen |= new
        yield from new.values()
        vocabularies |= {key: each for key, each in new.items() if key not in closed and _is_vocabulary(each)}
        level = gc.get_referents(*(each for key, each in new.items() if key not in closed and key not in vocabularies))


def _is_vocabulary(value: Any) -> bool:
    """Whether it is a large container of only strings and numbers. No Python code runs for its entries."""
    if type(value) not in (dict, list, tuple, set, frozenset) or len(value) < 256:
        return False
    entries = itertools.chain(value, value.values() if type(value) is dict else ())
    return SCALARS.issuperset(map(type, entries))


def _is_data(kind: type) -> bool:
    """A reader leads to much of the process, and holds nothing of a model's."""
    return not issubclass(kind, _CODE) and not str(kind.__module__).startswith("freshet.")


def computes_names(function: types.FunctionType) -> bool:
    """That includes handing one of the user's modules to other code, as in getattr(module, name)."""
    for this, following in itertools.pairwise(itertools.chain(*map(instructions_of, codes_in(function.__code__)))):
        attribute = following.argval if following.opname in ATTRIBUTES else "__dict__"
        if attribute in _COMPUTED_NAMES - {"eval"}:
            return True
        if this.opname == "LOAD_GLOBAL":
            named = function.__globals__.get(this.argval)
            is_own = type(named) is types.ModuleType and not is_library(named.__name__)
            is_registry = named is sys and attribute == "modules"
            if this.argval in _COMPUTED_NAMES or is_registry or (is_own and attribute == "__dict__"):
                return True
    return False


def codes_in(code: types.CodeType) -> Iterator[types.CodeType]:
    yield code
    for constant in code.co_consts:
        if isinstance(constant, types.CodeType):
            yield from codes_in(constant)


@functools.lru_cache(maxsize=8192)
def instructions_of(code: types.CodeType) -> list[dis.Instruction]:
    return [each for each in dis.get_instructions(code) if each.opname != "EXTENDED_ARG"]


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
    referents = functools.partial(_referents_short_of_frameworks, model=model)
    for path, part in model.named_modules():
        attributes = dict([*part._parameters.items(), *part._buffers.items()]) | vars(part)
        for name, value in [*attributes.items(), *class_attributes(type(part))]:
            reached = _search(value, model, seen, referents)
            if not is_computed_for_each_call(part, name) and any(map(is_wanted, reached)):
                yield f"{path}.{name}".lstrip(".")


def is_computed_for_each_call(layer: nn.Module, name: str) -> bool:
    """A hook does that under pruning, spectral_norm and the old weight_norm."""
    hooks = layer._forward_pre_hooks.values()
    return f"{name}_orig" in layer._parameters or any(type(each) is WeightNorm and each.name == name for each in hooks)


def _reachable(start: object, seen: dict[int, object], referents: _Referents) -> Iterator[object]:
    pending = [start]
    while pending:
        value = pending.pop()
        if id(value) not in seen:
            seen[id(value)] = value
            yield value
            pending += [] if _is_vocabulary(value) else referents(value)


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
        return []  # globals_used takes what is named of it.
    if kind is types.FunctionType:
        assert isinstance(value, types.FunctionType)
        return [value.__closure__, value.__defaults__, value.__kwdefaults__, value.__dict__, *globals_used(value)]
    if issubclass(kind, type):
        assert isinstance(value, type)
        return [attribute for _, attribute in class_attributes(value)]
    if issubclass(kind, (nn.Module, types.SimpleNamespace)) or not is_library(kind.__module__):
        return [kind, *gc.get_referents(value)]
    return []


def class_attributes(kind: type) -> list[tuple[str, object]]:
    return [item for base in kind.__mro__ if not is_library(base.__module__) for item in vars(base).copy().items()]


def globals_used(function: types.FunctionType) -> Iterator[object]:
    """What the function's code names as `tower`, or as `models.tower` where models was imported."""
    if is_library(function.__globals__.get("__name__")):
        return
    for code in codes_in(function.__code__):
        yield from _imports_used(code, function.__globals__.get("__package__"))
        named: object = None
        for instruction in instructions_of(code):
            if instruction.opname == "LOAD_GLOBAL":
                named = function.__globals__.get(instruction.argval)
                if instruction.argval == "globals":  # It may compute any name. A layer is caught as it is used.
                    yield from (each for each in list(function.__globals__.values()) if addresses(each))
            elif instruction.opname in ATTRIBUTES and type(named) is types.ModuleType:
                named = None if is_library(named.__name__) else vars(named).get(instruction.argval)
            else:
                named = None
                continue
            yield named


def _imports_used(code: types.CodeType, package: str | None) -> Iterator[object]:
    """Of the user's modules that the code imports for itself, whatever has a name that occurs in it."""
    instructions = instructions_of(code)
    for at, instruction in enumerate(instructions):
        if instruction.opname != "IMPORT_NAME":
            continue
        dots = "." * instructions[at - 2].argval  # An import's level is pushed first, and then its names.
        with contextlib.suppress(ImportError, KeyError):
            name = importlib.util.resolve_name(dots + instruction.argval, package)
            pending = [] if is_library(name) else [sys.modules[name]]
            for module in pending:
                used = [getattr(module, "__dict__", {}).get(each) for each in code.co_names]
                modules = [each for each in used if type(each) is types.ModuleType]
                pending += [each for each in modules if each not in pending and not is_library(each.__name__)]
                yield from used


def values_of(container: object) -> list[Any]:
    if isinstance(container, (list, tuple, dict)):
        return list(container.values() if isinstance(container, dict) else container)
    if type(container) is types.SimpleNamespace or not is_library(type(container).__module__):
        return list(getattr(container, "__dict__", {}).values())
    return []


def is_library(module: object) -> bool:
    return str(module).partition(".")[0] in _LIBRARIES
