"""Holds bulk rows back until the regions have room for them, so that they push none past the staleness bound."""

import dataclasses
import logging
import secrets
import threading
import time
from collections.abc import Callable, Iterator

from freshet.batch import Batch
from freshet.errors import FreshetError
from freshet.origin import OriginReader
from freshet.releases import BASE
from freshet.v1.bulk_pb2 import ReserveRequest

#: The seconds between two lines of progress, while the load is held back.
_TELL_EVERY = 30.0

_log = logging.getLogger("freshet")


class Load:
    """A model's first publish, and any later one of rows that have not moved. Only one thread may call it."""

    def __init__(self, origin: OriginReader, name: str, closed: threading.Event, model_rows: Callable[[], int]) -> None:
        #: The seconds for which the cluster has held the load back.
        self.held_time = 0.0
        #: When to ask for room again.
        self.retry_at = 0.0
        self._hold = 0.0  # the seconds for which the last answer said to wait
        self._model_rows = model_rows
        self._origin = origin
        self._name = name
        self._closed = closed
        self._id = secrets.randbits(64)
        self._granted = 0
        self._bytes_granted = 0
        self._is_listed = False  # in the cluster's status
        self._live = {BASE}  # the releases that are believed to be live in some region
        self._began = self._told_at = time.monotonic()

    def begin(self) -> None:
        """Call it before publishing anything: a load that begins in an empty cluster is not paced."""
        self._origin.reserve(ReserveRequest(load=self._id, name=self._name))
        self._is_listed = True

    def end_round(self, release: str, *, had_all_rows: bool) -> None:
        """Takes the load out of the cluster's status once it is over. It goes on while the release is live nowhere."""
        is_over = (had_all_rows or self._granted >= self._model_rows() > 0) and release in self._live
        if self._is_listed and is_over:
            self._origin.reserve(ReserveRequest(load=self._id, finished=True))
            self._is_listed = False

    def paces(self, batch: Batch) -> bool:
        """The changes of training are held back only while their release is live nowhere."""
        return batch.bulk or batch.table.release not in self._live

    def learn_from(self, refusal: FreshetError) -> bool:
        """Reports whether the origin has just said that a release is no longer live. Its rows are paced from now on."""
        is_news = bool(self._live) and "live in no region" in str(refusal)
        if is_news:
            self._live.clear()
        return is_news

    def reserve(self, batch: Batch, rows: int) -> int:
        """Returns for how many of a batch's rows there is room. If not for all, the load is held until retry_at."""
        if not self._is_listed:
            self.begin()
        self.held_time += self._hold
        row_bytes = 0 if batch.values is None else batch.values.shape[1]
        request = ReserveRequest(load=self._id, name=self._name, rows=rows, row_bytes=row_bytes)
        request.table, request.training = batch.table.name, not batch.bulk and batch.values is not None
        if self._granted < self._model_rows():
            request.progress = self._granted / self._model_rows()
        if not self.held_time:  # Otherwise the rows of loads that have ended may be on their way too.
            request.bytes_granted = self._bytes_granted
        else:
            request.bytes_granted_while_held = self._bytes_granted
        answer = self._origin.reserve(request)
        self._bytes_granted += answer.bytes
        if answer.live:
            self._live.add(batch.table.release)
        if batch.values is not None:
            self._granted += answer.rows
        self._hold = answer.retry_after.ToTimedelta().total_seconds() if answer.rows < rows else 0.0
        self.retry_at = time.monotonic() + self._hold
        if answer.rows < rows:
            self._tell_progress(answer.paced_by, request.progress)
        return answer.rows

    def is_short_of_room(self) -> bool:
        return self._hold > 0

    def is_held(self) -> bool:
        return time.monotonic() < self.retry_at

    def parts(self, batch: Batch) -> Iterator[tuple[Batch, bool]]:
        """Yields each part of a batch once there is room for it, and whether a wait follows.

        Before a wait, the caller must publish all the parts that it has been given.
        """
        done = 0
        while done < len(batch.ids):
            start = done
            done += self.reserve(batch, len(batch.ids) - done)
            must_wait = done < len(batch.ids)
            yield dataclasses.replace(batch.some_rows(slice(start, done)), bulk=True), must_wait
            if must_wait:
                self._closed.wait(self._hold)

    def _tell_progress(self, region: str, progress: float) -> None:
        now = time.monotonic()
        if now < self._told_at + _TELL_EVERY:
            return
        self._told_at = now
        estimate = ""
        if progress > 0:
            minutes = (now - self._began) * (1 - progress) / progress / 60
            estimate = f": {progress:.0%} done, about {minutes:.0f} minutes to go"
        _log.warning("the model is being published at a pace set by %s%s", region, estimate)
