"""Watches the operators of one call. It notes where each result comes from, and raises at a replaced weight."""

import bisect
import contextlib
import cProfile
import functools
import itertools
import sys
from collections.abc import Iterable, Iterator
from typing import Any

import torch
from torch._dynamo import eval_frame
from torch._higher_order_ops.utils import _in_hop_compile
from torch.utils._python_dispatch import TorchDispatchMode, _get_current_dispatch_mode_stack

from freshet.torch.storages import Memory, Storage, addresses, has_memory, storage_of, writes_to
from freshet.torch.takings import FOUND, INPUT, LISTED_NUMBERS, ROWS, STATE, WEIGHTS, Takings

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


@functools.cache
def _uncompiled() -> Any:
    """Returns a context in which a traced call runs the functions that its model has compiled as they are written."""
    if switch := getattr(eval_frame, "_use_eager_on_nested_compile", None):
        return switch
    # Older PyTorch has only a stance for all threads, but compiled code asks for that on its own thread.
    ask, set_count = eval_frame._callback_from_stance, getattr(eval_frame, "set_fullgraph_compiled_frame_count", int)

    def ask_unless_traced(callback: Any) -> Any:
        is_traced = callback and any(type(mode) is Trace for mode in _get_current_dispatch_mode_stack())
        if not is_traced or _in_hop_compile():
            return ask(callback)
        set_count(-1)  # This stops the count of compiled frames, for which fullgraph would raise if it stayed 0.
        return None

    eval_frame._callback_from_stance = ask_unless_traced
    return contextlib.nullcontext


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


def make_operators() -> None:
    """Makes the Python object of every operator, before several threads can ask for it at once.

    PyTorch makes one when a mode first needs it, and keeps only a borrowed pointer. If two threads each make one, the
    second frees the first, and the process crashes. See journal/bugs/2210-*.
    """
    for name in torch._C._dispatch_get_all_op_names():
        namespace, _, operator = name.partition("::")
        packet, _, overload = operator.partition(".")
        with contextlib.suppress(AttributeError):  # It has a kernel but no schema yet, and so cannot be called.
            getattr(getattr(getattr(torch.ops, namespace), packet), overload or "default")


class Trace(TorchDispatchMode):
    """For one call on one thread."""

    supports_higher_order_operators = True

    def __init__(self, replaced: Iterable[Memory], weights: Iterable[Memory], constants: Iterable[Memory]) -> None:
        """weights and constants are those of the copy that is called."""
        super().__init__()  # type: ignore[no-untyped-call]
        self._replaced = _Spans(replaced)
        self._weights = {memory: -WEIGHTS << index for index, memory in enumerate(weights)}
        #: What has had a part in each storage's contents, as the bits of takings.py. Any other storage is FOUND.
        self._origins = {memory.storage: STATE for memory in constants}
        for memory, bit in self._weights.items():
            self._origins[memory.storage] = self._origins.get(memory.storage, 0) | bit
        self.inputs: set[Storage] = set()
        #: Whether Python may have numbers of the inputs. Until then, a list or an array is a constant.
        self.has_numbers_of_inputs = True
        self.takings = Takings()
        #: What the call has read and not made, each with its count of writes at that time.
        self.read: dict[Storage, tuple[Memory, int]] = {}
        #: The type and shape of each, by which an error names it.
        self.forms: dict[Storage, tuple[torch.dtype, torch.Size]] = {}
        self.written: set[Storage] = set()
        #: What it has made from no tensor that it was given or has found, each with its count of writes.
        self.from_nothing: dict[Storage, int] = {}
        self.made: set[Storage] = set()
        #: Those of from_nothing that came before the call took a whole number from an input, which may be a length.
        self.made_before_a_size: set[Storage] | None = None

    @contextlib.contextmanager
    def watching(self, inputs: Iterable[torch.Tensor]) -> Iterator[None]:
        """`with self` would set flags of the whole process, which two threads can leave set for good."""
        self.inputs = set(map(storage_of, inputs))
        profiler, caches_casts = sys.getprofile(), torch.is_autocast_cache_enabled()
        may_listen = profiler is None or isinstance(profiler, cProfile.Profile)  # No other can be put back.
        self.has_numbers_of_inputs |= not may_listen
        torch.set_autocast_cache_enabled(False)  # All threads share those casts, which would pass for a stale cache.
        torch._C._push_on_torch_dispatch_stack(self)
        try:
            if may_listen:
                sys.setprofile(self._hear)
            with _uncompiled()():
                yield
        finally:
            if may_listen:
                sys.setprofile(None)
            if isinstance(profiler, cProfile.Profile):
                profiler.enable()
            torch._C._pop_torch_dispatch_stack(None)
            torch.set_autocast_cache_enabled(caches_casts)

    def _hear(self, frame: Any, event: str, function: Any) -> None:
        """These reach no operator. A TorchFunctionMode would hear them, but changes a transformer layer's last bits."""
        if event == "c_call" and function.__name__ in ("tolist", "numpy"):
            if frame.f_globals.get("__name__") != "freshet.torch.operator":  # A lookup keeps nothing of its ids.
                self._note_taking(function.__self__, is_one_number=False)
        elif event == "call" and frame.f_code is torch.Tensor.__dlpack__.__code__:
            self._note_taking(frame.f_locals["self"], is_one_number=False)
        elif event == "c_return" and function is torch.set_autocast_cache_enabled:  # as autocast's decorator does
            torch.set_autocast_cache_enabled(False)

    def _note_taking(self, tensor: Any, *, is_one_number: bool) -> None:
        self.has_numbers_of_inputs |= not has_memory(tensor) or bool(self._origin_of(storage_of(tensor)) & INPUT)
        if has_memory(tensor):
            origin = self._origin_of(storage_of(tensor))
            self.takings.note(tensor, origin, is_one_number=is_one_number)
            if origin & (INPUT | LISTED_NUMBERS) and not tensor.is_floating_point() and self.made_before_a_size is None:
                self.made_before_a_size = set(self.from_nothing)

    def _origin_of(self, storage: Storage | None) -> int:
        return FOUND if storage is None else self._origins.get(storage, FOUND) | INPUT * (storage in self.inputs)

    def kept(self) -> dict[Memory, frozenset[Memory]]:
        """Each result of weights alone that is still alive, with those weights."""
        return {
            Memory(each, range(alive.data_ptr(), alive.data_ptr() + alive.nbytes())): frozenset(
                memory for memory, bit in self._weights.items() if origin & bit
            )
            for each in self.made
            if (alive := each()) is not None
            and (origin := self._origins[each]) & WEIGHTS
            and not origin & (INPUT | LISTED_NUMBERS | FOUND)
        }

    @classmethod
    def ignore_compile_internals(cls) -> bool:
        """Some functions, such as torch.cond and flex_attention, work only if they may compile."""
        return True

    def __torch_dispatch__(self, operator: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        is_new = operator is torch.ops.aten.lift_fresh.default  # It announces a tensor of Python's or NumPy's data.
        tensors = _tensors_in((*args, *kwargs.values()) if kwargs else args)
        given = [] if is_new and self.note_read(args[0], is_new=True) else list(map(self.note_read, tensors))
        origin = FOUND | ROWS if operator is torch.ops.freshet.lookup.default else 0
        origin |= LISTED_NUMBERS * (is_new and self.has_numbers_of_inputs)
        for storage in () if operator in _TAKE_ONLY_A_FORM else given:
            origin |= self._origin_of(storage)
        if operator in _GIVE_A_NUMBER:
            self._note_taking(args[0], is_one_number=True)
        with _as_if_untraced(operator):
            result = operator(*args, **(kwargs or {}))
        is_mutable = getattr(getattr(operator, "_schema", None), "is_mutable", False)
        results = [(storage_of(each), each) for each in _tensors_in([result]) if has_memory(each)]
        if results := [each for each in results if is_mutable or each[0] not in given]:
            origin |= self.takings.note_operator(is_mutable=is_mutable)
        for storage, tensor in results:
            self._origins[storage] = origin
            if storage not in given:
                self.made.add(storage)
            if not origin & ~LISTED_NUMBERS:  # PyTorch counts a write after it has been here.
                self.from_nothing[storage] = writes_to(tensor) + (storage in given and not tensor.is_inference())
            elif storage in given:
                self.written.add(storage)
                self.from_nothing.pop(storage, None)
        return result

    def note_read(self, tensor: torch.Tensor, *, is_new: bool = False) -> Storage | None:
        """Raises if the tensor has been replaced. Returns its storage, if it is a plain one."""
        span = addresses(tensor)
        if not span:
            return None
        if self._replaced.overlap(span):
            raise stale_read(tensor.dtype, tensor.shape)
        storage = storage_of(tensor)
        if not (is_new or storage in self._origins or storage in self.read):
            self.forms[storage] = tensor.dtype, tensor.shape
            self.read[storage] = Memory(storage, span), writes_to(tensor)
        return storage


def stale_read(dtype: torch.dtype, shape: torch.Size) -> ValueError:
    return ValueError(
        "the call has read a weight that the Ranker has replaced, or a tensor outside the model that an earlier call "
        "may have computed from one: reach all weights through self, and keep caches in self, not in a global variable "
        "or a closure. Pass a recurrent state or a table of your own as an argument, or list it in fixed. "
        f"The tensor is a {dtype} of shape {tuple(shape)}. If it is a mask or a table of positions, keep it in self, "
        "or return it from a function under functools.lru_cache that takes only sizes, a dtype and a device"
    )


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
