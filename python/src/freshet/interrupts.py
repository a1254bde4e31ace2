"""Ctrl-C, or sys.exit in a signal's handler, raises between any two calls on the main thread.

Neither gRPC nor the standard library's locks are written for that: they can be left locked, or with a call half begun.
"""

import inspect
import itertools
import logging
import signal
import sys
import threading
import traceback
from collections.abc import Callable, Iterable
from types import FrameType
from typing import Any

#: Closing takes milliseconds, unless something was left so.
_JOIN_TIMEOUT = 5.0

_log = logging.getLogger("freshet")


class Condition(threading.Condition):
    """One that `with` never leaves locked. It enters and leaves the lock itself, with no Python code in between."""

    __enter__ = property(lambda self: self._lock.__enter__)
    __exit__ = property(lambda self: self._lock.__exit__)


class Event(threading.Event):
    """One that an interrupted call never leaves locked."""

    def __init__(self) -> None:
        super().__init__()
        self._cond = Condition()


def close_or_abandon(close: Callable[[], None]) -> None:
    """Calls close, but does not wait for it without end."""
    thread = threading.Thread(target=close, name="freshet-closing", daemon=True)
    try:
        thread.start()
    except RuntimeError:  # The interpreter is ending, which closes all connections.
        return
    thread.join(_JOIN_TIMEOUT)
    if thread.is_alive():
        _log.warning("a connection did not close, as may happen after a call was interrupted, and was left open")


def in_signal_handler() -> bool:
    """Whether the caller has interrupted this thread's work, which may then be anywhere."""
    return _has_a_handler(frame for frame, _ in traceback.walk_stack(inspect.currentframe()))


def came_from_a_signal(failure: BaseException | None) -> bool:
    """Whether it was raised by Ctrl-C or a signal's handler, or in handling one that was."""
    return failure is not None and (
        isinstance(failure, KeyboardInterrupt)
        or raised_by_a_handler(failure)
        or came_from_a_signal(failure.__context__)
    )


def raised_by_a_handler(failure: BaseException) -> bool:
    return _has_a_handler(frame for frame, _ in traceback.walk_tb(failure.__traceback__))


def _has_a_handler(frames: Iterable[FrameType]) -> bool:
    """Python does not mark a handler's call. But it is given a number and the frame that it interrupts.

    One that has deleted or changed those is known by being installed. That alone says nothing: a handler may also be
    called in the ordinary way, and all that a decorator wraps share one code.
    """
    installed = {int(number): getattr(signal.getsignal(number), "__code__", None) for number in signal.valid_signals()}
    for frame in frames:
        names, rest, _ = inspect.getargs(frame.f_code)
        values = _variables_of(frame)
        named = [values.get(name) for name in names]
        more = values.get(rest) if rest else ()
        if any(
            isinstance(number, int) and _is_caller(given, frame)
            for number, given in itertools.pairwise([*named, *(more if isinstance(more, tuple) else ())])
        ):
            return True
        if frame.f_code in installed.values() and (
            not isinstance(more, tuple)
            or any(name not in values or _is_caller(values[name], frame) for name in names)
            or any(
                isinstance(number, int) and installed.get(number) is frame.f_code and given is not None
                for number, given in itertools.pairwise(named)
            )
        ):
            return True
    return False


def _variables_of(frame: FrameType) -> dict[str, Any]:
    """Before Python 3.13, f_locals leaves a snapshot in a function's frame, which keeps old values alive.

    This empties it again, unless the program holds it, or a debugger or a profiler may write it back to the variables.
    """
    snapshot, code = frame.f_locals, frame.f_code
    values = dict(snapshot)
    is_a_snapshot = sys.version_info < (3, 13) and code.co_flags & inspect.CO_OPTIMIZED
    # The three references are the frame's, this variable and the argument.
    if is_a_snapshot and sys.getrefcount(snapshot) == 3 and not sys.gettrace() and not sys.getprofile():
        for name in (*code.co_varnames, *code.co_cellvars, *code.co_freevars):
            snapshot.pop(name, None)
    return values


def _is_caller(given: object, frame: FrameType) -> bool:
    return isinstance(given, FrameType) and given is frame.f_back
