"""Traces a call from the moment at which its code takes a weight that it might keep a result of.

A result of weights begins with some code taking a weight from its layer. A place in the code is *safe* if it is in one
of PyTorch's own layers, or if a traced call has shown that it uses the weight up, as `x @ self.weight.T` does: only
PyTorch's operators saw the weight until one combined it with the call's input, and nothing kept a result of it.
From any other place on, the call is traced. What it keeps is then replaced together with its weights.
"""

import bisect
import collections
import dis
import functools
import sys
from collections.abc import Iterable
from types import CodeType, FrameType
from typing import Any, NamedTuple

import torch
from torch import nn
from torch.compiler import is_dynamo_compiling

from freshet.torch import calls
from freshet.torch.moments import untraced
from freshet.torch.tracing import Memory, Trace, has_memory

#: The id of a function's code, and the offset of one of its instructions.
Place = tuple[int, int]

_GETATTR = nn.Module.__getattr__.__code__
#: The modules of PyTorch's own layers, apart from those that hand weights to their callers.
_STOCK = {name for name in sys.modules if name.startswith("torch.nn.modules.")} - {
    "torch.nn.modules.module",
    "torch.nn.modules.container",
}


class Watch(dict[str, Any]):
    """A serving layer's parameters or buffers. A copy or a pickle is a plain dict."""

    #: The names of those that a table carries.
    weights: Iterable[str] = ()

    def __getitem__(self, name: str) -> Any:
        """Each layer of each call comes here, as a rule through Module.__getattr__."""
        if not is_dynamo_compiling() and calls.this_thread.scope:
            frame = sys._getframe(2)
            if frame.f_globals.get("__name__") not in _STOCK:
                self._give(frame if sys._getframe(1).f_code is _GETATTR else sys._getframe(1), [name])
        return dict.__getitem__(self, name)

    def get(self, name: str, *default: Any) -> Any:
        return self[name] if name in self else dict.get(self, name, *default)

    def items(self) -> Any:
        self._give_all()
        return dict.items(self)

    def values(self) -> Any:
        self._give_all()
        return dict.values(self)

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (), None, None, iter(self.items())

    def _give_all(self) -> None:
        """This frame uses nothing up, so parameters() and state_dict() are never safe."""
        if not is_dynamo_compiling():
            self._give(sys._getframe(), self.weights)

    def _give(self, frame: FrameType, names: Iterable[str]) -> None:
        if not is_dynamo_compiling():
            scope = calls.this_thread.scope
            if scope and (id(frame.f_code), frame.f_lasti) not in scope.old_weights.safe_places:
                _note_takings(scope, frame, [dict.get(self, name) for name in names if name in self.weights])


def watch(layers: Iterable[tuple[nn.Module, str, list[str]]]) -> None:
    """Has the layers of a copy that is about to serve report who takes their weights. TorchScript's cannot."""
    for layer, kind, names in layers:
        if type(tensors := getattr(layer, kind)) in (dict, collections.OrderedDict):
            watched = Watch(tensors)
            watched.weights = names
            setattr(layer, kind, watched)


@untraced
def _note_takings(scope: calls.Scope, frame: FrameType, weights: list[Any]) -> None:
    if torch._guards.TracingContext.try_get():  # The compiler is looking at the layer, and runs nothing.
        return
    thread = calls.this_thread
    for weight in filter(has_memory, weights):
        thread.takings = thread.takings or Takings(scope.old_weights.trace_of_results())
        thread.takings.add(frame, Memory.of(weight))


class _Taking(NamedTuple):
    frame: FrameType
    offset: int
    weight: Memory
    #: The offsets at which the frame has run an operator since.
    operators: set[int]


class Takings:
    """Those of one traced call, or of the traced rest of one."""

    def __init__(self, trace: Trace) -> None:
        self.trace = trace
        self._taken: dict[tuple[CodeType, int], set[Memory]] = {}
        self._open: list[_Taking] = []  # not used up so far
        self._unsafe: set[tuple[CodeType, int]] = set()
        trace.on_operator = self._note_operator

    def add(self, frame: FrameType, weight: Memory) -> None:
        self.trace.listen(weight)
        self._taken.setdefault((frame.f_code, frame.f_lasti), set()).add(weight)
        self._open.append(_Taking(frame, frame.f_lasti, weight, set()))

    def end(self) -> dict[Place, CodeType]:
        """Stops the trace. Returns the places that have proved safe, each with the code that keeps its id in use."""
        self.trace.stop()
        self._unsafe.update((each.frame.f_code, each.offset) for each in self._open)
        self._open = []  # Its frames have kept the call's variables alive.
        kept = {weight for sources in self.trace.kept().values() for weight in sources}
        return {
            (id(code), offset): code
            for (code, offset), weights in self._taken.items()
            if (code, offset) not in self._unsafe and kept.isdisjoint(weights)
        }

    def _note_operator(self, used_up: frozenset[Memory]) -> None:
        if not self._open:
            return
        frame = sys._getframe()
        while frame.f_back and str(frame.f_globals.get("__name__")).startswith(("torch.", "freshet.torch.")):
            frame = frame.f_back
        still_open = []
        for each in self._open:
            if each.frame is frame and each.weight in used_up:
                if not _runs_only_operators(frame.f_code, each.offset, frame.f_lasti, each.operators):
                    self._unsafe.add((frame.f_code, each.offset))
                continue
            if each.frame is frame:
                each.operators.add(frame.f_lasti)
            still_open.append(each)
        self._open = still_open


def _runs_only_operators(code: CodeType, start: int, end: int, operators: set[int]) -> bool:
    """Whether the instructions between two offsets have no branch, store nothing, and call only operators."""
    instructions, offsets = _instructions_of(code)

    def index_of(offset: int) -> int:
        index = bisect.bisect_right(offsets, offset) - 1
        return index + (instructions[index] == "PRECALL")  # Python 3.11 may make the call there already.

    first, called = index_of(start) + 1, set(map(index_of, operators))
    return start < end and not any(
        any(word in name for word in ("JUMP", "STORE", "FOR_ITER", "YIELD"))
        or (name.startswith("CALL") and index not in called)
        for index, name in enumerate(instructions[first : index_of(end)], first)
    )


@functools.lru_cache(maxsize=1024)
def _instructions_of(code: CodeType) -> tuple[list[str], list[int]]:
    instructions = list(dis.get_instructions(code))
    return [each.opname for each in instructions], [each.offset for each in instructions]
