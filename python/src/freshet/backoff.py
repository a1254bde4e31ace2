"""Exponential backoff with jitter, so that publishers which failed together do not come back together."""

import math
import random

_FIRST_PAUSE = 0.025
#: Most failures end with an election, so the pause stays short unless the node says that it is overloaded.
_LONGEST_PAUSE = 0.2
_LONGEST_OVERLOADED_PAUSE = 2.0
#: This is also how long a node that is back may go unnoticed.
_LONGEST_REDIAL_PAUSE = 0.5
#: How long after a failure the next one counts as the first.
_CALM_AFTER = 5.0


class Backoff:
    def __init__(self) -> None:
        self._ceiling = 0.0
        self._failed_at = -math.inf

    def pause(self, now: float, *, overloaded: bool = False) -> float:
        """How long to wait after a call has failed."""
        return self._pause_up_to(now, _LONGEST_OVERLOADED_PAUSE if overloaded else _LONGEST_PAUSE)

    def redial_pause(self, now: float) -> float:
        """How long to wait after a connection has ended, or could not be made."""
        return self._pause_up_to(now, _LONGEST_REDIAL_PAUSE)

    def _pause_up_to(self, now: float, longest: float) -> float:
        if now - self._failed_at > _CALM_AFTER:
            self._ceiling = 0.0
        self._failed_at = now
        self._ceiling = min(max(2 * self._ceiling, _FIRST_PAUSE), longest)
        # Not the module's generator: trainers seed that alike, and count on what it draws.
        return random.SystemRandom().uniform(self._ceiling / 2, self._ceiling)
