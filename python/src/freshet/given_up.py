"""What a reader learns from a call that its caller gives up. client/given_up.go is the same, and gives the reasons."""

from typing import NamedTuple

#: Ends a host's trial in any case, so that one which is only further away than the others gets its share again.
_TRIAL_LASTS = 60.0
#: The shortest wait before another host is asked.
LEAST_HEDGE = 0.001


class GivenUp(NamedTuple):
    """Puts a host on trial: until it answers, its calls are hedged in half of the time that the caller had."""

    at: float
    waited: float  # divided by the call's heft

    def patience(self, usual: float, heft: int, now: float) -> float:
        if now - self.at > _TRIAL_LASTS:
            return float("inf")
        return heft * max(self.waited / 2, 3 * usual, LEAST_HEDGE)
