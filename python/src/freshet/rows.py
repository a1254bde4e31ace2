"""The answer to a lookup."""

import numpy as np
from numpy.typing import NDArray

from freshet.answers import lookup_intact
from freshet.arrays import Ids, Positions
from freshet.errors import FreshetError
from freshet.formats import decode
from freshet.table import Table
from freshet.v1.lookup_pb2 import LookupResponse


class DamagedAnswerError(FreshetError):
    """An answer has failed its checksum."""


class Rows:
    """Has an entry for each id. Each row is whole and was published, but two rows may come from different moments."""

    def __init__(self, table: Table, ids: Ids) -> None:
        self.table = table
        self.ids = ids
        #: A row of bytes for each id, exactly as published, or zeros if it was not found.
        self.values: NDArray[np.uint8] = np.zeros((len(ids), table.width), np.uint8)
        #: For a row that was not found, a version at which it did not exist.
        self.versions: NDArray[np.uint64] = np.zeros(len(ids), np.uint64)
        self.found: NDArray[np.bool_] = np.zeros(len(ids), np.bool_)
        #: False for a row that no host answered for, which only an UnansweredError has.
        self.answered: NDArray[np.bool_] = np.zeros(len(ids), np.bool_)

    def weights(self) -> NDArray[np.float32]:
        """A row of weights for each id, or zeros if it was not found. A dense layer that was not found is empty."""
        if self.values.shape[1] == 0:
            return np.zeros(self.values.shape, np.float32)
        return decode(self.table.format, self.values)

    def take(self, positions: Positions, answer: LookupResponse) -> None:
        """Fills in rows from a host's answer, once that is seen to fit the question and its checksum."""
        count, values = len(positions), np.frombuffer(answer.values, np.uint8)
        size = sum(answer.lengths) if self.table.dense else count * self.table.width
        if len(answer.versions) != count or len(answer.found) != count or len(values) != size:
            raise FreshetError(f"the answer of host {answer.host} does not fit {count} rows of {self.table.name!r}")
        versions, found = np.fromiter(answer.versions, np.uint64, count), np.fromiter(answer.found, np.bool_, count)
        rows = values.reshape(1, -1).copy() if self.table.dense else values.reshape(count, -1)
        if not lookup_intact(self.table.name, self.ids[positions], versions, found, rows, answer):
            raise DamagedAnswerError(f"the answer of host {answer.host} was damaged in memory, there or here")
        if self.table.dense:
            self.values = rows
        else:
            self.values[positions] = rows
        self.versions[positions], self.found[positions] = versions, found
        self.answered[positions] = True

    def forget(self, positions: Positions) -> None:
        """Makes rows ones that no host answered for."""
        if self.table.dense:
            self.values = np.zeros((1, 0), np.uint8)
        for column in (self.values, self.versions, self.found, self.answered):
            column[positions] = 0


class UnansweredError(FreshetError):
    """Some rows could not be had from any host."""

    def __init__(self, rows: Rows, failures: list[Exception]) -> None:
        super().__init__(rows, failures)
        #: The rest are here, and rows.answered tells them apart.
        self.rows = rows
        #: Why: a NotReadyError for each host that refused, and a TimeoutError if time ran out.
        self.failures = failures

    def __str__(self) -> str:
        reasons = "; ".join(dict.fromkeys(map(str, self.failures)))
        return f"no answer for {np.count_nonzero(~self.rows.answered)} of {len(self.rows.ids)} rows: {reasons}"
