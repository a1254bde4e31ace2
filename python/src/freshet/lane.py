"""Carries one writer's requests to one group, in order and many at a time.

A request that has been sent may lie in a buffer, or in a paused node, for any length of time. So each one expires, on
the leader's own clock, and a part's error is held back until every copy of it has been answered or has expired. By then
it is in the leader's log or never will be. No copy outlives the part's deadline, so a timeout costs no further wait.
"""

import contextlib
import math
import queue
import threading
import time
from collections.abc import Callable
from typing import Protocol

import grpc
import numpy as np
from numpy.typing import NDArray

from freshet import window
from freshet.answers import acknowledgement_intact
from freshet.backoff import Backoff
from freshet.batch import set_sequence, stamp_intact
from freshet.errors import FencedError, FreshetError, RolledBackError, explain, transient
from freshet.guards import guard_error
from freshet.interrupts import Condition
from freshet.node_stream import Call
from freshet.packed_rows import PackedRows, Piece
from freshet.v1.publish_pb2 import ClockReading, PublishToGroupRequest, PublishToGroupResponse, Stamp

#: How long a stream may owe an answer before its parts go again on a new one. An answer can be lost on a connection
#: that lives on. The wait doubles each time that it runs out, so a large part on a slow path gets through in the end.
_STALL_TIMEOUT = 10.0
#: How often a blocked push looks for room that other lanes have freed. They cannot wake it: that takes its lock, under
#: their own.
_OVERFLOW_LOOK = 0.05
#: The least that a leader's clock advances in a second of this machine's.
_SLOWEST_CLOCK = 0.99


class Answer:
    """A part's outcome, which is set once. Unlike a Future, it has no lock that an interrupted waiter could keep."""

    def __init__(self) -> None:
        self._outcome: PublishToGroupResponse | Exception | None = None
        self._waiters: list[queue.SimpleQueue[None]] = []
        self._held_until = -math.inf
        #: The lane that its part was pushed to.
        self.lane: Lane | None = None
        #: Whether an earlier batch must know if its part has landed. See order.py.
        self.is_watched = False
        #: If such a part has failed in doubt: the answer to the inquiry that finds out, or to the repeat after it.
        self.inquiry: Answer | None = None

    def overdue(self) -> TimeoutError:
        text = "the origin has not acknowledged in time: `freshet status` may say why"
        if self.lane and self.lane.unavailable:
            text += f"; the last try failed with: {self.lane.unavailable}"
        return TimeoutError(text)

    def set_result(self, response: PublishToGroupResponse) -> None:
        self._set(response)

    def set_exception(self, error: Exception, held_until: float = -math.inf) -> None:
        """result raises the error no sooner than held_until."""
        self._held_until = held_until
        self._set(error)

    def _set(self, outcome: PublishToGroupResponse | Exception) -> None:
        self._outcome = outcome
        for waiter in self._waiters:
            waiter.put(None)

    def result(self, timeout: float | None = None) -> PublishToGroupResponse:
        outcome = self.wait(timeout) or self.overdue()
        if isinstance(outcome, Exception):
            raise outcome
        return outcome

    def exception(self, timeout: float | None = None) -> Exception | None:
        outcome = self._await_outcome(timeout)
        if outcome is None:
            raise self.overdue()
        return outcome if isinstance(outcome, Exception) else None

    def is_acknowledged(self) -> bool:
        return isinstance(self._outcome, PublishToGroupResponse)

    def has_failed(self) -> bool:
        return isinstance(self._outcome, Exception)

    def has_outcome(self, timeout: float | None) -> bool:
        return self._await_outcome(timeout) is not None

    def wait(self, timeout: float | None) -> PublishToGroupResponse | Exception | None:
        """Takes as long as result, but raises nothing of its own. So whatever it raises is an interrupt."""
        outcome = self._await_outcome(timeout)
        if isinstance(outcome, Exception):
            time.sleep(max(self._held_until - time.monotonic(), 0))
        return outcome

    def _await_outcome(self, timeout: float | None) -> PublishToGroupResponse | Exception | None:
        if self._outcome is None:
            waiter: queue.SimpleQueue[None] = queue.SimpleQueue()
            self._waiters.append(waiter)
            if self._outcome is None:  # Whoever sets it from now on finds the waiter.
                with contextlib.suppress(queue.Empty):
                    waiter.get(timeout=timeout)
        return self._outcome


class Part:
    """One request, which is retried until it has an answer or its deadline passes."""

    def __init__(
        self,
        stamp: Stamp | None,
        rows: PackedRows | None,
        deadline: float,
        withdrawn: threading.Event | None = None,
        turn: window.Turn | None = None,
    ) -> None:
        """Without rows it opens the writer, and without a stamp either it only takes a version."""
        self.stamp: Stamp | None = None
        if stamp is not None:  # Its own copy takes its sequence.
            self.stamp = Stamp()
            self.stamp.CopyFrom(stamp)
        self.rows = rows
        self.size = rows.size if rows else 0
        self.deadline = deadline
        self.withdrawn = withdrawn
        self.turn = turn or window.Turn(deadline)
        self.sequence = 0
        #: What all the lane's parts before it took in memory.
        self.offset = 0
        #: How many parts were in flight once its newest copy had been sent.
        self.in_flight = 0
        #: How long the lane's last answer or expiry had taken by then.
        self.trip_before = 0.0
        #: The lane's last flight then.
        self.after = window.Flight()
        #: Whether it has ever been on a stream. Some node may then still have it, even if that stream has ended.
        self.was_sent = False
        #: By when every copy that was sent has expired.
        self.expired_at = -math.inf
        #: The same without the newest copy, and when that was sent.
        self.earlier_expired_at = self.sent_at = -math.inf
        self.answer = Answer()
        #: If it has left rows out: for each that it had at first, a later batch's version, or 0 if it is sent.
        self.replaced: NDArray[np.uint64] | None = None

    def leave_out(self, replaced: NDArray[np.uint64], rest: PackedRows) -> None:
        self.replaced, self.rows, self.size = replaced, rest, rest.size

    def intact(self) -> bool:
        """Whether it still passes its checksums."""
        return (self.rows is None or self.rows.intact()) and (self.stamp is None or stamp_intact(self.stamp))

    def unwanted(self) -> Exception | None:
        """Why it is not to be sent any more, if it is not."""
        if self.withdrawn and self.withdrawn.is_set():
            return FreshetError("the rows were withdrawn")
        return self.answer.overdue() if time.monotonic() >= self.deadline else None


class _Cancellation(Part):
    """Takes a part's sequence with no rows, so that a copy of that part which turns up later is refused.

    Any answer will do. If the part came first, this is refused instead, and the part cannot land a second time.
    """

    def __init__(self, part: Part) -> None:
        assert part.rows
        super().__init__(part.stamp, PackedRows.of(part.rows.table), math.inf, part.withdrawn)
        self.sequence, self.was_sent, self.expired_at = part.sequence, True, part.expired_at
        self.offset = part.offset

    def unwanted(self) -> None:
        return None


class NeverLandedError(FreshetError):
    """The outcome of an inquiry whose part has not landed, and never will."""


class _Inquiry(_Cancellation):
    """Finds out whether a part has landed. It keeps the part's place in the window, so the origin cannot forget that.

    The part cannot simply go again, since its caller has been told that it failed. But if the origin says that the
    sequence was used for other rows, the part has landed. A repeat then changes nothing, and gets the rows' versions.
    """

    def __init__(self, part: Part) -> None:
        assert part.rows
        super().__init__(part)
        self.repeat = Part(part.stamp, part.rows.detached(), math.inf)
        self.repeat.sequence, self.repeat.offset, self.repeat.was_sent = part.sequence, part.offset, True
        part.answer.inquiry = self.repeat.answer

    def found_nothing(self) -> None:
        self.repeat.answer.set_exception(NeverLandedError())


def _successor(part: Part) -> list[Part]:
    """What takes the place of a part that fails, if anything does."""
    return [_Inquiry(part)] if part.answer.is_watched and part.expired_at > -math.inf else []


class Passage(Protocol):
    """Decides, under a lane's lock, when a part may enter and with which rows. See order.py."""

    def is_clear(self) -> bool: ...

    def enter(self, part: Part) -> Exception | None: ...


def versions_in(answer: PublishToGroupResponse, count: int) -> NDArray[np.uint64]:
    """The version of each of a part's rows, with 0 for one that a full origin has refused."""
    versions = np.full(count, answer.version, np.uint64)
    if answer.unchanged:
        versions[list(answer.unchanged)] = np.array(answer.unchanged_versions, np.uint64)
    return versions


def seconds_until(deadline: float) -> float | None:
    return None if deadline == math.inf else max(deadline - time.monotonic(), 0)


def _is_overtaken(error: grpc.RpcError) -> bool:
    return (error.details() or "").startswith("overtaken:")


class Lane:
    """It is a node_stream.Caller, and is safe for concurrent use. A Router gives it one call after another."""

    def __init__(self, group: int, wake_router: Callable[[], None], overflow: Callable[[], int] | None = None) -> None:
        """overflow adds up that of all the publisher's lanes."""
        self._overflow_of_all = overflow or self.overflow
        self.group = group
        self._wake_router = wake_router
        self._changed = Condition()  # guards what follows
        self._parts: list[Part] = []  # unacknowledged, by rising sequence
        self._given_up: list[Part] = []  # by close
        #: The call that carries them, if there is one.
        self.call: Call | None = None
        self._sent = 0  # how many of them it has taken
        self._backoff = Backoff()
        self._retry_at = -math.inf  # when the next call may begin
        self._sequence = 0  # the last one given out
        self._offset = 0  # that of the next part
        self._pace = window.Pace()
        self._paced_by: object = None  # the node
        self._last_trip = 0.0  # how long its last answer or expiry took
        self._last_flight = window.Flight()  # of the part before those in flight, or empty if there was a gap
        self._stall_timeout = _STALL_TIMEOUT
        self._owed_since = math.inf  # when the call began to owe its next answer
        self._reading, self._read_at = ClockReading(), time.monotonic()  # the leader's clock, and when that came
        self._round_trip = 0.0  # how long the last answer took, with its wait behind the parts before it
        self._failed_expired_at = -math.inf  # the latest expired_at of the parts that have left with an error
        self._fenced = False  # the group has refused this epoch, so no copy of any part can land
        self._sending = True  # until stop_sending
        self._closed = False
        #: Why the origin was last unavailable or had no room, unless it has acknowledged a part since.
        self.unavailable: str | None = None

    def push(self, part: Part, *, may_overflow: bool = False, passage: Passage | None = None) -> None:
        """Queues a part once there is room, or else fails it. It may wait behind a full window only if it says so."""
        part.answer.lane = self
        with self._changed:
            while not self._closed and not self._may_enter(part, may_overflow, passage) and not part.unwanted():
                expiries = [other.deadline for other in self._parts if other.deadline > time.monotonic()]
                next_look = time.monotonic() + _OVERFLOW_LOOK if may_overflow else math.inf
                self._changed.wait(seconds_until(min([part.deadline, next_look, *expiries])))
            if self._closed:
                part.answer.set_exception(FreshetError("the publisher is closed"))
            elif reason := part.unwanted() or (passage.enter(part) if passage else None):
                part.answer.set_exception(reason)  # Under the lock, so no part that was withdrawn follows a later one.
            else:
                if part.rows:
                    assert part.stamp is not None
                    self._sequence += 1
                    part.sequence = self._sequence
                    set_sequence(part.stamp, part.sequence)
                if part.rows and not self._fits_in_window():
                    part.rows = part.rows.detached()
                part.offset = self._offset
                self._offset += part.size + window.PART_OVERHEAD
                self._parts.append(part)
                self._offer_parts()

    def _offer_parts(self) -> None:
        """A call owes an answer from now on, even if its stream is too stuck to take the request."""
        if self._sent == len(self._parts):
            return
        if self.call:
            self._owed_since = min(self._owed_since, time.monotonic())
            if self._may_send():
                self.call.wake()
        else:
            self._wake_router()

    def drop_withdrawn(self) -> None:
        with self._changed:
            self._drop_expired()
            self._changed.notify_all()

    def settle(self, withdrawn: threading.Event, deadline: float) -> bool:
        """Waits until no part that an event has withdrawn can land any more, and reports whether that is so.

        If not, it returns only once they have expired, even after the deadline. They then land over no later publish.
        """

        def in_doubt() -> list[Part]:
            return [part for part in (*self._parts, *self._given_up) if part.withdrawn is withdrawn and part.was_sent]

        with self._changed:
            self._changed.wait_for(lambda: self._closed or not in_doubt(), seconds_until(deadline))
            expired_at = max((part.expired_at for part in in_doubt()), default=-math.inf)
            return self._changed.wait_for(lambda: not in_doubt(), seconds_until(expired_at))

    def stop_sending(self) -> None:
        """The parts that are on the current stream may still get their answers."""
        with self._changed:
            self._sending = False

    def settle_all(self) -> None:
        """Follows stop_sending. Waits until every request that was sent has been answered or has expired."""
        with self._changed:
            while not self._closed and not self._fenced:
                expired_at = max([self._failed_expired_at, *(part.expired_at for part in self._parts)])
                if time.monotonic() >= expired_at:
                    return
                self._changed.wait(seconds_until(expired_at))

    def close(self) -> None:
        """Gives up on all parts."""
        with self._changed:
            self._closed = True
            self._changed.notify_all()
            self.call, self._sent = None, 0
            while self._parts:
                self._given_up.append(self._parts.pop())
                self._given_up[-1].answer.set_exception(FreshetError("the publisher is closed"))

    def overflow(self) -> int:
        """What it holds, if that is more than a window. It takes no lock, since other lanes ask under theirs."""
        for first in self._parts[:1]:
            held = self._offset - first.offset
            if held > window.BYTES or self._sequence - first.sequence >= window.SEQUENCES:
                return held
        return 0

    def _may_enter(self, part: Part, may_overflow: bool, passage: Passage | None) -> bool:
        if passage and not passage.is_clear():
            self._drop_expired()  # It may be waiting for the outcome of one of those.
            if not passage.is_clear():
                return False
        return self._make_room(part, may_overflow)

    def _make_room(self, part: Part, may_overflow: bool) -> bool:
        if self._fits_in_window() or (may_overflow and self._overflow_of_all() + part.size < window.OVERFLOW_BYTES):
            return True
        self._drop_expired()
        return self._fits_in_window()

    def _fits_in_window(self) -> bool:
        return not self._parts or self._is_within_limits(self._offset, self._sequence + 1)

    def _is_within_limits(self, offset: int, sequence: int) -> bool:
        first = self._parts[0]
        return offset - first.offset < window.BYTES and sequence - first.sequence < window.SEQUENCES

    def _may_send(self) -> bool:
        if self._sent >= min(len(self._parts), self._pace.window):
            return False
        part = self._parts[self._sent]
        return self._is_within_limits(part.offset, part.sequence)

    def _drop_expired(self) -> None:
        """Those on the stream stay, because their answers are still to come."""
        for at in reversed(range(self._sent, len(self._parts))):
            if reason := self._parts[at].unwanted():
                self._drop(at, reason)

    def _drop(self, at: int, reason: Exception) -> None:
        part = self._parts[at]
        self._parts[at : at + 1] = _successor(part) or (
            [_Cancellation(part)] if part.was_sent and part.withdrawn else []
        )
        if part.withdrawn:  # settle waits for its cancellation
            part.answer.set_exception(reason)
        else:
            self._fail(part, reason)
        if not self._parts:
            self._owed_since = math.inf

    def _find_wanted(self) -> bool:
        """Drops parts until the next is one to send, and reports whether there is one within the window."""
        while self._may_send():
            part = self._parts[self._sent]
            reason = part.unwanted() or (part.answer.overdue() if self._is_hopeless(part) else None)
            if not reason:
                return True
            self._drop(self._sent, reason)
            self._changed.notify_all()
        return False

    def _is_hopeless(self, part: Part) -> bool:
        has_successor = self._parts[-1].deadline > part.deadline
        left = part.deadline - time.monotonic()
        return not part.was_sent and part.turn.is_passed_over(left, self._pace, has_successor=has_successor)

    def _fail(self, part: Part, error: Exception) -> None:
        self._failed_expired_at = max(self._failed_expired_at, part.expired_at)
        part.answer.set_exception(error, part.expired_at)

    def next_try(self) -> float:
        """When it wants a new call. That is never while it has one, or has nothing to send."""
        with self._changed:
            return self._retry_at if self._parts and not self.call else math.inf

    def begin_call(self, call: Call) -> None:
        """The call gets all unacknowledged parts, and then new ones, until something fails."""
        with self._changed:
            self.call = call
            if call.stream.node is not self._paced_by:
                self._paced_by, self._pace, self._last_trip = call.stream.node, window.Pace(), 0.0
            self._offer_parts()

    def check_progress(self, call: Call) -> None:
        """Ends a call that has owed an answer for too long, and its stream too if no other call has had one."""
        with self._changed:
            self._offer_parts()  # A Ctrl-C may have cut a push short.
            stalled = self._stalled()
        if stalled:
            self.end_call(call)
            call.stream.end_if_silent(_STALL_TIMEOUT)

    def end_call(self, call: Call | None, error: grpc.RpcError | None = None) -> None:
        """The parts that are left go on a new call, after a pause. call is None if none could be begun."""
        with self._changed:
            if call is not self.call:
                return
            oldest = self._parts[:1]
            if error:
                self._take_error(error)
            now = time.monotonic()
            if self._stalled():
                self._stall_timeout *= 2
            elif call and call.stream.stalled:  # Another lane found that, on a path that is slow for all.
                self._stall_timeout = max(self._stall_timeout, 2 * (now - self._owed_since))
            overloaded = error is not None and error.code() == grpc.StatusCode.RESOURCE_EXHAUSTED
            if overloaded:  # The next acknowledgement widens it again.
                self._pace = window.Pace(window.REFUSED_WINDOW, self._pace.round_trip)
            # A leader has waited for its log before it says this, and expects the part again at once.
            overtaken = error is not None and _is_overtaken(error)
            has_progressed = self._parts[:1] != oldest  # A part has its refusal.
            self._retry_at = (
                now if overtaken or has_progressed else now + self._backoff.pause(now, overloaded=overloaded)
            )
            self.call = None
            self._sent = 0
            self._owed_since = math.inf
            self._drop_expired()
            self._changed.notify_all()
        if call:
            call.stream.forget(call)
        self._wake_router()

    def _take_error(self, error: grpc.RpcError) -> None:
        self._note_expiry(error)
        if error.code() in (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.RESOURCE_EXHAUSTED):
            self.unavailable = error.details()
        if not transient(error):
            self._refuse(error)

    def _stalled(self) -> bool:
        return time.monotonic() - self._owed_since > self._stall_timeout

    def next_request(self, call: Call) -> list[Piece] | None:
        with self._changed:
            if call is not self.call or not self._sending:
                return None
            if not self._find_wanted():
                return None
            part = self._parts[self._sent]
            request = PublishToGroupRequest(group=self.group, stamp=part.stamp, pass_on=True, call=call.number)
            request.takes_refusals = True
            if self._sent:  # If a change of leader lost the part before, this one must not land and shut it out.
                request.after = self._parts[self._sent - 1].sequence
            part.was_sent = True
            self._set_expiry(part, request)
            if not self._sent:
                self._last_flight = window.Flight(part.sent_at, part.sent_at)
            self._sent += 1
            part.in_flight, part.trip_before, part.after = self._sent, self._last_trip, self._last_flight
            self._offer_parts()
        return [request.SerializeToString(), *(part.rows.pieces if part.rows else ())]

    def _set_expiry(self, part: Part, request: PublishToGroupRequest) -> None:
        """The leader's clock was at least at the reading when that came, so it is past the expiry by expired_at."""
        part.earlier_expired_at = part.expired_at
        part.sent_at = time.monotonic()
        if part.rows and not isinstance(part, _Cancellation):
            life = max(self._stall_timeout, 2 * self._round_trip)
            part.expired_at = max(part.expired_at, min(part.sent_at + life, part.deadline))
            request.expires.CopyFrom(self._reading)
            request.expires.milliseconds += int(1000 * _SLOWEST_CLOCK * (part.expired_at - self._read_at))
            request.lifetime_ms = max(int(1000 * _SLOWEST_CLOCK * (part.expired_at - part.sent_at)), 1)

    def _note_expiry(self, error: grpc.RpcError) -> None:
        """Takes the time from a leader that found a part expired, or meant for another leader."""
        for entry in error.trailing_metadata() or ():
            if entry.key == "freshet-clock":
                clock, milliseconds = map(int, entry.value.split())
                with self._changed:
                    if clock == self._reading.clock:  # The part was too slow.
                        self._stall_timeout = max(self._stall_timeout, 2 * (time.monotonic() - self._owed_since))
                        # Second copies get past another writer's rows only if they arrive together.
                        if self._sent and not _is_overtaken(error):
                            oldest = self._parts[0]
                            self._last_trip = time.monotonic() - oldest.sent_at
                            self._pace = window.Pace(window.LEAST_WINDOW, self._last_trip).after(oldest.trip_before)
                    self._reading = ClockReading(clock=clock, milliseconds=milliseconds)
                    self._read_at = time.monotonic()

    def take_answer(self, call: Call, answer: PublishToGroupResponse) -> None:
        with self._changed:
            taken = call is self.call and acknowledgement_intact(answer) and self._acknowledge(answer)
        if not taken:
            self.end_call(call)

    def _acknowledge(self, answer: PublishToGroupResponse) -> bool:
        """Gives an answer to the oldest part. Reports False if it is not that part's, because another was lost."""
        with self._changed:
            if not self._sent or answer.sequence != self._parts[0].sequence:
                return False
            part = self._parts.pop(0)
            part.answer.set_result(answer)
            if isinstance(part, _Inquiry):
                part.found_nothing()
            self.unavailable = None
            self._sent -= 1
            now = time.monotonic()
            self._round_trip = self._last_trip = now - part.sent_at
            self._last_flight = window.Flight(part.sent_at, now)
            span = self._last_flight.span_since(part.after)
            shown = window.Pace.shown_by(part.in_flight, self._round_trip, part.turn.timeout, span)
            self._pace = shown.after(part.trip_before)
            self._reading, self._read_at = answer.now, now
            self._stall_timeout = max(_STALL_TIMEOUT, 2 * (now - self._owed_since))
            self._owed_since = now if self._parts else math.inf
            self._offer_parts()
            self._changed.notify_all()
            return True

    def _refuse(self, error: grpc.RpcError) -> None:
        """Fails the oldest part, unless the refusal names another. A stream can be refused before any is on it."""
        named = [int(entry.value) for entry in error.trailing_metadata() or () if entry.key == "freshet-sequence"]
        with self._changed:
            if self._parts and all(sequence in (0, self._parts[0].sequence) for sequence in named):  # 0: unreadable
                part = self._parts[0]
                if self._sent:
                    part.expired_at = part.earlier_expired_at
                if error.code() == grpc.StatusCode.DATA_LOSS and part.intact():
                    return  # It was damaged on its way, and goes again.
                refusal = _refusal(error)
                if isinstance(refusal, FencedError):
                    part.expired_at = -math.inf  # Any other copy is fenced too.
                    self._fenced = True
                self._parts[:1] = _after_refusal(part, error.code(), refusal)
                self._fail(part, refusal)
                self._sent = max(self._sent - 1, 0)
                self._changed.notify_all()


def _after_refusal(part: Part, code: grpc.StatusCode, refusal: FreshetError) -> list[Part]:
    """What takes the place of a part that has been refused, if anything does."""
    if not isinstance(part, _Inquiry):
        return _successor(part)
    if code == grpc.StatusCode.ALREADY_EXISTS:
        return [part.repeat]
    if code == grpc.StatusCode.OUT_OF_RANGE:
        part.found_nothing()
    else:
        part.repeat.answer.set_exception(refusal)
    return []


def _refusal(error: grpc.RpcError) -> FreshetError:
    if error.code() == grpc.StatusCode.FAILED_PRECONDITION:
        if (error.details() or "").startswith("a rollback has stopped this writer"):
            return RolledBackError(error.details())
        return FencedError(f"another publisher has taken over this writer: stop this trainer ({error.details()})")
    return guard_error(error) or FreshetError(f"the origin refused: {explain(error)}")
