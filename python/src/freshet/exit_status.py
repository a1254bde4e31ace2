"""Keeps a program from ending with status 0 after Python has ignored a mirror's failure to publish."""

import contextlib
import os
import sys
from collections.abc import Callable, Iterator
from typing import Any

from freshet.leaving import why_the_program_ends

#: An attribute of the errors that must not be ignored.
_MARK = "_fails_the_program"


@contextlib.contextmanager
def failing_the_program_if_ignored() -> Iterator[None]:
    """Python only prints what is raised in atexit, in __del__, or in a generator that is dropped."""
    try:
        yield
    except Exception as failure:
        if why_the_program_ends():
            _fail_at_the_end()
        vars(failure)[_MARK] = True
        if not isinstance(sys.unraisablehook, _IgnoredErrorHook):
            sys.unraisablehook = _IgnoredErrorHook()
        raise


class _IgnoredErrorHook:
    def __init__(self) -> None:
        self._next_hook = sys.unraisablehook

    def __call__(self, ignored: Any) -> None:
        if hasattr(ignored.exc_value, _MARK):
            _fail_at_the_end()
        self._next_hook(ignored)


def _fail_at_the_end() -> None:
    """Only os._exit can change the status by then, and it skips all other cleaning up.

    So it is called as late as can be: sys is the last module that Python clears, after atexit and the program's files.
    """
    if not hasattr(sys, "_freshet_failure"):
        vars(sys)["_freshet_failure"] = _ExitWhenFreed()


class _ExitWhenFreed:
    def __del__(self, exit: Callable[[int], None] = os._exit) -> None:
        exit(1)
