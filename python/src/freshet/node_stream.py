"""Carries the PublishToGroup calls of all a publisher's lanes to one node, on one PublishToNode stream.

Lanes have no threads. gRPC's sending thread pulls their requests, and the stream's own thread hands them their answers.
"""

import itertools
import queue
import threading
import time
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any, NamedTuple, Protocol

import grpc

from freshet.guards import DETAILS_TRAILER, as_details
from freshet.node import Node, Stream
from freshet.packed_rows import Piece, field_header
from freshet.v1.publish_pb2 import CallRefusal, PublishToGroupRequest, PublishToGroupResponse

#: Requests that are waiting share a message until it is this large. gRPC's Python code takes 0.1 ms for any message.
_MESSAGE_BYTES = 1 << 20
_CODES = {code.value[0]: code for code in grpc.StatusCode if code is not grpc.StatusCode.OK}


class _Trailer(NamedTuple):
    key: str
    value: str | bytes


class CallError(grpc.RpcError):
    """How one call has ended, in the form that a stream of its own would have given."""

    def __init__(self, code: grpc.StatusCode, details: str | None, trailers: tuple[_Trailer, ...] = ()) -> None:
        super().__init__(details)
        self._code = code
        self._details = details
        self._trailers = trailers

    @classmethod
    def of(cls, refusal: CallRefusal) -> "CallError":
        trailers = [_Trailer("freshet-sequence", str(refusal.sequence))]
        if refusal.HasField("now"):
            trailers.append(_Trailer("freshet-clock", f"{refusal.now.clock} {refusal.now.milliseconds}"))
        if refusal.HasField("violation"):
            trailers.append(_Trailer(DETAILS_TRAILER, as_details(refusal.violation)))
        return cls(_CODES.get(refusal.code, grpc.StatusCode.UNAVAILABLE), refusal.message, tuple(trailers))

    def code(self) -> grpc.StatusCode:
        return self._code

    def details(self) -> str | None:
        return self._details

    def trailing_metadata(self) -> Any:
        return self._trailers


class Caller(Protocol):
    """A lane. It ignores a call that is not its current one."""

    def next_request(self, call: "Call") -> list[Piece] | None:
        """Returns a PublishToGroupRequest in wire format, if one is waiting. It wakes the call if there are more."""

    def take_answer(self, call: "Call", answer: PublishToGroupResponse) -> None: ...

    def end_call(self, call: "Call", error: grpc.RpcError) -> None: ...


@dataclass(eq=False)
class Call:
    stream: "NodeStream"
    caller: Caller
    number: int

    def wake(self) -> None:
        """Has the stream ask the caller for a request. It takes no lock."""
        self.stream.woken.put(self)


class NodeStream:
    """Safe for concurrent use. Once it has failed, so do all its calls, and the node needs a new one."""

    def __init__(self, node: Node) -> None:
        self.node = node
        self.failure: grpc.RpcError | None = None
        #: Whether end_if_silent has ended it.
        self.stalled = False
        #: The calls that may have a request. None ends the sending.
        self.woken: queue.SimpleQueue[Call | None] = queue.SimpleQueue()
        self._lock = threading.Lock()  # guards _calls, and is never held while a caller runs
        self._calls: dict[int, Call] = {}
        self._numbers = itertools.count(1)
        self._heard = time.monotonic()
        self._responses = self._open()
        try:
            threading.Thread(target=self._receive, name="freshet-answers", daemon=True).start()
        except RuntimeError:
            self.woken.put(None)
            self._responses.cancel()
            raise

    def new_call(self, caller: Caller) -> Call:
        call = Call(self, caller, next(self._numbers))
        with self._lock:
            self._calls[call.number] = call
        return call

    def forget(self, call: Call) -> None:
        with self._lock:
            del self._calls[call.number]

    def end_if_silent(self, seconds: float) -> None:
        """A stream that is only slow is kept, since the node would lose the work that is under way."""
        if time.monotonic() - self._heard >= seconds:
            self.stalled = True
            self._fail(CallError(grpc.StatusCode.CANCELLED, "the origin node has answered no publish for a long time"))
            self._responses.cancel()

    def _open(self) -> Stream[Any]:
        return self.node.publish_to_node(self._messages(_MESSAGE_BYTES))

    def _messages(self, full_size: int) -> Iterator[bytes]:
        pieces: list[Piece] = []
        size = 0
        for call in iter(self.woken.get, None):
            if request := call.caller.next_request(call):
                length = sum(map(len, request))
                if pieces:
                    pieces.append(field_header(PublishToGroupRequest.MORE_FIELD_NUMBER, length))
                pieces += request
                size += length
            if pieces and (size >= full_size or self.woken.empty()):
                yield b"".join(pieces)
                pieces, size = [], 0

    def _receive(self) -> None:
        try:
            for response in self._responses:
                self._heard = time.monotonic()
                self._deliver(response)
        except grpc.RpcError as error:
            self._fail(error)
        else:
            self._fail(CallError(grpc.StatusCode.UNAVAILABLE, "the origin node ended the stream"))

    def _deliver(self, response: Any) -> None:
        for answer in response.answers:
            call = self._calls.get(answer.call)
            if call is None:  # Its lane has left.
                continue
            if answer.HasField("published"):
                answer.published.checksum = (answer.published.checksum - answer.call) % 2**64
                call.caller.take_answer(call, answer.published)
            else:
                call.caller.end_call(call, CallError.of(answer.refusal))

    def _fail(self, error: grpc.RpcError) -> None:
        self.woken.put(None)
        with self._lock:
            self.failure = error
            calls = list(self._calls.values())
        for call in calls:
            call.caller.end_call(call, error)


class DetourStream(NodeStream):
    """A PublishToGroup stream, for one call to a group whose leader only the node reaches."""

    def forget(self, call: Call) -> None:
        super().forget(call)
        self._responses.cancel()

    def _open(self) -> Stream[Any]:
        return self.node.publish_to_group(self._messages(0))

    def _deliver(self, response: Any) -> None:
        if call := self._calls.get(1):
            call.caller.take_answer(call, response)
