"""The parts of one batch, from its submission until none of them can land any more."""

import time

import numpy as np
from numpy.typing import NDArray

from freshet.answers import acknowledgement_intact
from freshet.arrays import Positions
from freshet.batch import Batch
from freshet.errors import CapacityError, FreshetError
from freshet.lane import Lane, Part, Passage, seconds_until, versions_in
from freshet.owner import Owner
from freshet.shelter import sheltered


class Receipt:
    """Stands for a submitted batch."""

    def __init__(self, batch: Batch, deadline: float) -> None:
        #: The bytes that are being published, after rounding: a row for each id. None for deletes.
        self.values = batch.values
        #: What they were rounded to.
        self.grid = batch.grid
        self._table, self._ids = batch.table.name, batch.ids.copy()
        self._parts: list[tuple[Lane, Part, Positions]] = []
        self._deadline = deadline
        self._awaited = 0
        self._is_given_up = False
        self._owner = Owner()

    def wait(self) -> NDArray[np.uint64]:
        """Returns each row's version, once all are on the disks of two origin nodes.

        In a table whose precision is not exact, a row that already had the bytes sent keeps its older version,
        and that is the one returned. After an error any of the rows may or may not be published, but never over a
        publish that begins after the error was raised. That includes Ctrl-C, and whatever else a signal's handler
        raises: it gives up the batch, and is held back until what was sent has been answered or has expired.

        After a CapacityError all rows but its ids are published.
        """
        self._owner.check("Receipt")
        try:
            # If one part has failed, the others may still be on their way. As a rule only the last needs waiting for.
            for lane, part, _ in reversed(self._parts):
                part.answer.wait(seconds_until(self._deadline))
                if part.withdrawn and part.withdrawn.is_set():  # Such a part fails at once, and is cancelled later.
                    lane.settle(part.withdrawn, time.monotonic())
        except BaseException:
            self._give_up()
            raise
        versions = self._versions(self._parts)
        if not versions.all():
            raise CapacityError(self._table, self._ids[versions == 0], versions)
        return versions

    def acknowledged(self) -> NDArray[np.uint64]:
        """Returns the versions that have come so far, with 0 for the other rows. It does not wait for a slow node."""
        self._owner.check("Receipt")
        return self._versions([each for each in self._parts if each[1].answer.is_acknowledged()])

    def _has_begun(self) -> bool:
        return any(part.answer.is_acknowledged() for _, part, _ in self._parts)

    def _ends_within(self, seconds: float) -> bool:
        """Waits at most so long for every part to have an outcome, or for the deadline."""
        until = min(time.monotonic() + seconds, self._deadline)
        has_outcomes = all(part.answer.has_outcome(seconds_until(until)) for _, part, _ in reversed(self._parts))
        return has_outcomes or time.monotonic() >= self._deadline

    def _versions(self, parts: list[tuple[Lane, Part, Positions]]) -> NDArray[np.uint64]:
        versions = np.zeros(len(self._ids), np.uint64)
        for _, part, rows in parts:
            answer = part.answer.result(0)
            if part.replaced is not None:
                versions[rows] = part.replaced
                rows = rows[part.replaced == 0]
            versions[rows] = versions_in(answer, len(rows)) if answer.unchanged else answer.version
            if not acknowledgement_intact(answer):  # It passed as it arrived, but may have waited long since.
                raise FreshetError("the versions of published rows were damaged in memory: publish them again")
        return versions

    def _wait_for_new_parts(self) -> None:
        """Raises the first error of the parts that have been pushed since the last call."""
        for _, part, _ in self._parts[self._awaited :]:
            part.answer.result(seconds_until(self._deadline))
        self._awaited = len(self._parts)

    def _push(
        self, lane: Lane, part: Part, rows: Positions, *, may_overflow: bool = False, passage: Passage | None = None
    ) -> None:
        self._parts.append((lane, part, rows))
        if self._is_given_up:  # Read after the part is listed, so either this or _expire ends it.
            part.deadline = time.monotonic()
        lane.push(part, may_overflow=may_overflow, passage=passage)

    def _give_up(self) -> None:
        """Returns once no part can land any more. Further interrupts do not shorten that wait, which is bounded."""
        self._is_given_up = True
        while True:
            try:
                return sheltered(self._expire)
            except (MemoryError, RecursionError):  # Another try would fare no better.
                raise
            except BaseException:  # _expire raises nothing else itself.
                continue

    def _expire(self) -> None:
        """Brings the deadline forward to now, and waits until each copy that was sent is answered or has expired."""
        self._deadline = min(self._deadline, time.monotonic())
        parts = list(self._parts)
        for lane, part, _ in parts:
            part.deadline = self._deadline
            lane.drop_withdrawn()  # It takes the lane's lock, so expired_at is final afterwards.
        for _, part, _ in parts:
            part.answer.wait(seconds_until(part.expired_at))
