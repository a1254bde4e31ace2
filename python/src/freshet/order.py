"""Keeps a publisher's batches in the order in which they began.

A lane keeps its parts in order, but a large or paced batch enters its lanes bit by bit. So that the rest of it cannot
land over a batch that began later, each batch takes a place among those of its table before any work is done on it.

- A batch waits until the earlier ones have been queued, unless they give way.
- One that gives way leaves out the rows that a later batch has published meanwhile. It sends those that are known not
  to have landed. If a later batch has failed for want of an answer, its lane asks the origin.

A load gives way, since it may take hours. So does a batch that is interrupted by a handler which publishes. A handler
may also wait for another thread's batch, so none waits for long on work that only the main thread can finish.
Nothing here takes a lock on the caller's thread, since such a handler would wait for it for ever.
"""

import contextlib
import queue
import threading
import time
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Ids, Positions
from freshet.batch import Batch
from freshet.errors import FreshetError
from freshet.lane import Answer, NeverLandedError, Part, versions_in

#: How long a batch waits for one that a signal's handler may be holding up, unless that is over half of its time.
_PATIENCE = 0.5


class Place:
    """That of one batch. places has all of a publisher's that are open, with the earliest first."""

    def __init__(self, places: list["Place"], table: str, *, is_load: bool) -> None:
        self._places, self._table = places, table
        self._thread = threading.get_ident()
        self._earlier: list[Place] = []
        self._gives_way, self._is_released = is_load, False
        #: Whether a handler would hold it up just now.
        self._needs_main_thread = self._thread == threading.main_thread().ident
        #: It gets a token once later batches may go on. Each waiter puts that back.
        self._gate: queue.SimpleQueue[None] = queue.SimpleQueue()
        #: By group. Each is under the lock of that group's lane.
        self._overtaken: dict[int, _Overtaken] = {}
        self.own_ids = OwnIds()

    def take(self) -> None:
        self._places.append(self)
        places = list(self._places)
        for other in places[: places.index(self)]:
            if other._thread == self._thread:  # It cannot go on before this call has returned.
                other._give_way()
            if other._table == self._table:
                self._earlier.append(other)

    def release(self) -> None:
        """Says that the batch will queue nothing more. It may be called again."""
        self._is_released = True
        with contextlib.suppress(ValueError):
            self._places.remove(self)
        self._gate.put(None)
        self._earlier = []

    @contextlib.contextmanager
    def turn(self, deadline: float) -> Iterator[None]:
        """Begins once all that are ahead give way, or at the deadline, after which no lane takes the batch's parts.

        It must be entered where no signal can reach it.
        """
        needed, self._needs_main_thread = self._needs_main_thread, False
        try:
            patience = min(_PATIENCE, (deadline - time.monotonic()) / 2)
            for other in self._earlier:
                other._await_way(patience, deadline)
            self._earlier = [other for other in self._earlier if not other._is_released]
            yield
        finally:
            self._needs_main_thread = needed

    def _await_way(self, patience: float, deadline: float) -> None:
        while not self._gives_way and not self._is_released and (left := deadline - time.monotonic()) > 0:
            try:
                self._gate.put(self._gate.get(timeout=min(patience, left)))
            except queue.Empty:
                if self._needs_main_thread:
                    self._give_way()

    def _give_way(self) -> None:
        self._gives_way = True
        self._gate.put(None)


class Passage:
    """Takes one part of a batch into its lane. It is a lane.Passage."""

    def __init__(self, place: Place, group: int, batch: Batch, rows: Positions) -> None:
        self._place, self._group, self._batch, self._rows = place, group, batch, rows

    def is_clear(self) -> bool:
        """Whether it is known of each of the part's rows if a later batch has published it."""
        later = self._place._overtaken.get(self._group)
        return later is None or not later.leaves_open(self._batch.ids[self._rows])

    def enter(self, part: Part) -> Exception | None:
        """Returns an error if one of the part's rows can neither be sent nor be left out."""
        later, earlier = self._place._overtaken.get(self._group), self._place._earlier
        if later is None and not earlier:
            return None
        ids = self._batch.ids[self._rows]
        if later is not None and (error := later.doubt_about(ids)):
            return error
        if later is not None and (replaced := later.versions_of(ids)).any():
            kept = np.flatnonzero(replaced == 0)
            part.leave_out(replaced, self._batch.pack_rows(self._rows[kept]))
            ids = ids[kept]
        for other in earlier:
            other._overtaken.setdefault(self._group, _Overtaken(other.own_ids)).note(ids, part.answer)
            part.answer.is_watched |= not other._is_released
        return None


class OwnIds:
    """Those of a load that may wait for hours. It keeps a record of no others, so training cannot fill the memory."""

    def __init__(self) -> None:
        self._sorted: Ids | None = None

    def set(self, ids: Ids) -> None:
        self._sorted = np.sort(ids)

    def may_have(self, ids: Ids) -> NDArray[np.bool_]:
        """Until they are set, any id may be the load's."""
        own = self._sorted
        if own is None or not len(own):
            return np.full(len(ids), own is None)
        return np.equal(own.take(np.searchsorted(own, ids), mode="clip"), ids)


class _Overtaken:
    """What later batches have queued for one group since a batch began."""

    def __init__(self, own_ids: OwnIds) -> None:
        self._own_ids = own_ids
        #: Their parts that had no outcome when they were last looked at.
        self._pending: list[tuple[Ids, Answer]] = []
        #: By id, the versions of the rows that they have published.
        self._versions: dict[int, int] = {}
        #: The ids of their parts of which the origin would not say whether they have landed, each with its refusal.
        self._unknown: list[tuple[Ids, Exception]] = []

    def note(self, ids: Ids, answer: Answer) -> None:
        self._settle()
        self._pending.append((ids, answer))

    def versions_of(self, ids: Ids) -> NDArray[np.uint64]:
        """It has 0 for a row that no later batch has published."""
        return np.array([self._versions.get(each, 0) for each in ids.tolist()], np.uint64)

    def doubt_about(self, ids: Ids) -> Exception | None:
        for theirs, refusal in self._unknown:
            if not self.versions_of(np.intersect1d(ids, theirs)).all():
                text = "a later batch that failed may have published some of these rows"
                error = FreshetError(f"{text}, so publish their current values again: {refusal}")
                return error if type(refusal) is FreshetError else refusal
        return None

    def leaves_open(self, ids: Ids) -> bool:
        """Whether a pending part has one of the ids that no later batch has published yet."""
        self._settle()
        if not self._pending:
            return False
        shared = np.intersect1d(ids, np.concatenate([theirs for theirs, _ in self._pending]))
        return not self.versions_of(shared).all()

    def _settle(self) -> None:
        pending, self._pending = self._pending, []
        for ids, first in pending:
            answer = first.inquiry or first
            if answer.is_acknowledged():
                versions = versions_in(answer.result(0), len(ids))
                is_taken = (versions != 0) & self._own_ids.may_have(ids)  # A full origin may have refused some.
                self._versions.update(zip(ids[is_taken].tolist(), versions[is_taken].tolist(), strict=True))
            elif not answer.has_failed():
                self._pending.append((ids, first))
            elif first.inquiry and (error := answer.exception(0)) and not isinstance(error, NeverLandedError):
                self._unknown.append((ids[self._own_ids.may_have(ids)], error))
