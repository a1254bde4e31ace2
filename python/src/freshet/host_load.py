"""A reader's account of one host's load. It is the same as client/host_load.go, which gives the reasons.

A call fails by overload if the host refuses it as overloaded, or if its lookup's time runs out. That halves the limit
on calls in flight, and adds to a debt that stops hedges and retries. Answers and time undo both.
"""

import enum
import math

#: Each answer raises the limit, and lowers the debt, by this much.
_ANSWER_EARNS = 0.1
#: In each second without a failure the limit doubles, and the debt falls by one. After so many there is no limit.
_LIMIT_LASTS = 5.0
#: A host gets no extra calls while its debt is above the first.
_ALLOWED_DEBT, _MOST_DEBT = 3, 5
#: The least that a call must have been given, for its timeout to say something about the host.
FAIR_WAIT = 0.005


class Spareness(enum.IntEnum):
    """What a host can take."""

    FULL = 0  # no call
    ROOM_ONLY = 1  # a call that a lookup cannot do without
    ROOM_SPARE = 2  # also a hedge or a retry


class HostLoad:
    """It takes no lock, since an interrupt could leave one held. A lost update costs at most a call too many or few."""

    def __init__(self) -> None:
        self.in_flight: set[object] = set()
        self._limit, self._cut_at = math.inf, -math.inf
        self._debt, self._failed_at = 0.0, 0.0

    def limit(self, now: float) -> float:
        since = max(now - self._cut_at, 0)
        return math.inf if since > _LIMIT_LASTS else self._limit * math.exp2(since)

    def spareness(self, now: float) -> Spareness:
        if len(self.in_flight) + 1 > self.limit(now):
            return Spareness.FULL
        return Spareness.ROOM_ONLY if self._debt_at(now) > _ALLOWED_DEBT else Spareness.ROOM_SPARE

    def note_answer(self, *, in_good_time: bool) -> None:
        """Only an answer that left half of its lookup's time raises the limit."""
        self._debt = max(self._debt - _ANSWER_EARNS, 0)
        if in_good_time:
            self._limit += _ANSWER_EARNS

    def note_overload(self, call: object, sent: float, now: float) -> None:
        """Calls that were in flight together cut the limit only once."""
        self._debt, self._failed_at = min(self._debt_at(now) + 1, _MOST_DEBT), now
        if sent > self._cut_at:
            calls = len(self.in_flight) + (call not in self.in_flight)
            self._limit, self._cut_at = max(min(self.limit(now), calls) / 2, 1), now

    def _debt_at(self, now: float) -> float:
        return max(self._debt - max(now - self._failed_at, 0), 0)
