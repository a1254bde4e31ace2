"""Knows which weights a Ranker has replaced, and whether a call could still read one.

A replaced weight is in one of three states:

    freed    Nothing has its memory.
    guarded  Only its own layer has it, and that layer raises if a call asks for it.
    held     Something else has it: a global variable, a view, an optimizer, or a call that is still running.

While any is held, each call is traced. A guarded weight can become held only by being taken from its layer, which
then says so. So a call counts nothing, and runs at full speed, while none is held and none has been taken.
"""

import collections
import logging
import math
import sys
import threading
import time
import weakref
from collections.abc import Collection, Iterable, Iterator
from typing import Any

import torch
from torch import nn

from freshet.torch import calls
from freshet.torch.storages import Memory, has_memory
from freshet.torch.tracing import Trace

#: After so many seconds of traced calls, the program is told why they are slower.
_WARN_AFTER = 60.0

_log = logging.getLogger("freshet")


class OldWeights:
    """Safe for concurrent use. It keeps no replaced weight alive, and refers weakly only to storages and layers."""

    def __init__(self) -> None:
        #: Whoever holds it sees the weights that serve stay the same.
        self.lock = threading.RLock()
        #: Stands for all that has happened so far which could make a weight held. Each such event makes a new one.
        self._events = object()
        #: What that was when a count last began which found none held.
        self._none_held_at = self._events
        #: When to say that calls are traced, if none is untraced until then.
        self.warn_at: float | None = None
        self._guards: collections.deque[weakref.ref[_Guard]] = collections.deque()
        self._replaced: set[Memory] = set()
        #: All parameters and buffers that serve now, by id, and those of them that tables carry.
        self._serving: dict[int, torch.Tensor] = {}
        self._weights: Collection[torch.Tensor] = ()
        #: What a call has computed from weights alone, with those weights. It is replaced as soon as one of them is.
        self._derived: dict[Memory, frozenset[Memory]] = {}

    def serve(self, weights: Collection[torch.Tensor], tensors: Iterable[torch.Tensor]) -> None:
        """Notes the tensors that serve from now on. Any weight that served and is not among them is replaced."""
        with self.lock:
            before, self._weights = self._weights, weights
            self._serving = {id(tensor): tensor for tensor in tensors}
            self.replace(before)

    def replace(self, weights: Iterable[torch.Tensor]) -> None:
        with self.lock:
            self._note(weights)
            self.note_event()

    def note_event(self) -> None:
        self._events = object()

    def may_be_held(self) -> bool:
        return self._none_held_at is not self._events

    def trace(self, *, anyway: bool) -> Trace | None:
        """Returns a trace for a call of the weights that serve now, unless none is needed."""
        with self.lock:
            events, held = self._events, self._count()
            if not held:
                self._none_held_at = events
            return Trace(held, memories(self._weights), memories(self._serving.values())) if held or anyway else None

    def forget_freed(self) -> None:
        """Calls do this as they count. A Ranker that gets none would otherwise remember every refresh."""
        with self.lock:
            self._count()

    def trace_without_weights(self) -> Trace:
        """Returns a trace that raises at any weight, serving or replaced, and at any known result of one."""
        with self.lock:
            return Trace([*self._replaced, *self._derived, *memories(self._serving.values())], (), ())

    def note_left(self, results: dict[Memory, frozenset[Memory]]) -> None:
        """Has each result that a call has left behind replaced together with any of its weights."""
        with self.lock:
            self._derived |= results
            if results and not frozenset().union(*results.values()) <= set(memories(self._weights)):
                self.note_event()

    def condemn(self, memories: Iterable[Memory]) -> None:
        """From now on, a call that reads any of them raises."""
        with self.lock:
            self._replaced.update(memories)
            self.note_event()

    def guard(self, layers: "Layers") -> None:
        """Has layers raise in any later call of this Ranker. Outside one, they work as before.

        It takes no lock, since the garbage collector may call it.
        """
        for layer, kind, names in layers:
            tensors = getattr(layer, kind)
            if type(tensors) in (dict, collections.OrderedDict):
                tensors = _Guard(tensors, layer)
                setattr(layer, kind, tensors)
            if isinstance(tensors, _Guard):  # TorchScript's cannot be guarded, so they count as held.
                tensors.weights.update(names)
                tensors.rankers.add(self)
                self._guards.append(weakref.ref(tensors))

    def warn_if_tracing_lasts(self) -> None:
        if (warn_at := self.warn_at) is None:
            self.warn_at = time.monotonic() + _WARN_AFTER
        elif time.monotonic() > warn_at:
            self.warn_at = math.inf
            _log.warning(
                "the ranker's calls are traced, and not compiled, because they could read old weights or a cache: drop "
                "any optimizer or state_dict of the original model, call under torch.no_grad, keep masks and caches in "
                "self, list other variables that calls write to in fixed, and use no globals() or getattr of a module"
            )

    def _note(self, tensors: Iterable[torch.Tensor]) -> None:
        self._replaced.update(memories(each for each in tensors if id(each) not in self._serving))

    def _count(self) -> list[Memory]:
        """Compares each reference count with the references that are known."""
        weights: dict[int, torch.Tensor] = {}
        references: collections.Counter[int] = collections.Counter()
        for _ in range(len(self._guards)):
            if (guard := self._guards.popleft()()) is not None:
                guard.add_references(weights, references)
                self._guards.append(weakref.ref(guard))
        self._note(weights.values())  # A cast gives a layer new memory, which is just as old.
        self._note_outdated_results()
        # A weight may be a view, as after unsqueeze. PyTorch then has one reference to its base, for all its views.
        weights |= _bases_of(weights.values())
        references.update(_bases_of(weights.values()).keys())

        known_views = collections.Counter(map(_storage_key, (weights | self._serving).values()))
        taken = {
            _storage_key(weights[key])
            for key in weights
            if key not in self._serving and _references_to(weights, key) > references[key]
        }
        held = []
        for memory in list(self._replaced):
            if (storage := memory.storage()) is None:
                self._replaced.remove(memory)
            elif storage._cdata in taken or _views_of(storage) > known_views[storage._cdata]:
                held.append(memory)
        return held

    def _note_outdated_results(self) -> None:
        self._derived = {memory: sources for memory, sources in self._derived.items() if memory.storage() is not None}
        if self._derived:
            serving = set(memories(self._serving.values()))
            self._replaced |= {memory for memory, sources in self._derived.items() if not sources <= serving} - serving


#: Each layer, the name of its dict of parameters or of buffers, and the names in that which are weights.
Layers = list[tuple[nn.Module, str, list[str]]]


def layers_with(weights: Collection[torch.Tensor], modules: Iterable[nn.Module]) -> Layers:
    return [
        (layer, kind, names)
        for layer in modules
        for kind in ("_parameters", "_buffers")
        if (names := [name for name, tensor in getattr(layer, kind).items() if tensor in weights])
    ]


def memories(tensors: Iterable[torch.Tensor]) -> Iterator[Memory]:
    return map(Memory.of, filter(has_memory, tensors))


def _bases_of(tensors: Iterable[torch.Tensor]) -> dict[int, torch.Tensor]:
    return {id(base): base for tensor in tensors if (base := tensor._base) is not None}


def _references_to(tensors: dict[int, torch.Tensor], key: int) -> int:
    """Leaves out the dict's own reference, and that of the argument."""
    return sys.getrefcount(tensors[key]) - 2


def _views_of(storage: torch.UntypedStorage) -> int:
    """Leaves out the storage's own Python object."""
    return int(torch._C._storage_Use_Count(storage._cdata)) - 1


def _storage_key(tensor: torch.Tensor) -> int | None:
    return tensor.untyped_storage()._cdata if has_memory(tensor) else None


class _Guard(dict[str, Any]):
    """A replaced layer's parameters or buffers. Running the layer, and a plain read such as `tower.weight`, come here.

    A copy or a pickle is a plain dict, so the layers that serve cost no more.
    """

    def __init__(self, tensors: dict[str, Any], layer: nn.Module) -> None:
        super().__init__(tensors)
        self.weights: set[str] = set()
        self.rankers: weakref.WeakSet[OldWeights] = weakref.WeakSet()
        self._layer = weakref.ref(layer)

    def __getitem__(self, name: str) -> Any:
        return self._give(super().__getitem__(name))

    def __setitem__(self, name: str, tensor: Any) -> None:
        super().__setitem__(name, tensor)
        self._give(None)  # Whoever has brought the tensor may keep it.

    def get(self, *arguments: Any) -> Any:
        return self._give(super().get(*arguments))

    def items(self) -> Any:
        return self._give(dict(super().items())).items()

    def values(self) -> Any:
        return self._give(list(super().values()))

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (), None, None, iter(self.items())

    def add_references(self, weights: dict[int, torch.Tensor], references: collections.Counter[int]) -> None:
        for tensor in self._own_references():
            weights[id(tensor)] = tensor
            references[id(tensor)] += 1

    def _own_references(self) -> Iterator[torch.Tensor]:
        """A recurrent layer has a list of its parameters too. It reads that only after it has come here."""
        tensors: list[torch.Tensor] = [each for name in self.weights if (each := dict.get(self, name)) is not None]
        yield from tensors
        if isinstance(layer := self._layer(), nn.RNNBase):
            listed = set(map(id, layer._flat_weights))
            yield from (tensor for tensor in tensors if id(tensor) in listed)

    def _give(self, taken: Any) -> Any:
        """The taker has its reference by now, so a count that this causes will see it."""
        scope = calls.this_thread.scope
        if scope is not None and scope.old_weights in self.rankers:
            raise ValueError(
                "the call has reached a layer that the Ranker has replaced, such as one of the model that it was "
                "given: reach all layers through self"
            )
        if not torch.compiler.is_dynamo_compiling():
            for ranker in self.rankers:
                ranker.note_event()
        return taken
