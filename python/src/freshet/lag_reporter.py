"""Tells the origin which tables a publisher's mirrors train, and how far they are behind."""

import contextlib
import threading
from collections.abc import Callable, Collection

import grpc

from freshet.interrupts import Condition
from freshet.leaders import Leaders
from freshet.v1.publish_pb2 import Stamp
from freshet.v1.writers_pb2 import ReportMirrorRequest

_REPORT_EVERY = 2.0
#: A report that fails is not repeated. The next one takes its place.
_TIMEOUT = 5.0
#: How long closing a mirror waits for its last report.
_CLOSING_WAIT = 1.0


class LagReporter:
    """It has a thread of its own while there are mirrors, since theirs block just when they fall behind."""

    def __init__(self, leaders: Leaders, stamp: Stamp) -> None:
        self._leaders = leaders
        self._stamp = stamp
        self._changed = Condition()  # guards what follows
        self._mirrors: dict[Callable[[], float], Collection[str]] = {}  # with their tables
        self._thread: threading.Thread | None = None
        self._all_published = True  # by the mirrors that have left since the thread started
        self._all_finished = True  # Those have left on purpose.

    def add(self, behind: Callable[[], float], tables: Collection[str]) -> None:
        """Starts to report for a mirror. Of several, the one that is furthest behind counts."""
        with self._changed:
            self._mirrors[behind] = tables
            if self._thread is None:
                self._all_published = self._all_finished = True
                self._thread = threading.Thread(target=self._run, name="freshet-lag", daemon=True)
                self._thread.start()

    def remove(self, behind: Callable[[], float], *, all_published: bool, finished: bool) -> None:
        """After the last mirror, the writer shows as closed if all was published, and otherwise as silent.

        Unless it has finished, the origin expects it back, and keeps its rows from expiring.
        """
        with self._changed:
            if behind not in self._mirrors:
                return
            del self._mirrors[behind]
            self._all_published &= all_published
            self._all_finished &= finished
            thread = self._thread
            if self._mirrors or thread is None:
                return
            self._thread = None
            self._changed.notify_all()
        if finished:  # The publisher may be closed next, which would lose the last report.
            thread.join(_CLOSING_WAIT)

    def _run(self) -> None:
        def is_dismissed() -> bool:
            return self._thread is not threading.current_thread() or self._leaders.closed

        while not is_dismissed():
            self._report(max((behind() for behind in list(self._mirrors)), default=0), closed=False)
            with self._changed:
                self._changed.wait_for(is_dismissed, _REPORT_EVERY)
        if self._all_finished and not self._mirrors:
            self._report(0, closed=self._all_published)

    def _report(self, behind: float, *, closed: bool) -> None:
        node = self._leaders.leader(0)
        if node is None:
            return
        request = ReportMirrorRequest(writer=self._stamp.writer, epoch=self._stamp.epoch, closed=closed)
        with self._changed:
            request.tables.extend({table for tables in self._mirrors.values() for table in tables})
            if not self._mirrors and not self._all_finished:  # A report with no tables would say that it has finished.
                return
        request.behind.FromMilliseconds(round(1000 * behind))
        with contextlib.suppress(grpc.RpcError, grpc.FutureCancelledError, ValueError):  # A node may be closed.
            node.report_mirror(request, _TIMEOUT).result()
