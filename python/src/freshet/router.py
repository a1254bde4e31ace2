"""Keeps each of a publisher's lanes on a call to its group's leader. One thread does that for all of them."""

import contextlib
import math
import queue
import threading
import time

from freshet.lane import Lane
from freshet.leaders import Leaders
from freshet.node import Node
from freshet.node_stream import Call, DetourStream, NodeStream

#: How often calls are checked for stalls.
_CHECK_EVERY = 0.5


class Router:
    def __init__(self, leaders: Leaders, groups: int) -> None:
        self._leaders = leaders
        self._wakes: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._streams: dict[Node, NodeStream] = {}
        #: By group.
        self.lanes = [Lane(group, self._wake, self._overflow) for group in range(groups)]
        leaders.on_change = self._wake
        self._thread = threading.Thread(target=self._run, name="freshet-router", daemon=True)
        self._thread.start()

    def close(self) -> None:
        """Gives up on all parts. The leaders must have been closed."""
        self._wake()
        self._thread.join()
        for lane in self.lanes:
            lane.close()

    def _wake(self) -> None:
        self._wakes.put(None)

    def _run(self) -> None:
        while not self._leaders.closed:
            due = min(map(self._route, self.lanes))
            with contextlib.suppress(queue.Empty):
                self._wakes.get(timeout=min(max(due - time.monotonic(), 0), _CHECK_EVERY))
                while True:
                    self._wakes.get_nowait()

    def _overflow(self) -> int:
        return sum(lane.overflow() for lane in self.lanes)

    def _route(self, lane: Lane) -> float:
        """Returns when the lane's pause after a failure ends, if it is waiting for that."""
        leader = self._leaders.leader(lane.group)
        if call := lane.call:
            self._check(lane, call, leader)
        due = lane.next_try()
        if due > time.monotonic():
            return due
        if leader:
            self._begin(lane, leader)
        elif refusal := self._leaders.refusal():
            lane.end_call(None, refusal)
        return math.inf

    def _check(self, lane: Lane, call: Call, leader: Node | None) -> None:
        if call.stream.node is not leader:
            lane.end_call(call)
        else:
            lane.check_progress(call)

    def _begin(self, lane: Lane, node: Node) -> None:
        try:
            stream = DetourStream(node) if self._leaders.is_detoured(lane.group) else self._stream_to(node)
        except (ValueError, RuntimeError):  # Its connection has just been closed, or no thread can start.
            lane.end_call(None)
            return
        call = stream.new_call(lane)
        lane.begin_call(call)
        if stream.failure:  # The lane would have ignored that while the call was not its own.
            lane.end_call(call, stream.failure)

    def _stream_to(self, node: Node) -> NodeStream:
        if node not in self._streams or self._streams[node].failure:
            self._streams = {other: stream for other, stream in self._streams.items() if not stream.failure}
            self._streams[node] = NodeStream(node)
        return self._streams[node]
