"""A mirror's batches that the origin has yet to acknowledge. Later rounds may pass those that wait for a slow node."""

import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from freshet.batch import Batch
from freshet.changes import size_of_copy
from freshet.errors import CapacityError, FreshetError
from freshet.lag import earliest
from freshet.receipt import Receipt

#: For how many seconds a batch is waited for, before later ones may pass it. A usual publish takes far less.
PATIENCE = 0.25
#: How often a wait looks whether it may end.
_POLL = 0.05


class Outlet(Protocol):
    def submit(self, batch: Batch) -> Receipt: ...

    def acknowledge(self, batch: Batch, versions: NDArray[np.uint64]) -> None: ...

    def keep_refused(self, batch: Batch) -> None: ...

    def raise_unless_transient(self, error: Exception) -> None: ...


@dataclass
class _Sent:
    batch: Batch
    receipt: Receipt
    #: When it was first submitted, and the time of its oldest change.
    at: float
    oldest_change: float | None


class InFlight:
    """Invariant: no row is sent again once a later batch has it, so a retry never puts an older value over a newer."""

    def __init__(self, outlet: Outlet, capacity: Callable[[], int]) -> None:
        self._outlet = outlet
        self._capacity = capacity
        self._sent: deque[_Sent] = deque()

    def __bool__(self) -> bool:
        return bool(self._sent)

    def size(self) -> int:
        """The room that their copies took, counted in weights."""
        return sum(size_of_copy(len(sent.batch.ids), sent.batch.table.dimension) for sent in self._sent)

    def oldest_change(self) -> float | None:
        return earliest(*(sent.oldest_change for sent in self._sent))

    def add(self, batch: Batch, oldest_change: float | None) -> None:
        self._sent.append(_Sent(batch, self._outlet.submit(batch), time.monotonic(), oldest_change))

    def await_all(self) -> None:
        while self._sent:
            self._settle_oldest()

    def await_all_but_stragglers(self) -> None:
        """Returns early if there is room for more, and the origin takes new rows while old ones wait."""
        while self._sent:
            if self._sent[0].receipt._ends_within(_POLL):
                self._settle_oldest()
            elif self._may_pass():
                return

    def _may_pass(self) -> bool:
        is_overdue = time.monotonic() > self._sent[0].at + PATIENCE
        return is_overdue and self.size() <= self._capacity() and self._sent[-1].receipt._has_begun()

    def _settle_oldest(self) -> None:
        oldest = self._sent[0]
        try:
            versions = _versions_of(oldest.receipt)
        except (TimeoutError, FreshetError) as error:
            self._outlet.raise_unless_transient(error)
            self._send_failed_again()
        else:
            self._sent.popleft()
            batch = oldest.batch
            if not versions.all():
                self._outlet.keep_refused(batch.some_rows(np.flatnonzero(versions == 0)))
                batch, versions = batch.some_rows(np.flatnonzero(versions)), versions[versions != 0]
            if len(versions):  # Otherwise later batches have all its rows, or they were refused.
                self._outlet.acknowledge(batch, versions)

    def _send_failed_again(self) -> None:
        """Later batches may have failed for the same reason, so they are waited for too."""
        everything = list(self._sent)
        failed = [at for at, sent in enumerate(everything) if _has_failed(sent.receipt)]
        for at in failed:
            sent = everything[at]
            sent.batch = _without_rows_of(sent.batch, [later.batch for later in everything[at + 1 :]])
            sent.receipt = self._outlet.submit(sent.batch)


def _versions_of(receipt: Receipt) -> NDArray[np.uint64]:
    """A row that the origin had no room for has 0."""
    try:
        return receipt.wait()
    except CapacityError as refusal:
        if refusal.versions is None:
            raise
        return refusal.versions


def _has_failed(receipt: Receipt) -> bool:
    try:
        _versions_of(receipt)
    except (TimeoutError, FreshetError):
        return True
    return False


def _without_rows_of(batch: Batch, others: list[Batch]) -> Batch:
    is_kept = np.ones(len(batch.ids), np.bool_)
    for other in others:
        if other.table.name == batch.table.name:
            is_kept &= ~np.isin(batch.ids, other.ids)
    return batch if is_kept.all() else batch.some_rows(np.flatnonzero(is_kept))
