"""Keeps a cluster's tables equal to a model that is being trained.

A step only marks rows. A thread goes round the marks, copies rows out between two steps, so that it never sees
half an update, and publishes them. While it is behind, marks merge; it never drops one.
"""

import contextlib
import logging
import math
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Positions
from freshet.batch import Batch
from freshet.changes import Changes
from freshet.errors import FreshetError
from freshet.publisher import Publisher
from freshet.table import find_table

#: About the most weights copied between two steps, which bounds both the memory used and the next step's wait.
_LOAD = 4 << 20

#: Is given each batch that the origin has acknowledged, and its rows' versions.
OnPublished: TypeAlias = Callable[[Batch, NDArray[np.uint64]], None]

_log = logging.getLogger("freshet")


class Mirror:
    """Made by freshet.torch.attach or freshet.torchrec.attach. Call it from the thread that trains.

    An origin that is away is waited for. Anything else, such as being fenced or a weight that is NaN, ends the
    publishing, and is raised by the next step or flush.
    """

    def __init__(
        self,
        publisher: Publisher,
        tables: Sequence[Changes],
        *,
        every: float,
        dense_every: float,
        initial: bool,
        on_published: OnPublished | None = None,
    ) -> None:
        #: How many rows the origin has acknowledged.
        self.published = 0
        self._publisher = publisher
        self._tables = tables
        self._every, self._dense_every = every, dense_every
        self._on_published = on_published
        self._loading = initial  # until the whole model has been published once
        self._changed = threading.Condition()  # guards what follows
        self._stepping = False
        self._copying = False  # or waiting to, which holds back the next step
        self._flushes_asked = self._flushes_done = 0
        self._closed = False
        self._failure: Exception | None = None
        for changes in tables:
            if initial:
                changes.mark(slice(None))
            elif changes.table.dense:
                changes.assume_published(publisher.grid(changes.table.name))
        self._thread = threading.Thread(target=self._run, name="freshet-mirror", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, failure: type[BaseException] | None, *_: object) -> None:
        if failure is None:
            self.close()
        else:
            self._stop()

    def mark(self, table: str) -> None:
        """Says that a table was edited in a way that PyTorch does not record, such as through weight.data."""
        known = find_table({changes.table.name: changes.table for changes in self._tables}, table)
        for changes in self._tables:
            if changes.table == known:
                changes.suspect_all()

    def flush(self, timeout: float | None = 60) -> None:
        """Returns once the model, as it is now, is on the disks of two origin nodes."""
        with self._changed:
            self._stepping = False  # if still set, a step has raised
            self._flushes_asked += 1
            self._changed.notify_all()
            done = self._changed.wait_for(
                lambda: self._flushes_done == self._flushes_asked or self._failure or self._closed, timeout
            )
            self._check()
            if not done:
                raise TimeoutError("some rows are still unpublished: `freshet status` may say why")

    def close(self, timeout: float | None = 60) -> None:
        """Flushes, and lets go of the model. The publisher stays open."""
        if self._closed:
            return
        try:
            self.flush(timeout)
        finally:
            self._stop()
        self._thread.join()

    def _stop(self) -> None:
        with self._changed:
            self._closed, self._stepping = True, False
            self._changed.notify_all()

    def _check(self) -> None:
        if self._failure:
            raise self._failure
        if self._closed:
            raise FreshetError("the mirror is closed: attach a new one")

    def _begin_step(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._stepping or not self._copying)
            self._check()
            self._stepping = True
        for changes in self._tables:
            if not changes.table.dense:
                changes.notice_edits()

    def _end_step(self) -> None:
        """The step's rows must have been marked."""
        for changes in self._tables:
            if not changes.table.dense:
                changes.accept_edits()
        with self._changed:
            self._stepping = False
            self._changed.notify_all()

    @contextlib.contextmanager
    def _between_steps(self) -> Iterator[None]:
        with self._changed:
            self._copying = True
            try:
                self._changed.wait_for(lambda: not self._stepping)
                self._check()
                yield
            finally:
                self._copying = False
                self._changed.notify_all()

    def _run(self) -> None:
        try:
            self._go_round()
        except Exception as error:
            with self._changed:
                if not self._closed:
                    _log.error("publishing has stopped: %s", error)
                    self._failure = error
                self._changed.notify_all()

    def _go_round(self) -> None:
        due = dense_due = -math.inf
        while True:
            with self._changed:
                self._changed.wait_for(
                    lambda: self._flushes_asked > self._flushes_done or self._closed, max(due - time.monotonic(), 0)
                )
                flushes, now = self._flushes_asked, time.monotonic()
                with_dense = now >= dense_due or flushes > self._flushes_done
            due, dense_due = now + self._every, now + self._dense_every if with_dense else dense_due
            if self._round([changes for changes in self._tables if with_dense or not changes.table.dense]):
                self._loading = False
                with self._changed:
                    self._flushes_done = flushes
                    self._changed.notify_all()

    def _round(self, tables: list[Changes]) -> bool:
        """Reports whether all that was marked at the start is now published."""
        with self._between_steps():
            for changes in tables:
                if changes.table.dense:  # A forward pass changes BatchNorm's statistics, and leaves no trace.
                    changes.suspect_all()
                else:
                    changes.notice_edits()
        load: list[tuple[Changes, Positions]] = []
        weights, whole = 0, True
        for changes in tables:
            for rows in changes.marked(most=max(_LOAD // changes.source.dimension, 1)):
                load.append((changes, rows))
                weights += len(rows) * changes.source.dimension
                if weights >= _LOAD:
                    whole &= self._publish(load)
                    load, weights = [], 0
        return (not load or self._publish(load)) and whole

    def _publish(self, load: list[tuple[Changes, Positions]]) -> bool:
        with self._between_steps():
            taken = [(changes, rows, changes.take(rows)) for changes, rows in load]
        batches = [
            changes.batch(rows, weights, self._publisher.grid(changes.table.name), bulk=self._loading)
            for changes, rows, weights in taken
        ]
        try:
            receipts = [self._publisher.submit_batch(batch) for batch in batches]
            for batch, receipt in zip(batches, receipts, strict=True):
                versions = receipt.wait()
                self.published += len(versions)
                if self._on_published and len(versions):
                    self._on_published(batch, versions)
        except TimeoutError as error:
            _log.warning("rows will be published again: %s", error)
            for changes, rows in load:
                changes.give_back(rows)
            return False
        return True
