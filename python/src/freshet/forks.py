"""Keeps a forked child, such as a DataLoader's worker, away from its parent's connections.

With gRPC's fork support, a child restarts gRPC's threads on a copy of the parent's state. They read the parent's
sockets, which breaks its calls, and some children abort. Without it a child has no such thread, and is harmless.
gRPC reads that setting once, when the process makes its first channel or server, and so importing this module
switches it off, even if grpc has been imported.

That is too late if the program has used gRPC already. Then all connections are closed for the moment of each fork.
Their calls end as cancelled, and are made again.
"""

import contextlib
import mmap
import os
import sys
import threading
import time
import weakref
from collections.abc import Iterator
from pathlib import Path
from typing import Any, Protocol

_SETTING = "GRPC_ENABLE_FORK_SUPPORT"
_THREADS = Path("/proc/self/task")
#: Closing takes milliseconds, unless a Ctrl-C has left the connection locked. Then it never ends.
_CLOSING_TIMEOUT = 5.0


class Connection(Protocol):
    def hang_up(self) -> None:
        """Ends all calls, and closes the socket."""

    def dial(self) -> None:
        """Undoes hang_up."""


class _Forks:
    def __init__(self, may_have_fork_support: bool) -> None:
        self.open: weakref.WeakSet[Connection] = weakref.WeakSet()
        #: Until when a fork waits for each connection that is being closed.
        self.closing: dict[Connection, float] = {}
        self.ever_connected = False
        #: Set in a child whose copy of gRPC has lost its threads. A call there would never end.
        self.grpc_is_dead = False
        #: Held while a call starts, and across a fork, for as long as gRPC may have fork support.
        self.fork_lock = threading.RLock() if may_have_fork_support else None
        self._held: threading.RLock | None = None
        self._hung_up: list[Connection] = []
        self._idle_channel: Any = None  # never connects
        self._grpc_was_running = False
        # Only a child can see whether gRPC restarts its threads. One that finds that it does not sets this shared byte.
        self._no_fork_support = mmap.mmap(-1, 1)

    def before(self) -> None:
        self._grpc_was_running = "grpc" in sys.modules and (
            _grpc_has_threads() if _THREADS.exists() else self.ever_connected
        )
        if self._no_fork_support[0]:
            self.fork_lock = None
        if fork_lock := self.fork_lock:
            fork_lock.acquire()
            self._held, self._hung_up = fork_lock, list(self.open)
            while time.monotonic() < max(self.closing.copy().values(), default=0):
                time.sleep(0.001)
            if self._grpc_was_running:  # With no channel gRPC would stop its threads, and the child would be misled.
                self._idle_channel = sys.modules["grpc"].insecure_channel("127.0.0.1:1")
            for connection in self._hung_up:
                connection.hang_up()

    def after_in_parent(self) -> None:
        if fork_lock := self._held:
            hung_up, self._held, self._hung_up = self._hung_up, None, []
            try:
                for connection in hung_up:
                    connection.dial()
                if self._idle_channel:
                    self._idle_channel.close()
                    self._idle_channel = None
            finally:
                fork_lock.release()

    def after_in_child(self) -> None:
        self.open, self._held, self._hung_up = weakref.WeakSet(), None, []
        self.closing = {}
        self.fork_lock = self.fork_lock and threading.RLock()
        # Other libraries' hooks may have started threads of Python's, which say nothing of gRPC.
        if self._grpc_was_running and not (_THREADS.exists() and len(os.listdir(_THREADS)) > threading.active_count()):
            self.grpc_is_dead = True
            self._no_fork_support[0] = _THREADS.exists()


def _grpc_has_threads() -> bool:
    for thread in _THREADS.iterdir():
        with contextlib.suppress(OSError):  # It has ended.
            if (thread / "comm").read_bytes().startswith((b"event_engine", b"grpc")):
                return True
    return False


def _switch_off_fork_support() -> bool:
    """Reports whether it is sure to be off."""
    os.environ[_SETTING] = "0"
    return "grpc" not in sys.modules


def fork_lock() -> contextlib.AbstractContextManager[object]:
    """Hold it to open a connection, and to start a call."""
    return _forks.fork_lock or contextlib.nullcontext()


def why_unusable() -> str | None:
    """Why this process cannot use gRPC, if it cannot."""
    if _forks.grpc_is_dead:
        return (
            "this process was forked while gRPC was running, and cannot use it: "
            "fork before making any client, or start processes with the method `spawn`"
        )
    # Asking for fork support also adds handlers in Python, when grpc is imported. With open streams a fork then hangs.
    if getattr(sys.modules.get("grpc._cython.cygrpc"), "is_fork_support_enabled", bool)():
        return f"grpc was imported with {_SETTING} on, under which a fork can hang: unset it, or import freshet first"
    return None


def opened(connection: Connection) -> None:
    _forks.ever_connected = True
    _forks.open.add(connection)


@contextlib.contextmanager
def closing(connection: Connection) -> Iterator[None]:
    """Close a connection inside it. A fork waits for that, but calls do not, since it may never end."""
    with fork_lock():
        _forks.open.discard(connection)
        _forks.closing[connection] = time.monotonic() + _CLOSING_TIMEOUT
    try:
        yield
    finally:
        _forks.closing.pop(connection, None)


_forks = _Forks(may_have_fork_support=not _switch_off_fork_support())
if hasattr(os, "register_at_fork"):
    os.register_at_fork(
        before=_forks.before, after_in_parent=_forks.after_in_parent, after_in_child=_forks.after_in_child
    )
