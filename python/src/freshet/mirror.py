"""Keeps a cluster's tables equal to a model that is being trained.

A step only marks rows. A thread goes round the marks, copies rows out between two steps, so that it never sees
half an update, and publishes those that differ from what it published before. While it is behind, marks merge.

Marks make publishing prompt, and nothing rests on their being whole: PyTorch has many ways to change a weight that no
hook sees. So a flush compares every row, and between flushes the thread sweeps slowly through all of them.
"""

import contextlib
import dataclasses
import itertools
import logging
import math
import sys
import threading
import time
import traceback
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Protocol, Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Positions
from freshet.batch import Batch
from freshet.changes import Changes
from freshet.errors import FreshetError
from freshet.interrupts import Condition
from freshet.owner import Owner
from freshet.publisher import Publisher
from freshet.table import find_table

#: About the most weights copied between two steps, which bounds both the memory used and the next step's wait.
_LOAD = 4 << 20
#: The seconds in which the sweep goes through all rows, unless that would take more weights a second than _SWEEP_RATE.
_SWEEP_PERIOD = 20.0
_SWEEP_RATE = 16 << 20
#: How long dense layers must lie still to count as whole, if no step begins meanwhile.
_STILL = 0.1
#: After how long without a copy that counts as whole the user is told.
_WARN_AFTER = 60.0
#: How long leaving waits for the origin to answer what has already been sent.
_LINGER = 10.0
#: More RuntimeErrors than this, while leaving, are not from the ends of a DataLoader's workers.
_MOST_WORKERS = 256

#: Is given each batch that the origin has acknowledged, and its rows' versions.
OnPublished: TypeAlias = Callable[[Batch, NDArray[np.uint64]], None]
_Load: TypeAlias = list[tuple[Changes, Positions]]
_Copies: TypeAlias = list[tuple[Changes, Positions, NDArray[np.float32]]]
#: The one row of a dense table.
_LAYER = np.zeros(1, np.intp)

_log = logging.getLogger("freshet")


class Description(Protocol):
    """Says how the weights of a dense table are laid out."""

    def publish(self, publisher: Publisher, withdrawn: threading.Event) -> None:
        """Returns once the origin has it. Raises ValueError if rankers could take the weights for another module's."""


class Mirror:
    """Made by freshet.torch.attach or freshet.torchrec.attach. Call it from the thread that trains.

    An origin that is away is waited for. Anything else, such as being fenced or a weight that is NaN, ends the
    publishing, and is raised by the next step or flush.
    """

    def __init__(
        self,
        publisher: Publisher,
        tables: Sequence[Changes],
        layouts: Mapping[Changes, Description],
        checkpoint_is_loading: Callable[[], bool],
        *,
        every: float,
        dense_every: float,
        initial: bool,
        on_published: OnPublished | None = None,
    ) -> None:
        """layouts has an entry for each dense table. Nothing runs until _start."""
        #: How many rows the origin has acknowledged.
        self.published = 0
        self._owner = Owner()
        self._publisher = publisher
        self._tables = tables
        self._layouts = layouts
        self._checkpoint_is_loading = checkpoint_is_loading
        self._every, self._dense_every = every, dense_every
        self._on_published = on_published
        self._loading = initial  # until the whole model has been published once
        self._swept = dict.fromkeys(tables, time.monotonic())  # up to when each table has had its share of the sweep
        self._compared = 0.0  # the seconds that the thread has spent on copying, comparing and rounding
        self._unsteady_since = math.inf  # since when no copy of some dense layers has counted as whole
        self._closed = threading.Event()  # Once it is set, the publisher queues none of this mirror's rows.
        self._changed = Condition()  # guards what follows
        self._stepping = False
        self._open_steps = 0  # how many `with mirror.step()` blocks the trainer is in
        self._copying = False  # or waiting to, which holds back the next step
        self._waiting = 0  # how many callers wait here. While the trainer does, it is in the middle of no edit,
        self._mid_update = False  # unless it has made some of an update's steps, and is about to make another.
        self._torn = False  # an update was cut short for good
        self._owed: set[Changes] = set()  # dense tables for the trainer to copy as its next update begins
        self._copies: dict[Changes, NDArray[np.float32]] = {}  # those that it has made, until they are used
        self._flushes_asked = self._flushes_done = 0
        self._complete = False  # it was closed with all rows published
        self._failure: Exception | None = None
        for changes in tables:
            if initial:
                changes.mark_all()
            else:
                changes.assume_published(_most_rows(changes))
        self._thread = threading.Thread(target=self._run, name="freshet-mirror", daemon=True)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, failure: BaseException | None, __: object) -> None:
        """Waits until all is published, also for sys.exit and Ctrl-C. After an error the model may be bad: it stops."""
        if self._owner.is_elsewhere() or self._closed.is_set():
            if failure is None:
                self.close()
        elif failure is None or _is_request_to_stop(failure):
            self._close_through_signals(failure)
        else:
            _log.warning("the block was left by %r, so the model's last changes are not published", failure)
            self._stop(_LINGER)

    def _close_through_signals(self, request_to_stop: BaseException | None) -> None:
        """Gives up only at the second request to stop. A first that comes meanwhile is raised at the end.

        A RuntimeError is no such request. PyTorch raises one in this thread for each worker that a signal has ended.
        """
        raised: BaseException | None = None
        stops = int(request_to_stop is not None)
        try:
            for tries in itertools.count():
                try:
                    self._flush_for_good(None, request_to_stop)
                    break
                except BaseException as error:
                    stops += not isinstance(error, RuntimeError)
                    if stops > 1 or tries > _MOST_WORKERS or self._failure:
                        _log.warning("%r has stopped the mirror, so the model's last changes are not published", error)
                        raise
                    _log.warning("still publishing the model's last changes, in spite of %r", error)
                    raised = raised or error
        finally:
            self._stop(_LINGER)
        if raised and not request_to_stop:
            raise raised

    def mark(self, table: str) -> None:
        """Has a table compared now, and not only by the next sweep or flush, as after an edit through weight.data."""
        self._owner.check("mirror")
        known = find_table({changes.table.name: changes.table for changes in self._tables}, table)
        with self._changed:
            for changes in self._tables:
                if changes.table == known:
                    changes.suspect_all()

    def flush(self, timeout: float | None = 60) -> None:
        """Returns once the model, as it is now, is on the disks of two origin nodes.

        It compares every row, and the time that this takes does not count toward the timeout.
        """
        self._owner.check("mirror")
        with self._changed:
            self._stepping = False  # if still set, a step has raised
            self._flushes_asked += 1
            start, compared, left = time.monotonic(), self._compared, timeout
            try:
                while not self._wait(self._flush_has_ended, left):
                    assert timeout is not None
                    left = timeout - (time.monotonic() - start) + (self._compared - compared)
                    if left <= 0:
                        raise TimeoutError("some rows are still unpublished: `freshet status` may say why")
            finally:
                self._stepping = self._open_steps > 0 and not self._closed.is_set()
            self._check()

    def close(self, timeout: float | None = 60) -> None:
        """Flushes, and lets go of the model even if that fails. The publisher stays open.

        A call after one that failed fails too. To outlast an outage, call flush until it succeeds, or give no timeout.
        """
        self._owner.check("mirror")
        if self._complete:
            return
        if self._closed.is_set():
            raise self._failure or FreshetError(
                "the mirror was stopped before all its rows were published: attach a new one, with initial=True"
            )
        try:
            self._flush_for_good(timeout, sys.exception())
        finally:
            self._stop(_LINGER if timeout is None else min(timeout, _LINGER))

    def _flush_for_good(self, timeout: float | None, failure: BaseException | None) -> None:
        """The last flush. No step will mend dense layers that a signal has left half updated, so it leaves them out."""
        with self._changed:
            cut_short = failure and _is_request_to_stop(failure) and (self._stepping or _ended_a_load(failure))
            if cut_short and not self._torn and any(changes.table.dense for changes in self._tables):
                self._torn = True
                _log.warning("an update was cut short, so dense tables keep the last whole weights that they had")
        self.flush(timeout)
        self._complete = not self._torn

    def _start(self) -> None:
        self._thread.start()

    def _stop(self, linger: float) -> None:
        """No row is queued after this, so none lands over a later one of the same publisher.

        Other writers are not ordered with it, so it waits linger seconds until the rows that are on their way have
        landed or been cancelled.
        """
        with self._changed:
            self._closed.set()
            self._stepping = False
            self._changed.notify_all()
        deadline = time.monotonic() + linger
        if not self._publisher.withdraw(self._closed, linger):
            _log.warning("the origin has not answered for some rows that were sent, and may yet publish them")
        if self._thread.is_alive() and self._thread is not threading.current_thread():
            self._thread.join(max(deadline - time.monotonic(), 0))

    def _check(self) -> None:
        if self._failure:
            raise self._failure
        if self._closed.is_set():
            raise FreshetError("the mirror is closed: attach a new one")

    def _flush_has_ended(self) -> bool:
        return self._flushes_done == self._flushes_asked or self._failure is not None or self._closed.is_set()

    def _wait(self, until: Callable[[], object], timeout: float | None = None) -> bool:
        """Waits on the trainer's thread, with the lock held."""
        self._waiting += 1
        try:
            self._changed.notify_all()
            return bool(self._changed.wait_for(until, timeout))
        finally:
            self._waiting -= 1

    def _begin_step(self, *, begins_update: bool = True) -> None:
        """An update has several steps if several optimizers train the model."""
        self._owner.check("mirror")
        with self._changed:
            try:
                self._mid_update = not begins_update
                if self._copying:
                    self._wait(lambda: self._stepping or not self._copying)
            finally:
                self._mid_update = False
            self._check()
            while self._owed and begins_update and not self._stepping:
                changes = self._owed.pop()
                self._copies[changes] = changes.take(_LAYER)
                changes.mark(_LAYER)
            self._stepping = True
        for changes in self._tables:
            if not changes.table.dense:
                changes.notice_edits()

    def _end_step(self) -> None:
        """The step's rows must have been marked."""
        try:
            for changes in self._tables:
                if not changes.table.dense:
                    changes.accept_edits()
        finally:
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
                if not self._closed.is_set():
                    _log.error("publishing has stopped: %s", error)
                    self._failure = error
                self._changed.notify_all()

    def _go_round(self) -> None:
        due = dense_due = -math.inf
        while True:
            with self._changed:
                self._changed.wait_for(
                    lambda: self._flushes_asked > self._flushes_done or self._closed.is_set(),
                    max(due - time.monotonic(), 0),
                )
                flushes, now = self._flushes_asked, time.monotonic()
                flushing = flushes > self._flushes_done
            with_dense = now >= dense_due or flushing
            due, dense_due = now + self._every, now + self._dense_every if with_dense else dense_due
            if self._round(with_dense=with_dense, flushing=flushing):
                self._loading = False
                with self._changed:
                    self._flushes_done = flushes
                    self._changed.notify_all()

    def _round(self, *, with_dense: bool, flushing: bool) -> bool:
        """Reports whether all that was marked at the start, or when flushing every row, is now published."""
        with self._between_steps():
            for changes in self._tables:
                changes.follow_shape()
                if flushing:
                    changes.mark_all()
                elif not changes.table.dense:
                    changes.notice_edits()
                elif with_dense:  # A forward pass changes BatchNorm's statistics, and leaves no trace.
                    changes.suspect_all()
        self._mark_sweep()
        load: _Load = []
        weights, whole = 0, True
        for changes in self._tables:
            for rows in changes.marked(most=_most_rows(changes)):
                load.append((changes, rows))
                weights += len(rows) * changes.source.dimension
                if weights >= _LOAD:
                    whole &= self._publish(load, flushing)
                    load, weights = [], 0
        return (not load or self._publish(load, flushing)) and whole

    def _mark_sweep(self) -> None:
        """Marks each table's next rows, as many as are due by now."""
        sparse = [changes for changes in self._tables if not changes.table.dense and changes.rows]
        period = max(_SWEEP_PERIOD, sum(changes.rows * changes.source.dimension for changes in sparse) / _SWEEP_RATE)
        now = time.monotonic()
        for changes in sparse:
            if count := int(changes.rows * (now - self._swept[changes]) / period):
                self._swept[changes] = max(self._swept[changes] + count * period / changes.rows, now - period)
                for rows in changes.sweep(count, _most_rows(changes)):
                    changes.mark(rows)

    def _publish(self, load: _Load, flushing: bool) -> bool:
        start = time.monotonic()
        taken, complete = self._copy(load)
        batches = [
            changes.batch(
                rows, weights, self._publisher.grid(changes.table.name), bulk=self._loading, flushing=flushing
            )
            for changes, rows, weights in taken
        ]
        self._compared += time.monotonic() - start
        try:
            for (changes, _, _), batch in zip(taken, batches, strict=True):
                if len(batch.ids) and changes in self._layouts:  # Each time, since a drop or a restore may lose it.
                    self._layouts[changes].publish(self._publisher, self._closed)
            self._send([batch for batch in batches if len(batch.ids)])
        except TimeoutError as error:
            _log.warning("rows will be published again: %s", error)
            for (changes, _, _), batch in zip(taken, batches, strict=True):
                changes.give_back(batch.ids.astype(np.intp) - changes.source.first_id)
            return False
        return complete

    def _send(self, batches: list[Batch]) -> None:
        receipts = [self._publisher.submit_batch(dataclasses.replace(b, withdrawn=self._closed)) for b in batches]
        for batch, receipt in zip(batches, receipts, strict=True):
            versions = receipt.wait()
            self.published += len(versions)
            if self._on_published:
                self._on_published(batch, versions)

    def _copy(self, load: _Load) -> tuple[_Copies, bool]:
        """Copies rows out, and reports whether that was all. Those that may be in the middle of an edit stay marked.

        Dense layers that never lie still, as while BatchNorm sees batches, are left for the trainer to copy.
        """
        with self._between_steps():
            taken, unsteady = self._take(load)
            copies, complete = [], True
            for changes, rows, weights in taken:
                earlier = self._copies.pop(changes, None)
                self._owed.discard(changes)
                if changes not in unsteady:
                    copies.append((changes, rows, weights))
                elif earlier is not None:
                    copies.append((changes, rows, earlier))
                elif not (self._torn and changes.table.dense):
                    changes.mark(rows)
                    complete = False
                    if changes.table.dense:
                        self._owed.add(changes)
                        self._warn_if_never_steady(changes)
            if complete and any(changes.table.dense for changes, _ in load):
                self._unsteady_since = math.inf
            return copies, complete

    def _take(self, load: _Load) -> tuple[_Copies, set[Changes]]:
        """Copies rows out between steps, and names the tables whose copies may not be whole.

        Outside its steps the trainer may be loading a checkpoint, or editing dense layers one tensor after another.
        A copy is whole if the trainer waits here between two updates. Otherwise layers have to lie still for a while.
        """
        dense = {changes: changes.source.revision() for changes, _ in load if changes.table.dense}
        taken = [(changes, rows, changes.take(rows)) for changes, rows in load]
        if not self._waiting:
            moved = {c: weights for c, rows, weights in taken if c in dense and c.moved(rows, weights)}
            if not self._changed.wait_for(lambda: self._waiting > 0 or self._closed.is_set(), _STILL if moved else 0):
                if self._checkpoint_is_loading():
                    return taken, {changes for changes, _ in load}
                return taken, {
                    changes
                    for changes, weights in moved.items()
                    if self._torn
                    or changes.take(_LAYER).tobytes() != weights.tobytes()
                    or changes.source.revision() != dense[changes]
                }
            self._check()
            taken = [(changes, rows, changes.take(rows)) for changes, rows in load]
        return taken, set(dense) if self._mid_update or self._torn else set()

    def _warn_if_never_steady(self, changes: Changes) -> None:
        now = time.monotonic()
        self._unsteady_since = min(self._unsteady_since, now)
        if now - self._unsteady_since > _WARN_AFTER:
            self._unsteady_since = now
            _log.warning(
                "table %r is not being published, because its weights keep changing outside any step: "
                "put each update inside `with mirror.step():`",
                changes.table.name,
            )


def _most_rows(changes: Changes) -> int:
    return max(_LOAD // changes.source.dimension, 1)


def _is_request_to_stop(failure: BaseException) -> bool:
    """sys.exit or Ctrl-C, or the RuntimeError that PyTorch adds if the signal has also ended its workers."""
    if isinstance(failure, RuntimeError) and failure.__context__:
        return _is_request_to_stop(failure.__context__)
    return not isinstance(failure, Exception)


def _ended_a_load(failure: BaseException | None) -> bool:
    """Whether it came out of load_state_dict, or was raised in handling one that did."""
    if failure is None:
        return False
    names = (frame.f_code.co_name for frame, _ in traceback.walk_tb(failure.__traceback__))
    return "load_state_dict" in names or _ended_a_load(failure.__context__)
