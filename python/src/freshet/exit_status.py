"""Keeps a program from ending with status 0 after Python has ignored a mirror's failure to publish."""

import contextlib
import os
import sys
from collections.abc import Callable, Iterator
from typing import Any

from freshet.leaving import why_the_program_ends

#: An attribute of the errors that must not be ignored.
_MARK = "_fails_the_program"
#: The numbers of the mirrors whose last failure was ignored.
_failed: set[int] = set()


@contextlib.contextmanager
def failing_the_program_if_ignored(mirror: int) -> Iterator[None]:
    """Python only prints what is raised in atexit, in __del__, or in a generator that is dropped.

    A later success of the same mirror makes up for it.
    """
    try:
        yield
    except Exception as failure:
        if why_the_program_ends():
            _fail_at_the_end(mirror)
        vars(failure)[_MARK] = mirror
        if not isinstance(sys.unraisablehook, _IgnoredErrorHook):
            sys.unraisablehook = _IgnoredErrorHook()
        raise
    _failed.discard(mirror)


class _IgnoredErrorHook:
    def __init__(self) -> None:
        self._next_hook = sys.unraisablehook

    def __call__(self, ignored: Any) -> None:
        if hasattr(ignored.exc_value, _MARK):
            _fail_at_the_end(getattr(ignored.exc_value, _MARK))
        self._next_hook(ignored)


def _fail_at_the_end(mirror: int) -> None:
    """Only os._exit can change the status by then, and it skips all other cleaning up.

    So it is called as late as can be: sys is the last module that Python clears, after atexit and the program's files.
    """
    _failed.add(mirror)
    if not hasattr(sys, "_freshet_failure"):
        vars(sys)["_freshet_failure"] = _ExitWhenFreed()


class _ExitWhenFreed:
    def __del__(self, exit: Callable[[int], None] = os._exit, failed: set[int] = _failed) -> None:
        if failed:  # This module's globals are gone by now.
            exit(1)
