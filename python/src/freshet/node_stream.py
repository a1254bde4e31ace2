"""Carries the PublishToGroup calls of all a publisher's lanes to one node, on one PublishToNode stream."""

import itertools
import queue
import threading
import time
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING, Any, NamedTuple

import grpc

from freshet.guards import DETAILS_TRAILER, as_details
from freshet.v1.publish_pb2 import CallRefusal, PublishToGroupRequest, PublishToGroupResponse, PublishToNodeResponse

if TYPE_CHECKING:
    from freshet.node import Stream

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


class Call:
    """One lane's answers."""

    def __init__(self, forget: Callable[[], object]) -> None:
        self.answers: queue.SimpleQueue[PublishToGroupResponse | CallError] = queue.SimpleQueue()
        self.cancelled = False
        self._forget = forget

    def __iter__(self) -> Iterator[PublishToGroupResponse]:
        while True:
            answer = self.answers.get()
            if isinstance(answer, CallError):
                raise answer
            yield answer

    def cancel(self) -> bool:
        self.cancelled = True
        self._forget()
        self.answers.put(CallError(grpc.StatusCode.CANCELLED, "the call was cancelled"))
        return True


class NodeStream:
    """Safe for concurrent use. Once it has ended, all its calls fail, and the node needs a new one."""

    def __init__(self, begin: "Callable[[Iterator[PublishToGroupRequest]], Stream[PublishToNodeResponse]]") -> None:
        self._lock = threading.Lock()  # guards _calls and ended
        self._calls: dict[int, Call] = {}
        self.ended: tuple[grpc.StatusCode, str | None] | None = None
        self._numbers = itertools.count(1)
        self._heard = time.monotonic()
        #: Whether end_if_silent has ended it.
        self.stalled = False
        # Each lane bounds what it has unanswered, and so what it has here.
        self._unsent: queue.SimpleQueue[tuple[Call, PublishToGroupRequest] | None] = queue.SimpleQueue()
        self._responses = begin(request for call, request in iter(self._unsent.get, None) if not call.cancelled)
        threading.Thread(target=self._receive, name="freshet-answers", daemon=True).start()

    def call(self, requests: Iterator[PublishToGroupRequest]) -> Call:
        number = next(self._numbers)
        call = Call(lambda: self._forget(number))
        with self._lock:
            self._calls[number] = call
            if self.ended:
                call.answers.put(CallError(*self.ended))

        def send() -> None:
            for request in requests:
                request.call = number
                self._unsent.put((call, request))

        threading.Thread(target=send, name="freshet-requests", daemon=True).start()
        return call

    def end_if_silent(self, seconds: float) -> None:
        """A stream that is only slow is kept, since the node would lose the work that is under way."""
        if time.monotonic() - self._heard >= seconds:
            self.stalled = True
            self._end(grpc.StatusCode.CANCELLED, "the origin node has answered no publish for a long time")
            self._responses.cancel()

    def _forget(self, number: int) -> None:
        with self._lock:
            self._calls.pop(number, None)

    def _receive(self) -> None:
        try:
            for response in self._responses:
                self._deliver(response)
        except grpc.RpcError as error:
            self._end(error.code(), error.details())
        else:
            self._end(grpc.StatusCode.UNAVAILABLE, "the origin node ended the stream")

    def _deliver(self, response: PublishToNodeResponse) -> None:
        with self._lock:
            for answer in response.answers:
                call = self._calls.get(answer.call)
                if call is None:  # Its lane has left.
                    continue
                if answer.HasField("published"):
                    answer.published.checksum = (answer.published.checksum - answer.call) % 2**64
                    call.answers.put(answer.published)
                else:
                    call.answers.put(CallError.of(answer.refusal))

    def _end(self, code: grpc.StatusCode, details: str | None) -> None:
        self._unsent.put(None)
        with self._lock:
            self.ended = code, details
            for call in self._calls.values():
                call.answers.put(CallError(code, details))
