"""Watches the operators of one call, and raises if any is given the memory of a replaced weight."""

import bisect
import contextlib
import functools
import itertools
import weakref
from collections.abc import Collection, Iterable, Iterator
from typing import Any, NamedTuple, Protocol, Self

import torch
from torch import nn
from torch._dynamo import eval_frame
from torch.utils._python_dispatch import TorchDispatchMode, _get_current_dispatch_mode_stack

_Key = torch._C.DispatchKey
_AUTOCAST = torch._C.DispatchKeySet(_Key.AutocastCPU).add(_Key.AutocastCUDA)
_AUTOCAST_AND_VIEWS = _AUTOCAST.add(_Key.ADInplaceOrView)
#: They take a shape, a type or a device from a tensor, and none of its values.
_TAKE_ONLY_A_FORM = {
    getattr(torch.ops.aten, name).default
    for name in ("new_zeros", "new_ones", "new_full", "zeros_like", "ones_like", "full_like")
}
#: In inference mode a mode is given the second and third, which are otherwise made of the first.
_GIVE_A_NUMBER = {getattr(torch.ops.aten, name).default for name in ("_local_scalar_dense", "item", "is_nonzero")}

#: Inside it, this thread runs the functions that a model has compiled as they are written. Older PyTorch lacks it.
uncompiled = getattr(eval_frame, "_use_eager_on_nested_compile", contextlib.nullcontext)


def has_memory(value: object) -> bool:
    """Whether it is a plain tensor, with elements that lie at some address."""
    if type(value) not in (torch.Tensor, nn.Parameter):
        return False
    assert isinstance(value, torch.Tensor)
    is_plain = value.layout == torch.strided and not (value.is_nested or value.is_meta or value._is_zerotensor())
    return is_plain and value.numel() > 0


def addresses(value: Any) -> range:
    """From a plain tensor's first byte to its last. Its storage would not do: all of a mapped file may be one."""
    if not has_memory(value):
        return range(0)
    start = value.data_ptr()
    if value.is_contiguous():
        return range(start, start + value.nbytes)
    last = sum((size - 1) * stride for size, stride in zip(value.shape, value.stride(), strict=True))
    return range(start, start + (last + 1) * value.element_size())


def writes_to(tensor: torch.Tensor) -> int:
    """PyTorch counts none for a tensor that was made in inference mode."""
    return 0 if tensor.is_inference() else tensor._version


Storage = weakref.ref[torch.UntypedStorage]


class Memory(NamedTuple):
    """Where a tensor lies. It keeps nothing alive, and its span means something only while its storage lives."""

    storage: Storage
    span: range

    @classmethod
    def of(cls, tensor: torch.Tensor) -> Self:
        return cls(weakref.ref(tensor.untyped_storage()), addresses(tensor))


class _Spans:
    """Tells whether a tensor overlaps some memory. It keeps that memory from being freed, and so from being reused."""

    def __init__(self, memories: Iterable[Memory]) -> None:
        alive = [(memory.span, storage) for memory in memories if (storage := memory.storage()) is not None]
        alive.sort(key=lambda each: each[0].start)
        self._storages = [storage for _, storage in alive]
        self._starts = [span.start for span, _ in alive]
        self._furthest = list(itertools.accumulate((span.stop for span, _ in alive), max))

    def overlap(self, span: range) -> bool:
        before = bisect.bisect_left(self._starts, span.stop)
        return before > 0 and self._furthest[before - 1] > span.start


class Listener(Protocol):
    @property
    def may_hold_weights(self) -> bool:
        """Whether the call may have Python numbers that come from weights. What it makes then is not from nothing."""

    def note_operator(self, operator: Any, given: Collection[Storage | None], made: Collection[Storage]) -> None: ...

    def note_taking(self, tensor: object) -> None:
        """The call is about to get a Python number from the tensor."""


class Trace(TorchDispatchMode):
    """For one call on one thread. It also notes what the call computes from weights alone, as it would for a cache."""

    supports_higher_order_operators = True

    def __init__(self, replaced: Iterable[Memory], weights: Iterable[Memory], constants: Iterable[Memory]) -> None:
        """weights and constants are those of the copy that is called."""
        super().__init__()  # type: ignore[no-untyped-call]
        self._replaced = _Spans(replaced)
        #: By storage, the weights that its contents come from. It has no storage that depends on the call's input.
        self._sources: dict[object, frozenset[Memory]] = {memory.storage: frozenset() for memory in constants}
        self.weights: set[Storage] = set()
        self.listener: Listener | None = None
        for memory in weights:
            self.weights.add(memory.storage)
            self._sources[memory.storage] = self._sources.get(memory.storage, frozenset()) | {memory}
        #: Each result of weights alone, with those weights.
        self._derived: dict[Memory, frozenset[Memory]] = {}
        #: What the call has read and not made, each with its count of writes at that time.
        self.read: dict[Storage, tuple[Memory, int]] = {}
        #: The type and shape of each, by which an error names it.
        self.forms: dict[Storage, tuple[torch.dtype, torch.Size]] = {}
        self.written: set[Storage] = set()
        #: What it has made from no tensor that it was given or has found, each with its count of writes.
        self.from_nothing: dict[Storage, int] = {}
        self.made: set[Storage] = set()
        #: Whether a tensor of a list's or an array's numbers counts as made from nothing. They may be copied weights.
        self.trusts_arrays = True

    def start(self) -> None:
        """`with` would set flags of the whole process, which two threads can leave set for good."""
        _set_modes([self, *self._other_modes()])

    def stop(self) -> None:
        _set_modes(self._other_modes())
        torch.clear_autocast_cache()  # Its casts of the weights would pass for a cache of the model's.

    def kept(self) -> dict[Memory, frozenset[Memory]]:
        """Each result of weights alone that is still alive, with those weights."""
        return {memory: sources for memory, sources in self._derived.items() if memory.storage() is not None}

    def _other_modes(self) -> list[TorchDispatchMode]:
        return [mode for mode in _get_current_dispatch_mode_stack() if mode is not self]

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        """Some functions, such as torch.cond and flex_attention, work only if they may compile."""
        return True

    def __torch_dispatch__(self, operator: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        sources: frozenset[Memory] = frozenset()
        has_input = False
        given: list[Storage | None] = []
        is_new = operator is torch.ops.aten.lift_fresh.default  # It announces a tensor of Python's or NumPy's data.
        for tensor in _tensors_in((*args, *kwargs.values()) if kwargs else args):
            storage = self.note_read(tensor, is_new=is_new)
            given += [] if is_new or operator in _TAKE_ONLY_A_FORM else [storage]
            if is_new and not self.trusts_arrays and tensor.numel() > 1:
                given.append(None)
            more = self._sources.get(storage) if storage else None
            if more is None:
                has_input = True
            else:
                sources |= more
        if self.listener and operator in _GIVE_A_NUMBER:
            self.listener.note_taking(args[0])
        with _as_if_untraced(operator):
            result = operator(*args, **(kwargs or {}))
        is_mutable = getattr(getattr(operator, "_schema", None), "is_mutable", False)
        storages = self._note_result(result, given, is_mutable=is_mutable)
        if self.listener:
            self.listener.note_operator(operator, given, storages)
        if sources and not has_input:
            for memory in map(Memory.of, filter(has_memory, _tensors_in([result]))):
                if memory.storage not in self._sources:
                    self._sources[memory.storage] = self._derived[memory] = sources
        elif has_input and self._derived and is_mutable:
            self._forget(result)
        return result

    def note_read(self, tensor: torch.Tensor, *, is_new: bool = False) -> Storage | None:
        """Raises if the tensor has been replaced. Returns its storage, if it is a plain one."""
        span = addresses(tensor)
        if not span:
            return None
        if self._replaced.overlap(span):
            raise stale_read(tensor.dtype, tensor.shape)
        storage = weakref.ref(tensor.untyped_storage())
        if not (is_new or storage in self.made or storage in self._sources or storage in self.read):
            self.read[storage] = Memory(storage, span), writes_to(tensor)
            self.forms[storage] = tensor.dtype, tensor.shape
        return storage

    def _note_result(self, result: object, given: list[Storage | None], *, is_mutable: bool) -> list[Storage]:
        """Returns the storages that the operator has made or written."""
        storages = []
        may_be_weights = self.listener and self.listener.may_hold_weights
        is_from_nothing = not may_be_weights and all(storage in self.from_nothing for storage in given)
        for tensor in filter(has_memory, _tensors_in([result])):
            storage = weakref.ref(tensor.untyped_storage())
            if is_mutable or storage not in given:
                storages.append(storage)
            if storage not in given:
                self.made.add(storage)
                if is_from_nothing:
                    self.from_nothing[storage] = writes_to(tensor)
            elif is_mutable and is_from_nothing:
                self.from_nothing[storage] += not tensor.is_inference()
            elif is_mutable:
                self.written.add(storage)
                self.from_nothing.pop(storage, None)
        return storages

    def _forget(self, written: object) -> None:
        """A result of weights that the call's input has been written into is one no longer."""
        storages = {Memory.of(tensor).storage for tensor in _tensors_in([written]) if has_memory(tensor)}
        for memory in [memory for memory in self._derived if memory.storage in storages]:
            del self._sources[memory.storage], self._derived[memory]


def stale_read(dtype: torch.dtype, shape: torch.Size) -> ValueError:
    return ValueError(
        "the call has read a weight that the Ranker has replaced, or a tensor outside the model that an earlier call "
        "may have computed from one: reach all weights through self, and keep caches in self, not in a global variable "
        "or a closure. Pass a recurrent state or a table of your own as an argument, or list it in fixed. "
        f"The tensor is a {dtype} of shape {tuple(shape)}. If it is a mask or a table of positions, keep it in self, "
        "or return it from a function under functools.lru_cache that takes only sizes, a dtype and a device"
    )


def _set_modes(modes: Iterable[TorchDispatchMode]) -> None:
    for _ in range(torch._C._len_torch_dispatch_stack()):
        torch._C._pop_torch_dispatch_stack(None)
    for mode in modes:
        torch._C._push_on_torch_dispatch_stack(mode)


def _as_if_untraced(operator: Any) -> Any:
    """PyTorch switches autocast and the tracking of views off inside a mode. This gives them back to an operator.

    One that is made of others needs them. A fused transformer layer would fail, or differ in its last bits.
    """
    if not isinstance(operator, torch._ops.OpOverload):  # such as torch.cond
        return contextlib.nullcontext()
    with torch._C._RestorePythonTLSSnapshot():  # type: ignore[attr-defined]
        off_for_the_caller = torch._C._dispatch_tls_local_exclude_set()
    wanted = _AUTOCAST_AND_VIEWS if torch.is_inference_mode_enabled() and not _tracks_views(operator) else _AUTOCAST
    off = torch._C._dispatch_tls_local_exclude_set() - (wanted - off_for_the_caller)
    return torch._C._ForceDispatchKeyGuard(torch._C._dispatch_tls_local_include_set(), off)


@functools.cache
def _tracks_views(operator: Any) -> bool:
    """Such an operator has done so on its way here, and must not do it twice."""
    return bool(operator.has_kernel_for_dispatch_key(_Key.ADInplaceOrView))


def _tensors_in(values: Iterable[object]) -> Iterator[torch.Tensor]:
    for value in values:
        if isinstance(value, torch.Tensor):
            yield value
        elif isinstance(value, (list, tuple)):
            yield from _tensors_in(value)
