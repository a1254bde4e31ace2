"""Runs work where no signal can reach it.

Python calls a signal's handler on the main thread, between any two calls. One that raises can leave a lock taken or a
call of gRPC half begun, and one that uses a client can wait for a lock that its own thread holds. So the main thread
hands such work to another, and only waits, on a queue that has no state to damage.
"""

import contextlib
import os
import queue
import sys
import threading
from collections import deque
from collections.abc import Callable
from typing import TypeAlias, TypeVar

_T = TypeVar("_T")
_Jobs: TypeAlias = "queue.SimpleQueue[tuple[Callable[[], None], queue.SimpleQueue[BaseException | None]]]"

#: The queues of the threads that have no work. A second thread is needed only beside work that was interrupted.
_idle: list[_Jobs] = []
if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_idle.clear)


def sheltered(work: Callable[[], _T]) -> _T:
    """Returns or raises what work does. If the wait is interrupted, work still runs to its end."""
    if not _on_main_thread() or sys.is_finalizing():
        return work()
    try:
        jobs = _take_thread()
    except RuntimeError:  # No thread can start while Python exits.
        return work()
    results: list[_T] = []
    ended: queue.SimpleQueue[BaseException | None] = queue.SimpleQueue()
    jobs.put((lambda: results.append(work()), ended))
    failure = ended.get()
    if failure is not None:
        raise failure
    return results.pop()


class OrderedShelter:
    """Like sheltered, but a handler's work begins only once the work that it interrupted has ended."""

    def __init__(self) -> None:
        self._jobs: deque[Callable[[], None]] = deque()
        self._running = threading.RLock()

    def run(self, work: Callable[[], None]) -> None:
        if not _on_main_thread():
            work()
            return
        failures: list[Exception] = []

        def job() -> None:
            try:
                work()
            except Exception as error:  # It is for this caller, whichever thread has run the job.
                failures.append(error)

        self._jobs.append(job)
        sheltered(self._run_jobs)
        if failures:
            raise failures.pop()

    def _run_jobs(self) -> None:
        with self._running:
            while self._jobs:
                self._jobs.popleft()()


def _on_main_thread() -> bool:
    return threading.get_ident() == threading.main_thread().ident


def _take_thread() -> _Jobs:
    with contextlib.suppress(IndexError):
        return _idle.pop()
    jobs: _Jobs = queue.SimpleQueue()
    threading.Thread(target=_serve, args=[jobs], name="freshet-shelter", daemon=True).start()
    return jobs


def _serve(jobs: _Jobs) -> None:
    while True:
        _run_next(jobs)  # A function of its own, so that an idle thread keeps nothing of its last work alive.


def _run_next(jobs: _Jobs) -> None:
    work, ended = jobs.get()
    failure = None
    try:
        work()
    except BaseException as error:
        failure = error
    _idle.append(jobs)
    ended.put(failure)
