"""The rows of a mirror's load for which the regions have no room yet. Training is published past them."""

from collections import deque

import numpy as np

from freshet.arrays import Ids
from freshet.batch import Batch
from freshet.changes import size_of_copy
from freshet.load import Load
from freshet.table import Table


class WaitingRows:
    """Invariant: no row here is older than one that the mirror has sent. So whatever sends a row drops it first."""

    def __init__(self, load: Load) -> None:
        self._load = load
        self._batches: deque[_Waiting] = deque()
        #: The room that their copies took, counted in weights.
        self.size = 0

    def __bool__(self) -> bool:
        return bool(self._batches)

    def add(self, batch: Batch) -> None:
        self._batches.append(_Waiting(batch))
        self.size += self._batches[-1].size

    def drop(self, table: Table, ids: Ids) -> None:
        for waiting in self._batches:
            if waiting.batch.table.name == table.name:
                waiting.drop(ids)

    def take_granted(self) -> Batch | None:
        """Asks for room for the oldest batch, and returns what fits. It is None while none may be asked for."""
        if not self._batches or self._load.is_held():
            return None
        waiting = self._batches[0]
        rows = np.flatnonzero(waiting.is_left)
        granted = self._load.reserve(waiting.batch, len(rows)) if len(rows) else 0
        waiting.is_left[rows[:granted]] = False
        if granted == len(rows):
            self.size -= self._batches.popleft().size
        return waiting.batch.some_rows(rows[:granted])


class _Waiting:
    """A batch with at least one row."""

    def __init__(self, batch: Batch) -> None:
        self.batch = batch
        self.is_left = np.ones(len(batch.ids), np.bool_)
        self.size = 0 if batch.values is None else size_of_copy(len(batch.ids), batch.table.dimension)
        self._by_id = np.argsort(batch.ids, kind="stable")

    def drop(self, ids: Ids) -> None:
        rows = self._by_id.take(np.searchsorted(self.batch.ids, ids, sorter=self._by_id), mode="clip")
        self.is_left[rows[self.batch.ids[rows] == ids]] = False
