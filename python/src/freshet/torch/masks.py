"""Finds where a model's code may keep a mask or a table of positions, so that its making can be watched.

An entry of functools.lru_cache can be made again at any time. A variable cannot, so the call that fills it must be
traced. That may be any call while the variable is empty, and later most often one whose inputs have new shapes.
Nothing here decides what is trusted.
"""

import functools
import gc
import itertools
from collections.abc import Callable, Hashable, Iterable, Iterator
from typing import Any

import torch

from freshet.torch.closures import values_of
from freshet.torch.read_back import CACHED_FUNCTION, Variables
from freshet.torch.storages import has_memory

_PLAIN = {int, float, bool, str, type(None), torch.dtype, torch.device, torch.Size}
#: A model that has met so many shapes gets no more traced calls for new ones.
_MOST_SHAPES = 4096


def cached_entries(objects: Iterable[object]) -> Iterator[tuple[list[torch.Tensor], Callable[[], object]]]:
    """For each entry of a cached function whose arguments are plain, its tensors and a way to compute it again."""
    functions: list[Any] = [each for each in objects if type(each) is CACHED_FUNCTION]
    for function in functions:
        # A cache without a limit is a dict of results. One with a limit also lists each key just before its result.
        parts = gc.get_referents(function)
        entries = [
            each for part in parts if type(part) is dict and part is not vars(function) for each in part.copy().items()
        ]
        if function.cache_info().maxsize is not None:
            keys = {id(key) for key, _ in entries}
            entries = [(key, result) for key, result in itertools.pairwise(parts) if id(key) in keys]
        for key, result in entries:
            args, kwargs = _arguments_in(key)
            if (tensors := tensors_in_result(result)) and _is_plain((*args, *kwargs.values())):
                yield tensors, functools.partial(function.__wrapped__, *args, **kwargs)


def tensors_in_result(result: object) -> list[torch.Tensor]:
    return [each for each in (result, *values_of(result)) if isinstance(each, torch.Tensor) and has_memory(each)]


def _arguments_in(key: object) -> tuple[list[Any], dict[str, Any]]:
    """A key has the positional arguments, then a marker and each name and value, then with typed=True their types."""
    parts = [each for each in (key if type(key) is tuple else (key,)) if not isinstance(each, type)]
    marker = next((at for at, each in enumerate(parts) if type(each) is object), len(parts))
    return parts[:marker], dict(zip(map(str, parts[marker + 1 :: 2]), parts[marker + 2 :: 2], strict=False))


def _is_plain(value: object) -> bool:
    return all(map(_is_plain, value)) if type(value) is tuple else type(value) in _PLAIN


class Shapes:
    """The shapes of inputs that a traced call has had. It is used only if the model's code has a variable to fill."""

    def __init__(self) -> None:
        self.are_watched = False
        #: Whether a call has kept a mask after it took a number from an input. Equal shapes then say nothing.
        self.depend_on_values = False
        #: Whether the code both writes and reads a variable that holds nothing yet. Any call may fill it.
        self.has_empty_variable = False
        self._seen: set[Hashable] = set()

    def note_variables(self, variables: Variables, fixed: list[object]) -> None:
        """A list or a dict that has numbers or strings is taken for settings."""
        self.has_empty_variable = any(
            _is_empty(each) and not any(each is listed for listed in fixed) for each in variables.may_be_caches
        )
        held = [*variables.only_read, *variables.only_written, *variables.read_and_written]
        contents = [values_of(each) for each in held if issubclass(type(each), (dict, list))]
        self.are_watched |= any({int, float, bool, str}.isdisjoint(map(type, each)) for each in contents)
        self.are_watched |= self.has_empty_variable or any(map(tensors_in_result, variables.read_and_written))

    def are_new(self, args: object, kwargs: object) -> bool:
        is_any_new = self.depend_on_values or self.has_empty_variable
        return is_any_new or (len(self._seen) < _MOST_SHAPES and self.of(args, kwargs) not in self._seen)

    def of(self, args: object, kwargs: object) -> Hashable:
        return _shapes_of((args, kwargs)) if self.are_watched else None

    def add(self, shapes: Hashable) -> None:
        if len(self._seen) < _MOST_SHAPES:
            self._seen.add(shapes)


def _shapes_of(value: object, depth: int = 5) -> Hashable:
    """An argument that is a whole number may be a length, and one that is a bool may choose a branch."""
    if isinstance(value, torch.Tensor):
        return None if value.is_nested else (value.shape, value.dtype, value.device)
    if type(value) in (int, bool):
        return value if depth >= 3 else None
    return tuple([_shapes_of(each, depth - 1) for each in values_of(value)]) if depth else None


def _is_empty(value: object) -> bool:
    return all(each is None for each in values_of(value) or ([] if issubclass(type(value), (dict, list)) else [value]))
