"""For how long one copy of a model may answer."""

import threading
from collections.abc import Iterable

from freshet.errors import FreshetError
from freshet.rows import Lifetime


class Freshness:
    """A copy is as old as its oldest tower, and as the oldest row that any of its calls has read, which it may keep.

    Safe for concurrent use.
    """

    def __init__(self, towers: Iterable[Lifetime]) -> None:
        self._towers = min(towers, key=Lifetime.left, default=Lifetime())
        self._rows = Lifetime()
        self._lock = threading.Lock()

    def note_rows(self, lifetime: Lifetime) -> None:
        with self._lock:
            self._rows = min(self._rows, lifetime, key=Lifetime.left)

    def towers_left(self) -> float:
        return self._towers.left()

    def needs_renewal(self) -> bool:
        """A new copy has no rows. It is made while they have half of their time left, so that calls end within that."""
        rows = self._rows
        return self._towers.left() <= 0 or rows.left() < rows.good_for / 2

    def check(self) -> None:
        if self._towers.left() <= 0:
            raise FreshetError("the dense layers may have passed the staleness bound: try again, or in another region")
        if self._rows.left() <= 0:
            raise FreshetError("the call's rows may have passed the staleness bound: try again, or in another region")
