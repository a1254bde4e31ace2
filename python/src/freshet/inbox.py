"""Two ways for a lookup to wait for its calls, so that its logic is written once for threads and for asyncio.

get returns a watched call that is over, or None if there is none in time.
"""

import asyncio
import contextlib
import queue
import time
from typing import TypeAlias

import grpc

from freshet.direct import DirectCall, advance_any
from freshet.v1.lookup_pb2 import LookupManyResponse

GrpcCall: TypeAlias = "grpc.Future[LookupManyResponse]"
Call: TypeAlias = "GrpcCall | DirectCall"
#: How often a thread that waits on sockets looks for calls that gRPC has finished. A lookup seldom has both kinds.
_LOOK_EVERY = 0.001


class ThreadInbox:
    """Blocks the thread, and never suspends the coroutine. Direct calls are sent and read while it waits."""

    takes_direct_calls = True

    def __init__(self) -> None:
        self._items: queue.SimpleQueue[Call] = queue.SimpleQueue()
        self._direct: list[DirectCall] = []
        self._uses_grpc = False

    def watch(self, call: Call) -> None:
        if not isinstance(call, DirectCall):
            self._uses_grpc = True
            call.add_done_callback(self._items.put)
        elif call.advance():
            self._items.put(call)
        else:
            self._direct.append(call)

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

    takes_direct_calls = False

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._items: queue.SimpleQueue[Call] = queue.SimpleQueue()
        self._arrived = asyncio.Event()

    def watch(self, call: Call) -> None:
        assert not isinstance(call, DirectCall)
        call.add_done_callback(self._put)

    def forget_calls(self) -> None:
        """It keeps none."""

    def _put(self, item: Call) -> None:
        self._items.put(item)  # at once, so that a busy loop does not make a host look slow
        with contextlib.suppress(RuntimeError):  # The loop has closed, so nobody waits.
            self._loop.call_soon_threadsafe(self._arrived.set)

    async def get(self, seconds: float) -> "Call | None":
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                while self._items.empty():
                    await self._arrived.wait()
                    self._arrived.clear()
        return None if self._items.empty() else self._items.get()
