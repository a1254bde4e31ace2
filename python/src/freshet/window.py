"""How much a lane sends at a time, and how much may wait behind that. journal/queues-for-each-node.md has the reasons.

What has been sent cannot be taken back, and it expires if it waits for long. So a lane keeps in flight only what its
group acknowledges in a short time. The rest waits in the lane, so that one slow node holds up no other's rows.
"""

import math
import time
from dataclasses import dataclass

#: Below the 64 that the origin remembers, so a retry is always recognised.
SEQUENCES = 32
BYTES = 16 << 20
#: Bounds all of a publisher's lanes that hold more than that, together. A lone slow node has the whole of it.
OVERFLOW_BYTES = 64 << 20
#: About what a part takes besides its rows.
PART_OVERHEAD = 2 << 10
#: Keeps a group busy while an answer is on its way.
LEAST_WINDOW = 2
#: For a leader that has refused a part for lack of room. All that is sent behind such a part is sent in vain.
REFUSED_WINDOW = 1
#: For a leader that has yet to answer. A large window could expire whole, and teach nothing.
FIRST_WINDOW = 4
#: For how many seconds a window's parts should be in flight: far below their expiry, and above any usual round trip.
_LONGEST_FLIGHT = 2.0
#: How many times longer a round trip is expected to be than the one before its part was sent.
_MOST_SLOWDOWN = 4


@dataclass(frozen=True)
class Flight:
    """When a part was sent, and when it was acknowledged."""

    sent_at: float = 0.0
    answered_at: float = 0.0

    def span_since(self, earlier: "Flight") -> float:
        return max(self.sent_at - earlier.sent_at, self.answered_at - earlier.answered_at)


@dataclass(frozen=True)
class Pace:
    """What a lane has learned from the last answer of its present leader."""

    window: int = FIRST_WINDOW
    #: What a part should expect once the window is full.
    round_trip: float = 0.0

    @classmethod
    def shown_by(cls, in_flight: int, round_trip: float, timeout: float, span: float = 0.0) -> "Pace":
        """span is how long the parts in flight took to be sent or to be answered, whichever is longer.

        Those ahead of a part may have been nearly through when it was sent, so its round trip can flatter the path.
        """
        took = max(round_trip, span, 1e-6)
        window = math.ceil(in_flight * min(_LONGEST_FLIGHT, timeout / 2) / took)
        window = min(max(window, LEAST_WINDOW), SEQUENCES)
        took = min(took, _MOST_SLOWDOWN * round_trip)  # Or the parts ahead would pass their stall on.
        return cls(window, took * max(window / in_flight, 1))

    def after(self, trip_before: float) -> "Pace":
        """One stall makes every part in flight slow. So slowness counts only once it has outlasted a flight."""
        return Pace(self.window, min(self.round_trip, _MOST_SLOWDOWN * trip_before))


class Turn:
    """Says whether a batch that has been held up is still to be sent. Its parts share it.

    In a queue that is longer than its callers' timeouts, each turn would come when the time is nearly up, and no batch
    would succeed. A batch needs all its groups, so the first lane in which it has been held up decides for the others.
    """

    def __init__(self, deadline: float) -> None:
        self.timeout = deadline - time.monotonic()
        self._is_passed_over: bool | None = None

    def is_passed_over(self, left: float, pace: Pace, *, has_successor: bool) -> bool:
        if left >= self.timeout * 3 / 4:
            return False
        if self._is_passed_over is None:
            self._is_passed_over = has_successor and left < pace.round_trip * 5 / 4
        return self._is_passed_over
