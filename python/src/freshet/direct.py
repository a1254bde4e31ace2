"""Carries lookups without gRPC, on the calling thread. internal/network/direct defines the frames.

No call waits for a connection. A pool grows in the background, and only after its host has answered by gRPC.
So gRPC alone deals with bursts, and with a host that is down, distrusted or in another site.
"""

import collections
import contextlib
import math
import resource
import secrets
import select
import socket
import ssl
import struct
import threading
import time
import weakref

import numpy as np
from google.protobuf.message import DecodeError
from google.rpc.status_pb2 import Status  # type: ignore[import-untyped]
from numpy.typing import NDArray

from freshet.credentials import Credentials
from freshet.node import ClusterPin
from freshet.v1.lookup_pb2 import LookupManyRequest, LookupManyResponse

_PREFACE = b"\xf6L1"
#: Names this process's monotonic clock to every host, and has the wall clock's lead at which that name ends.
#: Copies that are restored from one snapshot have different uptimes, which under one name would look like a freeze.
#: A restore shows as a step of the wall clock. A forked child has the same clock, and so keeps the name.
_caller_name = (0, -(2**63))
_LEAST_RESTORE_US = 1_000_000
_HEADER = struct.Struct("<II")
_REFUSED = 2**32 - 1
_MAX_ANSWER_BYTES = 96 << 20
#: For one reader and one host.
_MOST_CONNECTIONS = 16
#: The direct connections of all a process's readers may have this share of its descriptors. gRPC has one for each host.
_SHARE_OF_DESCRIPTORS = 0.25
#: What takes that share: those connections, and the pools that are dialling one.
_descriptors: "weakref.WeakSet[socket.socket | Pool]" = weakref.WeakSet()
#: Bounds a dial or a call. After a cut, TCP would not try again for up to two minutes.
TIMEOUT = 5.0
#: Follows a dial that failed.
_DIAL_REST = 5.0
#: One TLS record, which is all of a small answer.
_FIRST_READ_BYTES = 16 << 10
_NO_BYTES = memoryview(b"")
#: Buffers of earlier answers. A new one costs a page fault for every 4 KiB, which takes longer than decrypting them.
_spare: collections.deque[NDArray[np.uint8]] = collections.deque(maxlen=8)
_MOST_SPARE_BYTES = 8 << 20


def set_caller_clocks(request: LookupManyRequest) -> None:
    """They show a host that it has been frozen."""
    global _caller_name
    request.caller_time_us = wall = time.time_ns() // 1000
    request.caller_uptime_us = uptime = time.monotonic_ns() // 1000
    if wall - uptime >= _caller_name[1]:
        _caller_name = (secrets.randbits(64) | 1, wall - uptime + _LEAST_RESTORE_US)
    request.caller_id = _caller_name[0]


def timeout_us(seconds: float) -> int:
    """What a request says of the time that its lookup has left. No direct call is awaited for longer than TIMEOUT."""
    return max(int(1e6 * min(seconds, TIMEOUT)), 1)


class DirectCall:
    """One call on a socket that never blocks. Once it is over it has an answer or a refusal, or else it broke."""

    def __init__(self, pool: "Pool", connection: socket.socket, frame: bytes) -> None:
        self.connection = connection
        self.deadline = time.monotonic() + TIMEOUT
        self.answer: LookupManyResponse | None = None
        #: The answer's values, which are not copied into it.
        self.values = _NO_BYTES
        self.refusal: Status | None = None
        self._pool: Pool | None = pool  # None once the call is over, when the connection may be another's
        self._unsent = memoryview(frame)
        self._start = bytearray()  # what has come, until that includes the header
        self._body: memoryview | None = None
        self._received = 0  # of the body
        self._buffer: NDArray[np.uint8] | None = None  # has the body, unless that came with the header

    def awaited_event(self) -> int:
        return select.POLLOUT if self._unsent else select.POLLIN

    def advance(self) -> bool:
        """Sends what the socket will take, or else reads what it has. Returns whether the call is over."""
        try:
            if not self._unsent:
                self._receive()
                return True
            while self._unsent:
                self._unsent = self._unsent[self.connection.send(self._unsent) :]
            return False
        except (BlockingIOError, ssl.SSLWantReadError, ssl.SSLWantWriteError):
            if time.monotonic() < self.deadline:
                return False
        except (OSError, DecodeError):
            pass
        self.cancel()
        return True

    def cancel(self) -> None:
        """Closes the connection, or its answer could be taken for that of the next call."""
        self._release(usable=False)

    def recycle(self) -> None:
        """Offers the memory of the values, which nothing may use any more, for a later answer."""
        buffer, self._buffer = self._buffer, None
        self.values = _NO_BYTES
        if buffer is not None and len(buffer) <= _MOST_SPARE_BYTES:
            _spare.append(buffer)

    def _release(self, *, usable: bool) -> None:
        pool, self._pool = self._pool, None
        if pool:
            pool.give_back(self.connection, usable=usable)

    def _receive(self) -> None:
        while len(self._start) < _HEADER.size:
            more = self.connection.recv(_FIRST_READ_BYTES)
            if not more:
                raise ConnectionResetError
            self._start += more
        value_bytes, message_bytes = _HEADER.unpack_from(self._start)
        if self._body is None:
            self._body = self._make_body(message_bytes if value_bytes == _REFUSED else value_bytes + message_bytes)
        while self._received < len(self._body):
            count = self.connection.recv_into(self._body[self._received :])
            if not count:
                raise ConnectionResetError
            self._received += count
        if value_bytes == _REFUSED:
            self.refusal = Status.FromString(bytes(self._body))
        else:
            self.answer = LookupManyResponse.FromString(bytes(self._body[value_bytes:]))
            self.values = self._body[:value_bytes]
        self._release(usable=True)

    def _make_body(self, size: int) -> memoryview:
        begun = memoryview(self._start)[_HEADER.size :]
        self._received = len(begun)
        if not len(begun) <= size <= _MAX_ANSWER_BYTES:
            raise OSError("an answer is too large")
        if len(begun) == size:
            return begun
        self._buffer = _take_buffer(size)
        body = self._buffer.data[:size]
        body[: len(begun)] = begun
        return body


def _take_buffer(size: int) -> NDArray[np.uint8]:
    """A new one has room to spare, since the next answer may be a little larger."""
    with contextlib.suppress(IndexError):
        buffer = _spare.pop()
        if len(buffer) >= size:
            return buffer
    return np.empty(size + size // 8, np.uint8)


class Pool:
    """A reader's connections to one host. Safe for concurrent use.

    It takes no lock, since an interrupt could leave one held. So two threads may dial at once, which does no harm.
    """

    def __init__(self, address: str, credentials: Credentials, pin: ClusterPin) -> None:
        self._address, self._credentials, self._pin = address, credentials, pin
        self._idle: list[socket.socket] = []
        self._open: set[socket.socket] = set()
        self._next_dial = 0.0
        self._closed = False

    def close(self) -> None:
        """A connection that is in use is closed when its call ends."""
        self._closed = True
        with contextlib.suppress(IndexError):
            while True:
                self.give_back(self._idle.pop(), usable=False)

    def start(self, request: LookupManyRequest) -> DirectCall | None:
        """Returns None if no connection is idle."""
        try:
            connection = self._idle.pop()
        except IndexError:
            return None
        return DirectCall(self, connection, self._frame(request))

    def give_back(self, connection: socket.socket, *, usable: bool) -> None:
        if not usable:
            self._open.discard(connection)
            _descriptors.discard(connection)
            connection.close()
            return
        self._idle.append(connection)
        if self._closed:
            self.close()

    def grow(self, table: str) -> None:
        """Adds a connection in the background, if there is room. The host has just answered for the table."""
        if time.monotonic() >= self._next_dial and _has_room(len(self._open)):
            self._next_dial = time.monotonic() + _DIAL_REST
            _descriptors.add(self)
            try:
                threading.Thread(target=self._dial, args=[table], name="freshet-dial", daemon=True).start()
            except RuntimeError:  # No thread can start while Python exits.
                _descriptors.discard(self)

    def _frame(self, request: LookupManyRequest) -> bytes:
        cluster, message = self._pin.id.encode(), request.SerializeToString()
        return _HEADER.pack(len(cluster), len(message)) + cluster + message

    def _dial(self, table: str) -> None:
        """Ends with a lookup of no rows: if the caller's clock is fast, a connection's first call waits for a proof."""
        try:
            connection = self._connect()
            _descriptors.add(connection)
        except (OSError, ValueError):
            return
        finally:
            _descriptors.discard(self)
        self._open.add(connection)
        empty = LookupManyRequest(tables=[table], counts=[0])
        set_caller_clocks(empty)
        call = DirectCall(self, connection, _PREFACE + self._frame(empty))
        while not advance_any([call], TIMEOUT):
            pass
        if call.answer is not None:
            self._next_dial = 0

    def _connect(self) -> socket.socket:
        machine, _, port = self._address.rpartition(":")
        connection = socket.create_connection((machine.strip("[]"), int(port)), TIMEOUT)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        _keep_alive(connection)
        if context := self._credentials.context:
            connection = context.wrap_socket(connection, server_hostname=self._pin.server_name("host"))
        connection.setblocking(False)
        return connection


def _has_room(connections: int) -> bool:
    """Whether a pool with so many may have another. The more it has, the more of the share it must leave to others."""
    limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    share = math.inf if limit == resource.RLIM_INFINITY else limit * _SHARE_OF_DESCRIPTORS
    return connections < _MOST_CONNECTIONS and len(_descriptors) < share * (1 - connections / (2 * _MOST_CONNECTIONS))


def _keep_alive(connection: socket.socket) -> None:
    """A firewall then remembers an idle connection. One that it has forgotten anyway breaks before a call needs it."""
    idle = getattr(socket, "TCP_KEEPIDLE", None) or getattr(socket, "TCP_KEEPALIVE")  # noqa: B009 (macOS has this one)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    for option, value in ((idle, 15), (socket.TCP_KEEPINTVL, 5), (socket.TCP_KEEPCNT, 3)):
        connection.setsockopt(socket.IPPROTO_TCP, option, value)


def advance_any(calls: list[DirectCall], seconds: float) -> list[DirectCall]:
    """Waits until some calls can go on, or for so many seconds. Returns those that are then over."""
    poll = select.poll()
    for call in calls:
        poll.register(call.connection, call.awaited_event())
    ready, now = dict(poll.poll(1000 * min(seconds, TIMEOUT))), time.monotonic()
    return [call for call in calls if (call.connection.fileno() in ready or now >= call.deadline) and call.advance()]
