"""Tells which tensors outside a model may be caches that its calls have left there.

Nothing shows what an untraced call has computed a tensor from. So a tensor outside the model and the call's inputs is
trusted only if it is declared as fixed, has not changed since before its weights could be used, or a trace has seen its
contents being made without weights, as a mask's are.

A traced call that reads any other raises. After a refresh, all calls are traced until one has passed and a search has
shown that the model's code can reach no such tensor.
"""

import hashlib
import threading
import types
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any

import torch

from freshet.torch.closures import SCALARS, computes_names, data_of, users_functions, values_of, within_reach
from freshet.torch.holders import on_the_heap
from freshet.torch.kept_numbers import KeptNumbers, Numbers, numbers_in
from freshet.torch.masks import Shapes, cached_entries, tensors_in_result
from freshet.torch.old_weights import OldWeights
from freshet.torch.read_back import CACHED_FUNCTION, Variables, read_back
from freshet.torch.storages import Memory, Storage, has_memory, storage_of, writes_to
from freshet.torch.tracing import Trace

#: What the traced calls of any Ranker have computed from tensors. No later Ranker takes that for a constant.
_results: weakref.WeakSet[torch.UntypedStorage] = weakref.WeakSet()


class Check:
    """How far it is known that the calls of one copy of the model cannot read what older copies have left outside."""

    def __init__(self) -> None:
        #: The tensors of the copy's towers.
        self.weights: Collection[torch.Tensor] = ()
        self.has_passed_a_call = False
        #: Once it has, nothing says where its tensors come from, and a traced call that is still running is not judged.
        self.has_untraced_calls = False
        #: What the search has found that is not trusted. It is None before the search, and if that cannot tell.
        self.suspects: list[Storage] | None = None
        #: Taken once by whoever searches, and never released.
        self.searched = threading.Lock()
        #: What it was copied with, and what its own traced calls have made and kept. That comes from no older weights.
        self.own: set[Storage] = set()
        #: Whether its calls have kept numbers of its weights in the model, where any later call has them.
        self.has_numbers = False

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
        self._writers: set[type] = set()  # as in Takings
        self._cached_functions: list[object] = []
        self._counts_whole_numbers = False
        #: The traces of calls that are running, with their copies' checks. One may read what another has just made.
        self.running: dict[Trace, Check] = {}
        #: For each storage that was made without weights, the digest that it had then.
        self._masks: dict[Storage, bytes] = {}
        #: Entries of cached functions that have been computed again in vain.
        self._unexplained: set[Storage] = set()
        #: For each storage, the counts of writes that its tensors had when it was found.
        self._constants: dict[Storage, set[int]] = {}
        self._digests: dict[Memory, bytes] = {}
        self._rewritten: set[Storage] = set()
        self._has_looked = False
        #: What was made between the look and the first call. It is None until that call.
        self._late: set[Storage] | None = None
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

    def call(self, trace: Trace, check: Check, model: Any, args: Any, kwargs: Any) -> Any:
        """Makes a traced call. Notes the numbers of weights, and the masks, that it leaves outside the model."""
        before: Numbers = {}
        roots, takings = self._roots(model), trace.takings
        takings.on_weights = lambda: before.update(
            numbers_in([*read_back(roots, None), *data_of([model], self.listed)])
        )
        if check.has_numbers and self.shapes.has_empty_variable:
            takings.note_numbers()
        trace.has_numbers_of_inputs = not all(has_memory(each) or callable(each) for each in (*args, *kwargs.values()))
        answer = None
        try:
            with trace.watching(tensors_of([args, kwargs])):
                answer = model(*args, **kwargs)
            return answer
        finally:
            if takings.end():
                self._counts_whole_numbers |= takings.may_have_ranked
                self._writers |= takings.writers
                outside = read_back(roots, self._writers)
                self.numbers.note(check, before, numbers_in(outside, whole=self._counts_whole_numbers))
                check.has_numbers |= not numbers_in(data_of([model], self.listed), whole=False).keys() <= before.keys()
            self._note_masks(trace, [model, answer, args, kwargs])
            if self.shapes.has_empty_variable:
                self._note_variables(model, within_reach(roots, without=self.listed))

    def _note_masks(self, trace: Trace, owners: list[object]) -> None:
        """Code that has left a mask outside the model will leave more. A cached function's can be made again."""
        masks = {each for each in trace.from_nothing if each() is not None}
        if not masks or self.shapes.depend_on_values:
            return
        masks -= set(map(storage_of, tensors_of([*owners, *self._cached_functions], without=self.listed)))
        if masks and torch.is_grad_enabled():  # The answer's graph may have them.
            masks &= set(map(storage_of, filter(has_memory, read_back(self._roots(owners[0])))))
        self.shapes.are_watched |= bool(masks)
        if trace.made_before_a_size is not None and not masks <= trace.made_before_a_size:
            self.shapes.depend_on_values = True

    def _note_variables(self, model: object, objects: list[Any]) -> None:
        self.shapes.note_variables(Variables(users_functions(objects, model), objects), self.listed)

    def check_numbers(self, check: Check, model: object) -> None:
        """It follows the call, which may have seen for itself that its cache was old."""
        if self.numbers.has_others(check):
            self.numbers.check(check, numbers_in(read_back(self._roots(model), self._writers)))

    def search(self, model: object, *, is_retry: bool = False) -> list[Storage] | None:
        """What the model's code can reach outside it that is not trusted, or None if that cannot be told."""
        objects = within_reach(self._roots(model), without=self.listed)
        self._cached_functions = [each for each in objects if type(each) is CACHED_FUNCTION]
        if any(map(computes_names, users_functions(objects, model))):
            return None
        self._note_variables(model, objects)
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
        try:
            with trace.watching(()):
                fresh = tensors_in_result(compute())
            for tensor in fresh:
                trace.note_read(tensor)
        except Exception:  # It has read a weight, or cannot run here. Either way, the entry stays a suspect.
            return False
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
        """Comes before the program can first use the loaded weights, when no tensor can be a result of them."""
        if not self._has_looked:
            for tensor in _tensors_of_the_process():
                if tensor.untyped_storage() not in _results:
                    self._constants.setdefault(storage_of(tensor), set()).add(writes_to(tensor))
            self._has_looked = True
            self.search(model)  # It takes the first digests.

    def note_call(self, model: object) -> None:
        if self._late is None:
            self._late = set(map(storage_of, _tensors_of_the_process())) if self._has_looked else set()
            self.note_constants(model)

    def learn(self, trace: Trace, *, is_first: bool) -> None:
        """Trusts what a call has made from nothing, such as a mask. The first also shows what only C++ refers to."""
        _results.update(alive for each in trace.made.difference(trace.from_nothing) if (alive := each()) is not None)
        read = trace.read.keys() - (self._late or ()) if is_first else ()
        found = {storage: {trace.read[storage][1]} for storage in read if storage() not in _results}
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
        """What a call has read that outlives it, is not trusted, and does not belong to any of the owners.

        If it has read a result of another running call of its copy, it answers for what that call has read instead.
        """
        read, forms = trace.read, trace.forms
        others = [other for other, its_check in self.running.items() if its_check is check and other is not trace]
        made: set[Storage] = set()
        while maker := next((other for other in others if not other.made.isdisjoint(list(read))), None):
            others.remove(maker)
            read, forms, made = maker.read | read, maker.forms | forms, made | maker.made | maker.inputs
        trace.forms = forms
        doubts = {
            storage: memory
            for storage, (memory, writes) in read.items()
            if storage() is not None
            and storage not in made
            and storage not in check.own
            and not self._trusts(storage, writes)
            and not any(other.from_nothing.get(storage) == writes for other in self.running)
        }
        for tensor in tensors_of([*owners, *self.listed]):
            if not doubts:
                break
            doubts.pop(storage_of(tensor), None)
        return list(doubts.values())


def _tensors_of_the_process() -> Iterator[torch.Tensor]:
    return filter(torch._C._has_storage, filter(has_memory, on_the_heap([torch.Tensor, torch.nn.Parameter])))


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
        if not SCALARS.issuperset(map(type, values)):
            found |= {id(each): each for each in values if has_memory(each) and each.is_floating_point()}
            found |= floats_in(values, depth - 1)
    return found
