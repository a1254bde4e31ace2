"""Tells the origin which tables a publisher's mirrors train, and how far they are behind."""

import threading
import time
from collections.abc import Callable, Collection
from typing import NamedTuple

import grpc

from freshet.errors import transient
from freshet.interrupts import Condition
from freshet.leaders import Leaders
from freshet.v1.publish_pb2 import Stamp
from freshet.v1.writers_pb2 import ReportMirrorRequest

_REPORT_EVERY = 2.0
#: A report that fails is not repeated, unless it is the last. The next one takes its place.
_TIMEOUT = 5.0
#: For how long the last report is repeated, and how often. That outlasts a change of leader.
_CLOSING_WAIT, _REPEAT_EVERY = 10.0, 0.05


class Reported(NamedTuple):
    """What is asked of a mirror."""

    behind: Callable[[], float]
    tables: Collection[str]
    #: Whether a flush has succeeded, and the mirror has heard of no change since.
    is_flushed: Callable[[], bool]


class LagReporter:
    """It has a thread of its own while there are mirrors, since theirs block just when they fall behind."""

    def __init__(self, leaders: Leaders, stamp: Stamp) -> None:
        self._leaders = leaders
        self._stamp = stamp
        self._changed = Condition()  # guards what follows
        self._mirrors: list[Reported] = []
        self._thread: threading.Thread | None = None
        self._all_published = True  # by the mirrors that have left since the thread started
        self._all_finished = True  # Those have left on purpose.

    def add(self, mirror: Reported) -> None:
        """Starts to report for a mirror. Of several, the one that is furthest behind counts."""
        with self._changed:
            self._mirrors.append(mirror)
            if self._thread is None:
                self._all_published = self._all_finished = True
                self._thread = threading.Thread(target=self._run, name="freshet-lag", daemon=True)
                self._thread.start()

    def remove(self, mirror: Reported, *, all_published: bool, finished: bool) -> None:
        """After the last mirror, the writer shows as closed if all was published, and otherwise as silent.

        Unless it has finished, the origin expects it back, and keeps its rows from expiring.
        """
        with self._changed:
            if mirror not in self._mirrors:
                return
            self._mirrors.remove(mirror)
            self._all_published &= all_published
            self._all_finished &= finished
            thread = self._thread
            if self._mirrors or thread is None:
                return
            self._thread = None
            self._changed.notify_all()
        if finished:  # The publisher may be closed next, which would lose the last report.
            thread.join(_CLOSING_WAIT)

    def finish_flushed(self) -> None:
        """The trainer is closing its publisher on purpose, which ends the mirrors that it has left open."""
        for mirror in list(self._mirrors):
            if mirror.is_flushed():
                self.remove(mirror, all_published=True, finished=True)

    def _run(self) -> None:
        def is_dismissed() -> bool:
            return self._thread is not threading.current_thread() or self._leaders.closed

        while not is_dismissed():
            self._report(max((each.behind() for each in list(self._mirrors)), default=0), _TIMEOUT, closed=False)
            with self._changed:
                self._changed.wait_for(is_dismissed, _REPORT_EVERY)
        deadline = time.monotonic() + _CLOSING_WAIT
        while self._all_finished and not self._mirrors and not self._leaders.closed and time.monotonic() < deadline:
            if self._report(0, _REPORT_EVERY, closed=self._all_published):
                return
            time.sleep(_REPEAT_EVERY)

    def _report(self, behind: float, timeout: float, *, closed: bool) -> bool:
        """Returns False if a repeat may succeed. The origin accepts a last report only once its log has that."""
        node = self._leaders.leader(0)
        if node is None:
            return False
        request = ReportMirrorRequest(writer=self._stamp.writer, epoch=self._stamp.epoch, closed=closed)
        with self._changed:
            request.tables.extend({table for mirror in self._mirrors for table in mirror.tables})
            if not self._mirrors and not self._all_finished:  # A report with no tables would say that it has finished.
                return True
        request.behind.FromMilliseconds(round(1000 * behind))
        try:
            node.report_mirror(request, timeout).result()
        except grpc.RpcError as error:
            return not transient(error)
        except (grpc.FutureCancelledError, ValueError):  # A node may be closed.
            return False
        return True
