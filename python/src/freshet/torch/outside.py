"""Tells which tensors outside a model may be caches that its calls have left there.

Nothing shows what an untraced call has computed a tensor from. So a tensor outside the model and the call's inputs is
trusted only if it is declared as fixed, has not changed since before the Ranker's first call, or a trace has seen its
contents being made without weights, as a mask's are.

A traced call that reads any other raises. After a refresh, all calls are traced until one has passed and a search has
shown that the model's code can reach no such tensor.
"""

import contextlib
import gc
import hashlib
import logging
import threading
import types
import weakref
from collections.abc import Callable, Iterable, Iterator

import torch

from freshet.torch.closures import data_of, values_of, within_reach
from freshet.torch.kept_numbers import KeptNumbers, Numbers, numbers_in
from freshet.torch.masks import Shapes, cached_entries, tensors_in_result
from freshet.torch.old_weights import OldWeights
from freshet.torch.read_back import names_in, read_back
from freshet.torch.takings import Takings
from freshet.torch.tracing import Memory, Storage, Trace, has_memory, uncompiled, writes_to

_SCALARS = {int, float, bool, str, bytes, type(None)}

#: Code with these names may take numbers out of tensors by ways that reach no operator. Any function of NumPy does,
#: and may have another name, so each copy's first call is listened to as well.
_NAMES_OF_TAKINGS = {"tolist", "numpy", "np", "array", "asarray"}

_log = logging.getLogger("freshet")


class Check:
    """How far it is known that the calls of one copy of the model cannot read what older copies have left outside."""

    def __init__(self) -> None:
        self.has_passed_a_call = False
        #: What the search has found that is not trusted. It is None before the search, and if that cannot tell.
        self.suspects: list[Storage] | None = None
        #: Taken once by whoever searches, and never released.
        self.searched = threading.Lock()
        #: What its own traced calls have made and kept. That comes from no older weights.
        self.own: set[Storage] = set()

    def is_done(self) -> bool:
        suspects = self.suspects
        return self.has_passed_a_call and suspects is not None and all(each() is None for each in suspects)


class Outside:
    """The trusted tensors of one Ranker. It keeps none of them alive."""

    def __init__(self, old_weights: OldWeights) -> None:
        self._old_weights = old_weights
        #: What the user has listed as fixed, which is not searched, and the storages that it had at the start.
        self.listed: list[object] = []
        self._fixed: set[Storage] = set()
        self.shapes = Shapes()
        self.numbers = KeptNumbers()
        self._names_a_taking = False
        self._counts_whole_numbers = False
        #: The traces of calls that are running. One may read a mask that another has only just made.
        self.running: weakref.WeakSet[Trace] = weakref.WeakSet()
        #: For each storage that was made without weights, the digest that it had then.
        self._masks: dict[Storage, bytes] = {}
        #: Entries of cached functions that have been computed again in vain.
        self._unexplained: set[Storage] = set()
        #: For each storage, the counts of writes that its tensors had when it was found.
        self._constants: dict[Storage, set[int]] = {}
        self._digests: dict[Memory, bytes] = {}
        self._rewritten: set[Storage] = set()
        self._has_looked = self._has_warned = False
        #: The classes and functions that calls have been given, by id. Their code may keep a cache too.
        self._code_given: weakref.WeakValueDictionary[int, object] = weakref.WeakValueDictionary()

    def trust(self, listed: list[object]) -> None:
        self.listed, self._fixed = listed, set(map(storage_of, tensors_of(listed)))

    def note_arguments(self, arguments: Iterable[object]) -> None:
        for each in arguments:
            if type(each) is not torch.Tensor:
                code = each if type(each) is types.FunctionType else type(each)
                if id(code) not in self._code_given:
                    self._code_given[id(code)] = code

    def _roots(self, model: object) -> list[object]:
        return [model, *(each() for each in self._code_given.valuerefs())]

    @contextlib.contextmanager
    def hearing_takings(self, trace: Trace, check: Check, model: object, inputs: list[torch.Tensor]) -> Iterator[None]:
        """For a traced call. Notes what it leaves outside the model after it has taken numbers out of tensors."""
        before: Numbers = {}

        def look() -> None:
            before.update(numbers_in(read_back(self._roots(model))))

        trace.listener = takings = Takings(trace.weights, map(storage_of, inputs), look)
        hears_methods = self._names_a_taking or not check.has_passed_a_call
        try:
            with takings.hearing_methods() if hears_methods else contextlib.nullcontext():
                yield
        finally:
            trace.listener, may_have_left_weights = None, takings.end()
            masks = {each for each in takings.made_after_a_size if each in trace.from_nothing and each() is not None}
            if may_have_left_weights or (masks and not self.shapes.depend_on_values):
                outside = read_back(self._roots(model))
                if may_have_left_weights:
                    if takings.may_have_ranked:
                        self._counts_whole_numbers = True
                    self.numbers.note(check, before, numbers_in(outside, whole=self._counts_whole_numbers))
                if not masks.isdisjoint(map(storage_of, filter(has_memory, outside))):
                    self.shapes.note_dependence_on_values()

    def check_numbers(self, check: Check, model: object) -> None:
        """It follows the call, which may have seen for itself that its cache was old."""
        if self.numbers.has_others(check):
            self.numbers.check(check, numbers_in(read_back(self._roots(model))))

    def search(self, model: object, *, is_retry: bool = False) -> list[Storage] | None:
        """What the model's code can reach outside it that is not trusted, or None if that cannot be told."""
        objects = within_reach(self._roots(model), without=self.listed)
        if objects is None:
            if not self._has_warned:
                _log.warning(
                    "the ranker's calls are traced, and not compiled, because the model's code may compute the names "
                    "of variables, as with globals() or getattr of a module, and so could hide a cache"
                )
            self._has_warned = self._names_a_taking = True
            return None
        self.shapes.note_code(objects)
        self._names_a_taking = self._names_a_taking or not _NAMES_OF_TAKINGS.isdisjoint(names_in(objects))
        if not self._has_looked:  # No call has come yet.
            return []
        known = self._fixed.union(map(storage_of, tensors_of([model], without=self.listed)))
        outside = [each for each in objects if has_memory(each) and storage_of(each) not in known]
        suspects = {storage_of(each) for each in outside if not self._is_constant(each)}
        if untried := suspects if is_retry else suspects - self._unexplained:
            entries = [entry for entry in cached_entries(objects) if not untried.isdisjoint(map(storage_of, entry[0]))]
            # One cached function may use another's result, so this goes on for as long as it explains any.
            while len(left := [entry for entry in entries if not self._explain(*entry, suspects)]) < len(entries):
                entries = left
        self._unexplained = suspects
        return list(suspects)

    def _explain(self, cached: list[torch.Tensor], compute: Callable[[], object], suspects: set[Storage]) -> bool:
        """Trusts a cached function's entry if the function gives the same bytes again from trusted tensors alone."""
        trace = self._old_weights.trace_without_weights()
        trace.start()
        try:
            with uncompiled():
                fresh = tensors_in_result(compute())
            for tensor in fresh:
                trace.note_read(tensor)
        except Exception:  # It has read a weight, or cannot run here. Either way, the entry stays a suspect.
            return False
        finally:
            trace.stop()
        if not all(self._trusts(storage, writes) for storage, (_, writes) in trace.read.items()):
            return False
        digests = [_digest_of_all(storage_of(each)) for each in cached]
        if digests != [_digest_of_all(storage_of(each)) for each in fresh]:
            return False
        with self._old_weights.lock:
            for tensor, digest in zip(cached, digests, strict=True):
                if (storage := storage_of(tensor)) in suspects:
                    self._constants[storage], self._masks[storage] = {writes_to(tensor)}, digest
                    suspects.remove(storage)
        return True

    def _is_constant(self, tensor: torch.Tensor) -> bool:
        """PyTorch counts no write that goes through `.data` or NumPy, so this compares the contents too."""
        if not self._trusts(storage_of(tensor), writes_to(tensor)):
            return False
        if (first := self._masks.get(storage_of(tensor))) is not None:
            digest = _digest_of_all(storage_of(tensor))
        else:
            digest = _digest(tensor)
            first = self._digests.setdefault(Memory.of(tensor), digest)
        if digest != first:
            self._rewritten.add(storage_of(tensor))
        return storage_of(tensor) not in self._rewritten

    def _trusts(self, storage: Storage, writes: int) -> bool:
        is_unwritten = writes in self._constants.get(storage, ()) and storage not in self._rewritten
        return is_unwritten or storage in self._fixed

    def note_constants(self, model: object) -> None:
        """Comes before the first call, when no tensor of the process can be a result of weights that have served."""
        if not self._has_looked:
            kinds = {torch.Tensor, torch.nn.Parameter}
            for tensor in filter(has_memory, [each for each in gc.get_objects() if type(each) in kinds]):
                if torch._C._has_storage(tensor):
                    self._constants.setdefault(storage_of(tensor), set()).add(writes_to(tensor))
            self._has_looked = True
            self.search(model)  # It takes the first digests.

    def learn(self, trace: Trace, *, is_first: bool) -> None:
        """Trusts what a call has made from nothing, such as a mask. The first also shows what only C++ refers to."""
        found = {storage: {writes} for storage, (_, writes) in trace.read.items()} if is_first else {}
        constants = found | self._constants | {storage: {writes} for storage, writes in trace.from_nothing.items()}
        self._constants = {
            storage: writes
            for storage, writes in constants.items()
            if storage() is not None and storage not in trace.written
        }
        masks = self._masks | {
            storage: _digest_of_all(storage) for storage in trace.from_nothing if storage() is not None
        }
        self._masks = {storage: digest for storage, digest in masks.items() if storage in self._constants}

    def doubtful(self, trace: Trace, check: Check, owners: Iterable[object]) -> list[Memory]:
        """What a call has read that outlives it, is not trusted, and does not belong to any of the owners."""
        doubts = {
            storage: memory
            for storage, (memory, writes) in trace.read.items()
            if storage() is not None
            and storage not in check.own
            and not self._trusts(storage, writes)
            and not any(other.from_nothing.get(storage) == writes for other in self.running)
        }
        for tensor in tensors_of([*owners, *self.listed]):
            if not doubts:
                break
            doubts.pop(storage_of(tensor), None)
        return list(doubts.values())


def storage_of(tensor: torch.Tensor) -> Storage:
    return weakref.ref(tensor.untyped_storage())


def tensors_of(owners: Iterable[object], without: Iterable[object] = ()) -> Iterator[torch.Tensor]:
    return filter(has_memory, data_of(owners, without))  # type: ignore[arg-type]


def _digest(tensor: torch.Tensor) -> bytes:
    values = tensor.int_repr() if tensor.is_quantized else tensor.detach()
    flat = torch.empty(values.shape, dtype=values.dtype, device="cpu").copy_(values).view(-1)
    return hashlib.sha256(flat.view(torch.uint8).numpy().data).digest()


def _digest_of_all(storage: Storage) -> bytes:
    if (alive := storage()) is None:
        return b""
    return _digest(torch.empty(0, dtype=torch.uint8, device=alive.device).set_(alive))


def floats_in(containers: Iterable[object], depth: int = 4) -> dict[int, torch.Tensor]:
    """By id, the floating-point tensors in some lists, dicts, tuples and objects of the user's classes."""
    found: dict[int, torch.Tensor] = {}
    for container in containers:
        values = values_of(container) if depth else []
        if not _SCALARS.issuperset(map(type, values)):
            found |= {id(each): each for each in values if has_memory(each) and each.is_floating_point()}
            found |= floats_in(values, depth - 1)
    return found
