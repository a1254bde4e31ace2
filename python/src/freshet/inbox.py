"""Two ways for a lookup to wait for its calls, so that its logic is written once for threads and for asyncio.

Any thread may put. get returns None if nothing comes in time.
"""

import asyncio
import contextlib
import queue
from typing import Generic, TypeVar

_T = TypeVar("_T")


class ThreadInbox(Generic[_T]):
    """Blocks the thread, and never suspends the coroutine."""

    def __init__(self) -> None:
        self._items: queue.SimpleQueue[_T] = queue.SimpleQueue()
        self.put = self._items.put

    async def get(self, seconds: float) -> _T | None:
        try:
            return self._items.get(timeout=seconds)
        except queue.Empty:
            return None


class LoopInbox(Generic[_T]):
    """Suspends the coroutine, on the event loop that made it."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._items: queue.SimpleQueue[_T] = queue.SimpleQueue()
        self._arrived = asyncio.Event()

    def put(self, item: _T) -> None:
        self._items.put(item)  # at once, so that a busy loop does not make a host look slow
        with contextlib.suppress(RuntimeError):  # The loop has closed, so nobody waits.
            self._loop.call_soon_threadsafe(self._arrived.set)

    async def get(self, seconds: float) -> _T | None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(seconds):
                while self._items.empty():
                    await self._arrived.wait()
                    self._arrived.clear()
        return None if self._items.empty() else self._items.get()
