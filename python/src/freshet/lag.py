"""How far a mirror is behind: the age of the oldest change that the origin has not acknowledged."""

import collections


def earliest(*times: float | None) -> float | None:
    return min((each for each in times if each is not None), default=None)


class Laps:
    """Dates the marks on a table that a cursor goes round. A mark is surely copied once the cursor has done a lap.

    With 100 rows marked at time 5, and again at time 6 after 30 were read, since() is 5 for 70 more rows, and then 6.
    """

    def __init__(self) -> None:
        self._read = 0
        self._open: collections.deque[tuple[int, float]] = collections.deque()  # where each ends, and when it began

    def begin(self, rows: int, time: float) -> None:
        end = self._read + rows
        if not self._open or self._open[-1][0] < end:
            self._open.append((end, time))

    def lengthen(self, rows: int) -> None:
        """The table has gained rows, which the cursor may have to pass on any open lap."""
        self._open = collections.deque((end + rows, began) for end, began in self._open)

    def advance(self, rows: int) -> None:
        self._read += rows
        while self._open and self._open[0][0] <= self._read:
            self._open.popleft()

    def since(self) -> float | None:
        return self._open[0][1] if self._open else None
