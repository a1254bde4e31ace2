"""The answer to a lookup."""

import math
import time
from dataclasses import dataclass, field
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Ids
from freshet.errors import FreshetError
from freshet.formats import decode
from freshet.table import Table


class Lifetime(NamedTuple):
    """For how long a host's answer stays within the staleness bound, counted from when it was asked for."""

    good_for: float = math.inf
    sent: float = 0
    sent_by_wall: float = 0  # The monotonic clock stops while a machine is suspended.

    def left(self) -> float:
        return self.good_for - max(time.monotonic() - self.sent, time.time() - self.sent_by_wall)


@dataclass(eq=False)
class Rows:
    """Has an entry for each id. Each row is whole and was published, but two rows may come from different moments."""

    table: Table
    ids: Ids
    #: A row of bytes for each id, exactly as published, or zeros if it was not found.
    values: NDArray[np.uint8]
    #: For a row that was not found, a version at which it did not exist.
    versions: NDArray[np.uint64]
    found: NDArray[np.bool_]
    #: False for a row that no host answered for, which only an UnansweredError has.
    answered: NDArray[np.bool_]
    #: That of the lookup's stalest answer. A Ranker keeps layers, and its model may keep rows, between requests.
    _lifetime: Lifetime = field(default=Lifetime(), repr=False)

    def weights(self) -> NDArray[np.float32]:
        """A row of weights for each id, or zeros if it was not found. A dense layer that was not found is empty."""
        if self.values.shape[1] == 0:
            return np.zeros(self.values.shape, np.float32)
        return decode(self.table.format, self.values)


class UnansweredError(FreshetError):
    """Some rows could not be had from any host."""

    def __init__(self, tables: dict[str, Rows], failures: list[Exception]) -> None:
        super().__init__(tables, failures)
        #: The rest are here, by table, and each one's answered tells them apart.
        self.tables = tables
        #: Why: a NotReadyError for each host that refused, and a TimeoutError if time ran out.
        self.failures = failures

    @property
    def rows(self) -> Rows:
        """The rows of the only table, or of the first."""
        return next(iter(self.tables.values()))

    def __str__(self) -> str:
        reasons = "; ".join(dict.fromkeys(map(str, self.failures)))
        answered = np.concatenate([rows.answered for rows in self.tables.values()])
        return f"no answer for {np.count_nonzero(~answered)} of {len(answered)} rows: {reasons}"
