"""Finds what would lead a copy of a model back to the original.

copy.deepcopy does not copy functions. After `model.forward = torch.compile(model.forward)`, a copy's forward still runs
the original, and weights that are loaded into the copy never serve.
"""

import functools
import gc
import types
from collections.abc import Iterable, Iterator

from torch import nn

_HOLDERS = (dict, list, tuple, set, functools.partial, types.MethodType, types.CellType)


def attribute_leading_to(originals: Iterable[object], copied: nn.Module) -> str | None:
    """The path of an attribute of the copy through which one of the originals can be reached, if there is any."""
    wanted = set(map(id, originals))
    seen = set(map(id, copied.modules()))
    for path, part in copied.named_modules():
        for name, value in vars(part).items():
            if any(id(each) in wanted for each in _reachable(value, seen)):
                return f"{path}.{name}".lstrip(".")
    return None


def _reachable(start: object, seen: set[int]) -> Iterator[object]:
    """Goes through modules, containers and what functions have captured, but not through global variables."""
    pending = [start]
    while pending:
        value = pending.pop()
        if id(value) in seen:
            continue
        seen.add(id(value))
        yield value
        if isinstance(value, nn.Module):
            pending += vars(value).values()
        elif isinstance(value, types.FunctionType):
            pending += [value.__closure__, value.__defaults__, value.__kwdefaults__]
        elif isinstance(value, _HOLDERS):
            pending += gc.get_referents(value)
