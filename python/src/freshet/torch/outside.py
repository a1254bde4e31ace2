"""Tells which tensors outside a model may be caches that its calls have left there.

Nothing shows what an untraced call has computed a tensor from. So a tensor outside the model and the call's inputs is
trusted only if it is declared as fixed, or has not changed since before the Ranker's first call.
"""

import gc
import types
import weakref
from collections.abc import Iterable, Iterator

import torch

from freshet.torch.tracing import Memory, Storage, Trace, has_memory, writes_to

_CODE = (type, types.ModuleType, types.FunctionType, types.BuiltinFunctionType, types.FrameType)
_SCALARS = {int, float, bool, str, bytes, type(None)}


class Outside:
    """The trusted tensors of one Ranker. It keeps none of them alive."""

    def __init__(self) -> None:
        self.fixed: set[Storage] = set()
        #: For each storage, the counts of writes that its tensors had when it was found.
        self._constants: dict[Storage, set[int]] = {}
        self._has_looked = False

    def note_constants(self) -> None:
        """Comes before the first call, when no tensor of the process can be a result of weights that have served."""
        if not self._has_looked:
            kinds = {torch.Tensor, torch.nn.Parameter}
            for tensor in filter(has_memory, [each for each in gc.get_objects() if type(each) in kinds]):
                if torch._C._has_storage(tensor):
                    self._constants.setdefault(storage_of(tensor), set()).add(writes_to(tensor))
            self._has_looked = True

    def learn(self, trace: Trace, *, is_first: bool) -> None:
        """Trusts what a call has made from nothing, such as a mask. The first also shows what only C++ refers to."""
        found = {storage: {writes} for storage, (_, writes) in trace.read.items()} if is_first else {}
        constants = found | self._constants | {storage: {writes} for storage, writes in trace.from_nothing.items()}
        self._constants = {
            storage: writes
            for storage, writes in constants.items()
            if storage() is not None and storage not in trace.written
        }

    def doubtful(self, trace: Trace, owners: Iterable[object]) -> list[Memory]:
        """What a call has read that outlives it, is not trusted, and does not belong to any of the owners."""
        doubts = {
            storage: memory
            for storage, (memory, writes) in trace.read.items()
            if storage() is not None and storage not in self.fixed and writes not in self._constants.get(storage, ())
        }
        for tensor in tensors_of(owners):
            if not doubts:
                break
            doubts.pop(storage_of(tensor), None)
        return list(doubts.values())


def storage_of(tensor: torch.Tensor) -> Storage:
    return weakref.ref(tensor.untyped_storage())


def tensors_of(owners: Iterable[object]) -> Iterator[torch.Tensor]:
    """The tensors that objects hold as data, nearest first. It follows no class, function or global variable."""
    seen: dict[int, object] = {}
    level = list(owners)
    while level:
        new = {id(each): each for each in level if id(each) not in seen and not issubclass(type(each), _CODE)}
        seen |= new
        yield from (each for each in new.values() if has_memory(each))  # type: ignore[misc]
        level = gc.get_referents(*new.values())


def floats_in(containers: Iterable[object], depth: int = 4) -> dict[int, torch.Tensor]:
    """By id, the floating-point tensors in some lists, dicts and tuples. Each call that is given any comes here."""
    found: dict[int, torch.Tensor] = {}
    for container in containers:
        if isinstance(container, (list, tuple, dict)) and depth:
            values = list(container.values() if isinstance(container, dict) else container)
            if not _SCALARS.issuperset(map(type, values)):
                found |= {id(each): each for each in values if has_memory(each) and each.is_floating_point()}
                found |= floats_in(values, depth - 1)
    return found
