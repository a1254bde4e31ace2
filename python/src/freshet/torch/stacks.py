"""What the process's threads are doing."""

import functools
import gc
import operator
import sys
from collections.abc import Callable, Iterator
from types import CodeType, FrameType
from typing import Any, TypeVar, cast

_T = TypeVar("_T")


def stacks() -> Iterator[list[CodeType]]:
    """The functions that each thread is in, from the innermost out."""
    for innermost in _without_collecting(sys._current_frames).values():
        stack = []
        frame: FrameType | None = innermost
        while frame:
            stack.append(frame.f_code)
            frame = _without_collecting(functools.partial(getattr, frame, "f_back"))
        yield stack


def _without_collecting(builtin: Callable[[], _T]) -> _T:
    """Python 3.11 may collect garbage as it makes another thread's frame object, and crash if that thread runs on.

    No Python code runs between the three calls, so no other thread or forked child finds the collector off.
    """
    if not gc.isenabled():
        return builtin()
    calls: tuple[Callable[[], Any], ...] = gc.disable, builtin, gc.enable
    return cast(_T, list(map(operator.call, calls))[1])
