"""The new rows of a mirror that the origin had no room for. No copy of them is kept: the model has them."""

import logging
import math
import time
from collections import defaultdict
from collections.abc import Sequence

import numpy as np

from freshet.arrays import Ids
from freshet.batch import Batch
from freshet.changes import Changes
from freshet.errors import CapacityError

_WARN_EVERY = 60.0

_log = logging.getLogger("freshet")


class RefusedRows:
    """Has each such row count as unpublished again. It is for the mirror's thread."""

    def __init__(self, tables: Sequence[Changes]) -> None:
        self._tables = tables
        # By table and by whether they were of a load. Finding the rows of raw ids is slow, so it is done once a round.
        self._news: defaultdict[tuple[str, bool], list[Ids]] = defaultdict(list)
        self._may_have_some: set[Changes] = set()
        self._warn_at = -math.inf

    def add(self, batch: Batch) -> None:
        self._news[batch.table.name, batch.bulk].append(batch.ids)
        if time.monotonic() >= self._warn_at:
            self._warn_at = time.monotonic() + _WARN_EVERY
            _log.warning("%s. The mirror will send them again", CapacityError(batch.table.name, batch.ids))

    def mark_unpublished(self) -> None:
        """Call it before rows are compared with what was published."""
        while self._news:
            (table, in_load), ids = self._news.popitem()
            for changes in self._tables:
                if changes.table.name == table:
                    changes.note_refused(np.concatenate(ids), in_load=in_load)
                    self._may_have_some.add(changes)

    def error(self) -> CapacityError | None:
        """Names the rows of one table that are still refused. No batch may be in flight."""
        self.mark_unpublished()
        for changes in self._tables:
            if changes in self._may_have_some and len(ids := changes.refused_ids()):
                return CapacityError(changes.table.name, ids)
            self._may_have_some.discard(changes)
        return None
