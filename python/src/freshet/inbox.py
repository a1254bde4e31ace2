"""Two ways for a lookup to wait for its calls, so that its logic is written once for threads and for asyncio.

get returns a watched call that is over, or None if there is none in time. put takes one back.
forget_calls must come before a direct call is cancelled, since that closes its socket.
"""

import asyncio
import contextlib
import queue
import select
import time
from collections.abc import Coroutine
from typing import Any, TypeAlias, TypeVar, cast

import grpc

from freshet.direct import DirectCall, advance_any
from freshet.shelter import sheltered
from freshet.v1.lookup_pb2 import LookupManyResponse

GrpcCall: TypeAlias = "grpc.Future[LookupManyResponse]"
Call: TypeAlias = "GrpcCall | DirectCall"
#: How often a thread that waits on sockets looks for calls that gRPC has finished. A lookup seldom has both kinds.
_LOOK_EVERY = 0.001
_T = TypeVar("_T")


class ThreadInbox:
    """Blocks the thread, and never suspends the coroutine. Direct calls are sent and read while it waits."""

    def __init__(self) -> None:
        self._items: queue.SimpleQueue[Call] = queue.SimpleQueue()
        self._direct: list[DirectCall] = []
        self._uses_grpc = False

    def watch(self, call: Call) -> None:
        if not isinstance(call, DirectCall):
            self._uses_grpc = True
            sheltered(lambda: call.add_done_callback(self._items.put))
        elif call.advance():
            self._items.put(call)
        else:
            self._direct.append(call)

    def put(self, call: Call) -> None:
        self._items.put(call)

    def forget(self, call: Call) -> None:
        self._direct = [other for other in self._direct if other is not call]

    def forget_calls(self) -> None:
        self._direct.clear()

    async def get(self, seconds: float) -> "Call | None":
        end = time.monotonic() + seconds
        while self._direct and self._items.empty():
            for call in advance_any(self._direct, min(seconds, _LOOK_EVERY) if self._uses_grpc else seconds):
                self._direct.remove(call)
                self._items.put(call)
            seconds = max(end - time.monotonic(), 0)
            if not seconds:
                break
        try:
            return self._items.get(timeout=seconds)
        except queue.Empty:
            return None


class LoopInbox:
    """Suspends the coroutine, on the event loop that made it."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._items: queue.SimpleQueue[Call] = queue.SimpleQueue()
        self._arrived = asyncio.Event()
        #: The direct calls that the loop watches, with the socket's number and the event.
        self._direct: dict[DirectCall, tuple[int, int]] = {}

    def watch(self, call: Call) -> None:
        if isinstance(call, DirectCall):
            self._advance(call)
        else:
            sheltered(lambda: call.add_done_callback(self._put_from_thread))

    def put(self, call: Call) -> None:
        self._items.put(call)
        self._arrived.set()

    def forget(self, call: Call) -> None:
        if isinstance(call, DirectCall) and call in self._direct:
            self._unwatch(call)

    def forget_calls(self) -> None:
        for call in list(self._direct):
            self._unwatch(call)

    def _advance(self, call: DirectCall) -> None:
        if call in self._direct:
            self._unwatch(call)  # first, since a call that ends gives its socket to other threads, or closes it
        if call.advance():
            self.put(call)
            return
        number, event = call.connection.fileno(), call.awaited_event()
        self._direct[call] = number, event
        add = self._loop.add_reader if event == select.POLLIN else self._loop.add_writer
        add(number, self._advance, call)

    def _unwatch(self, call: DirectCall) -> None:
        number, event = self._direct.pop(call)
        remove = self._loop.remove_reader if event == select.POLLIN else self._loop.remove_writer
        remove(number)

    def _put_from_thread(self, item: Call) -> None:
        self._items.put(item)  # at once, so that a busy loop does not make a host look slow
        with contextlib.suppress(RuntimeError):  # The loop has closed, so nobody waits.
            self._loop.call_soon_threadsafe(self._arrived.set)

    async def get(self, seconds: float) -> "Call | None":
        if self._items.empty():
            await self._wait(seconds)
        return None if self._items.empty() else self._items.get()

    async def _wait(self, seconds: float) -> None:
        try:
            async with asyncio.timeout(seconds):
                while self._items.empty():
                    self._arrived.clear()
                    await self._arrived.wait()
        except TimeoutError:
            for call in list(self._direct):  # A busy loop may not have seen an answer, and a call may be overdue.
                self._advance(call)


Inbox: TypeAlias = ThreadInbox | LoopInbox


def run_blocking(work: Coroutine[Any, Any, _T]) -> _T:
    """Runs a coroutine that waits only on a ThreadInbox. It never suspends, so one step finishes it."""
    try:
        work.send(None)
    except StopIteration as end:
        return cast(_T, end.value)
    raise AssertionError("a lookup has suspended without an event loop")
