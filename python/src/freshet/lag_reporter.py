"""Tells the origin how far a publisher's mirrors are behind, for `freshet status` to show."""

import contextlib
import threading
from collections.abc import Callable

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
        self._mirrors: list[Callable[[], float]] = []
        self._thread: threading.Thread | None = None
        self._all_published = True  # by the mirrors that have left since the thread started

    def add(self, behind: Callable[[], float]) -> None:
        """Starts to report for a mirror. Of several, the one that is furthest behind counts."""
        with self._changed:
            self._mirrors.append(behind)
            if self._thread is None:
                self._all_published = True
                self._thread = threading.Thread(target=self._run, name="freshet-lag", daemon=True)
                self._thread.start()

    def remove(self, behind: Callable[[], float], *, all_published: bool) -> None:
        """After the last mirror, the writer shows as closed if all was published, and otherwise as silent."""
        with self._changed:
            if behind not in self._mirrors:
                return
            self._mirrors.remove(behind)
            self._all_published &= all_published
            thread = self._thread
            if self._mirrors or thread is None:
                return
            self._thread = None
            self._changed.notify_all()
        if all_published:  # The publisher may be closed next, which would lose the last report.
            thread.join(_CLOSING_WAIT)

    def _run(self) -> None:
        def is_dismissed() -> bool:
            return self._thread is not threading.current_thread() or self._leaders.closed

        while not is_dismissed():
            self._report(max((behind() for behind in list(self._mirrors)), default=0), closed=False)
            with self._changed:
                self._changed.wait_for(is_dismissed, _REPORT_EVERY)
        if self._all_published and not self._mirrors:
            self._report(0, closed=True)

    def _report(self, behind: float, *, closed: bool) -> None:
        node = self._leaders.leader(0)
        if node is None:
            return
        request = ReportMirrorRequest(writer=self._stamp.writer, epoch=self._stamp.epoch, closed=closed)
        request.behind.FromMilliseconds(round(1000 * behind))
        with contextlib.suppress(grpc.RpcError, grpc.FutureCancelledError, ValueError):  # A node may be closed.
            node.report_mirror(request, _TIMEOUT).result()
