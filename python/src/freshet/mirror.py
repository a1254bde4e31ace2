"""Keeps a cluster's tables equal to a model that is being trained.

A step only marks rows. A thread goes round the marks, copies rows out between two steps, so that it never sees
half an update, and publishes those that differ from what it published before. While it is behind, marks merge.

Marks make publishing prompt, and nothing rests on their being whole: PyTorch has many ways to change a weight that no
hook sees. So a flush compares every row, and between flushes the thread sweeps slowly through all of them.

Dense layers must be whole, and only the trainer knows when they are. So the thread never publishes them from the model,
but from snapshots that the trainer takes in its own calls: in attach, mark and flush, and around each update.
While an update is open only a flush takes one, or a close that no exception has led to. A flush, a close or the end of
a block that leaves any change out raises.
"""

import asyncio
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
from typing import Protocol, Self, TypeAlias, cast

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Positions
from freshet.batch import Batch
from freshet.changes import Changes, DenseSource, Snapshot
from freshet.errors import FreshetError
from freshet.interrupts import Condition, came_from_a_signal, in_signal_handler
from freshet.owner import Owner
from freshet.publisher import Publisher
from freshet.table import Table, find_table

THREAD_NAME = "freshet-mirror"
#: About the most weights copied between two steps, which bounds both the memory used and the next step's wait.
_LOAD = 4 << 20
#: The seconds in which the sweep goes through all rows, unless that would take more weights a second than _SWEEP_RATE.
_SWEEP_PERIOD = 20.0
_SWEEP_RATE = 16 << 20
#: How long dense layers must stay as an update left them. A trainer may go on to clip or normalise them.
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


class _LeftOutError(FreshetError):
    """A mirror has ended without a dense table's last changes."""


class _LeftOutAtExitError(_LeftOutError, SystemExit):
    pass


class _LeftOutAtInterruptError(_LeftOutError, KeyboardInterrupt):
    pass


class Description(Protocol):
    """Says how the weights of a dense table are laid out."""

    def publish(
        self, publisher: Publisher, values: NDArray[np.uint8], towers: Mapping[Table, int], withdrawn: threading.Event
    ) -> None:
        """Returns once the origin has it for these weights. Raises ValueError if the table has another for as many.

        towers has the number of weights of each of the mirror's dense tables.
        """

    def adopt(self, publisher: Publisher, towers: Mapping[Table, int], withdrawn: threading.Event) -> None:
        """As publish, for the weights that the origin has, if they are those of the module as it was attached."""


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
        self._to_adopt = [] if initial else list(layouts.values())  # An earlier release may not have described them.
        self._swept = dict.fromkeys(tables, time.monotonic())  # up to when each table has had its share of the sweep
        self._compared = 0.0  # the seconds that the thread has spent on copying, comparing and rounding
        self._closed = threading.Event()  # Once it is set, the publisher queues none of this mirror's rows.
        self._changed = Condition()  # guards what follows
        self._stepping = False
        self._open_steps = 0  # how many `with mirror.step()` blocks the trainer is in
        self._copying = False  # or waiting to, which holds back the next step
        self._waiting = 0  # how many callers wait here. While the trainer does, it is loading no checkpoint.
        self._torn = False  # an update was cut short for good
        self._whole: dict[Changes, Snapshot] = {}  # each dense table's newest weights that are known to be whole
        self._whole_at: dict[Changes, float] = {}  # when those came, until the user is told that they are old
        self._pinned_at = time.monotonic()  # likewise, for the tensors that have embeddings' rows
        self._ended: dict[Changes, Snapshot] = {}  # newer ones, as an update left them
        self._flushes_asked = self._flushes_done = 0
        self._complete = False  # it was closed with all rows published
        self._failure: Exception | None = None
        for changes in tables:
            if initial:
                changes.mark_all()
            else:
                changes.assume_published(_most_rows(changes))
        self._take_as_whole()
        self._thread = threading.Thread(target=self._run, name=THREAD_NAME, daemon=True)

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
                    self._complete = self._flush(None, request_to_stop)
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
        if not self._complete:
            raise _left_out(request_to_stop) from request_to_stop
        if raised and not request_to_stop:
            raise raised

    def mark(self, table: str) -> None:
        """Says that an edit by hand is finished, so that it need not wait for the next sweep, step or flush.

        It does not say that an update is: a dense table that awaits an optimizer's step goes on waiting, until a
        second edit of it is finished. That one counts as the next update.
        """
        self._owner.check("mirror")
        known = find_table({changes.table.name: changes.table for changes in self._tables}, table)
        with self._changed:
            for changes in self._tables:
                if changes.table == known:
                    if known.dense and not (self._stepping or in_signal_handler()):
                        self._note_mark(changes)
                        if not self._is_mid_update(changes):
                            self._set_whole(changes, _snapshot(changes))
                    if not in_signal_handler():
                        changes.source.pin()
                    changes.suspect_all()

    def flush(self, timeout: float | None = 60) -> None:
        """Returns once the model, as it is now, is on the disks of two origin nodes.

        It compares every row, and the time that this takes does not count toward the timeout.
        In a signal's handler that has come in the middle of an update, it publishes what is whole, and then raises.
        """
        self._owner.check("mirror")
        self._flush(timeout, None)

    def _flush(self, timeout: float | None, leaving: BaseException | None) -> bool:
        """Reports whether dense tables are published as they are. If they may be half updated, they are not."""
        with self._changed:
            interrupted, was_stepping = in_signal_handler(), self._stepping
            self._torn |= leaving is not None and self._was_cut_short(leaving)
            if not interrupted:
                self._pin()
            behind = self._fall_back() if self._torn or interrupted else []
            left_out = bool(behind) or any(changes.source.needs_pinning() for changes in self._tables)
            if not behind:
                self._take_as_whole()
            self._stepping = False  # if still set, a step has raised or is interrupted
            self._flushes_asked += 1
            start, compared, left = time.monotonic(), self._compared, timeout
            try:
                while not self._wait(self._flush_has_ended, left):
                    assert timeout is not None
                    left = timeout - (time.monotonic() - start) + (self._compared - compared)
                    if left <= 0:
                        raise TimeoutError("some rows are still unpublished: `freshet status` may say why")
            finally:
                goes_on = self._step_goes_on() or (interrupted and was_stepping)
                self._stepping = goes_on and not self._closed.is_set()
            self._check()
            if interrupted and left_out:
                raise FreshetError(
                    "a signal came in the middle of an update, so some tables were published as they were before it: "
                    "have the handler set a flag, and flush or close between two updates"
                )
            return not behind

    def _step_goes_on(self) -> bool:
        """Whether the caller is in a step whose end the mirror is sure to hear."""
        return self._open_steps > 0

    def _was_cut_short(self, leaving: BaseException) -> bool:
        """A signal or an error may come anywhere, and so also in an edit by hand."""
        return self._stepping or self._is_mid_update() or not _is_a_chosen_exit(leaving)

    def _fall_back(self) -> list[Snapshot]:
        """Returns the last whole weights of the dense tables that have changed since."""
        for changes, ended in list(self._ended.items()):
            self._set_whole(changes, ended if ended.has_the_parameters() else self._whole[changes])
        behind = [whole for whole in self._whole.values() if not whole.is_current()]
        if behind:
            _log.warning("an update may have been cut short, so dense tables keep the last whole weights that they had")
        return behind

    def _is_mid_update(self, changes: Changes | None = None) -> bool:
        """Whether that dense table, or any for None, has had some of an update's steps, and not all."""
        return False

    def _between_updates(self) -> list[Changes]:
        """A dense table whose update is open holds back no other: it may never be trained again."""
        return [changes for changes in self._layouts if not self._is_mid_update(changes)]

    def _note_mark(self, changes: Changes) -> None:
        """The trainer has finished an edit of a dense table, outside any step."""

    def _pin(self) -> None:
        self._pinned_at = time.monotonic()
        for changes in self._tables:
            changes.source.pin()

    def _take_as_whole(self) -> None:
        for changes in self._layouts:
            self._set_whole(changes, _snapshot(changes))

    def _set_whole(self, changes: Changes, snapshot: Snapshot) -> None:
        self._ended.pop(changes, None)
        self._whole[changes], self._whole_at[changes] = snapshot, time.monotonic()

    def close(self, timeout: float | None = 60) -> None:
        """Flushes, and lets go of the model even if that fails. The publisher stays open.

        A call after one that failed fails too. To outlast an outage, call flush until it succeeds, or give no timeout.
        While an exception is being handled, it publishes what is known to be whole, and raises if that is not all.
        """
        self._owner.check("mirror")
        if self._complete:
            return
        if self._closed.is_set():
            raise self._failure or FreshetError(
                "the mirror was stopped before all its rows were published: attach a new one, with initial=True"
            )
        try:
            self._complete = self._flush(timeout, sys.exception() or _why_the_program_ends())
        finally:
            self._stop(_LINGER if timeout is None else min(timeout, _LINGER))
        if not self._complete:
            raise _left_out(None)

    def _start(self) -> None:
        self._thread.start()

    def _stop(self, linger: float) -> None:
        """No row is queued after this, so none lands over a later one of the same publisher.

        Other writers are not ordered with it, so it waits linger seconds until the rows that are on their way have
        landed or been cancelled, and after that until they have expired.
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
            if begins_update and not self._stepping:
                for changes in self._between_updates():
                    self._set_whole(changes, _snapshot(changes))
            if self._copying:
                self._wait(lambda: self._stepping or not self._copying)
            self._check()
            self._stepping = True
        self._pin()
        for changes in self._tables:
            if not changes.table.dense:
                changes.notice_edits()

    def _end_step(self, *, ends_update: bool) -> None:
        """The step's rows must have been marked."""
        try:
            for changes in self._tables:
                if not changes.table.dense:
                    changes.accept_edits()
            self._pin()
            if ends_update:  # The thread looks at these only between steps.
                self._ended |= {changes: _snapshot(changes) for changes in self._between_updates()}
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
        except BaseException as error:
            with self._changed:
                if not self._closed.is_set():
                    self._failure = _as_failure(error)
                    _log.error("publishing has stopped: %s", self._failure)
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
            if with_dense:
                self._warn_of_what_waits()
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
        done = (not load or self._publish(load, flushing)) and whole and self._adopt()
        return done and (not flushing or self._confirm())

    def _confirm(self) -> bool:
        """Reports whether the origin has answered. What it acknowledged counts only if no fence has come since."""
        try:
            self._publisher._confirm([changes.table for changes in self._tables], self._closed)
        except TimeoutError as error:
            _log.warning("the origin will be asked again whether it still has what was published: %s", error)
            return False
        return True

    def _adopt(self) -> bool:
        """Reports whether that is done. A tower that never changes would otherwise stay unloadable."""
        while self._to_adopt:
            try:
                self._to_adopt[-1].adopt(self._publisher, self._towers(), self._closed)
            except TimeoutError as error:
                _log.warning("a tower will be described again: %s", error)
                return False
            except ValueError as error:
                _log.warning("rankers cannot load a tower that the cluster has: %s", error)
            self._to_adopt.pop()
        return True

    def _towers(self) -> dict[Table, int]:
        return {changes.table: changes.source.dimension for changes in self._layouts}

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
        towers = self._towers()
        try:
            for (changes, _, _), batch in zip(taken, batches, strict=True):
                if len(batch.ids) and batch.values is not None and changes in self._layouts:
                    # Layers cross a link in the order of their publishes, so no other tower may come between these two.
                    self._layouts[changes].publish(self._publisher, batch.values[0], towers, self._closed)
                    self._send([batch])
            self._send([batch for batch in batches if len(batch.ids) and not batch.table.dense])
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
                try:
                    self._on_published(batch, versions)
                except TimeoutError as error:  # It would pass for the origin's, and have the rows sent again.
                    raise FreshetError(f"on_published raised {error!r}: catch that in it") from error

    def _copy(self, load: _Load) -> tuple[_Copies, bool]:
        """Copies rows out, and reports whether that was all. While a checkpoint is loading, embeddings stay marked."""
        with self._between_steps():
            dense = [changes for changes, _ in load if changes.table.dense]
            self._accept_ended(dense)
            layers = [(changes, _LAYER, changes.take(_LAYER, self._whole[changes])) for changes in dense]
            taken = [(changes, rows, changes.take(rows)) for changes, rows in load if not changes.table.dense]
            if taken and not self._waiting and self._checkpoint_is_loading():
                for changes, rows, _ in taken:
                    changes.mark(rows)
                return layers, False
            return taken + layers, True

    def _accept_ended(self, dense: list[Changes]) -> None:
        """The trainer may be idle. What its last update left is whole, unless it has gone on to edit that by hand."""
        if any(changes in self._ended and self._ended[changes].has_the_parameters() for changes in dense):
            trainer_came = self._changed.wait_for(lambda: self._waiting > 0 or self._closed.is_set(), _STILL)
            self._check()
            for changes in dense:
                if not trainer_came and (ended := self._ended.get(changes)) and ended.has_the_parameters():
                    self._set_whole(changes, ended)

    def _warn_of_what_waits(self) -> None:
        long_ago, waiting = time.monotonic() - _WARN_AFTER, []
        if self._pinned_at < long_ago and (waiting := [c for c in self._tables if c.source.needs_pinning()]):
            self._pinned_at = math.inf
        for changes, whole in self._whole.items():
            if self._whole_at[changes] < long_ago and not self._ended.get(changes, whole).is_current():
                self._whole_at[changes] = math.inf
                waiting.append(changes)
        for changes in waiting:
            _log.warning(
                "the newest weights of table %r wait for the next step or flush, because nothing says that they are "
                "whole: put each update inside `with mirror.step():`, or call mirror.mark after it",
                changes.table.name,
            )


def _as_failure(error: BaseException) -> Exception:
    """Raised as it is, a callback's sys.exit would end the trainer with status 0, and its last changes unpublished."""
    if isinstance(error, Exception):
        return error
    failure = FreshetError(f"{error!r} ended the mirror's thread: have on_published set a flag for the trainer instead")
    failure.__cause__ = error
    return failure


def _snapshot(changes: Changes) -> Snapshot:
    return cast(DenseSource, changes.source).snapshot()


def _most_rows(changes: Changes) -> int:
    return max(_LOAD // changes.source.dimension, 1)


def _left_out(request_to_stop: BaseException | None) -> FreshetError:
    """It is still that request too, so that the trainer's own clauses for one run, and may save a checkpoint."""
    message = (
        "the trainer may have been stopped in the middle of an update, so some tables were published as they were "
        "before it: if the model is whole, call flush before close or sys.exit, or attach a new mirror"
    )
    if isinstance(request_to_stop, BaseExceptionGroup):
        request_to_stop = request_to_stop.subgroup(SystemExit) or request_to_stop.subgroup(KeyboardInterrupt)
    while isinstance(request_to_stop, BaseExceptionGroup):
        request_to_stop = request_to_stop.exceptions[0]
    if isinstance(request_to_stop, SystemExit):
        error = _LeftOutAtExitError(message)
        error.code = request_to_stop.code or message  # Python prints a text, and ends with status 1.
        return error
    if isinstance(request_to_stop, KeyboardInterrupt):
        return _LeftOutAtInterruptError(message)
    return _LeftOutError(message)


def _is_request_to_stop(failure: BaseException) -> bool:
    """sys.exit, Ctrl-C or a cancellation, or the RuntimeError that PyTorch adds if a signal has also ended its workers.

    Not all that is no Exception: torch.distributed.checkpoint raises a BaseException for any failure.
    through has the ids of those that led to one. One that is raised out of its group has that as its context.
    """
    pending: list[tuple[BaseException, tuple[int, ...]]] = [(failure, ())]
    while pending:  # A chain may be too long for recursion.
        error, through = pending.pop()
        if id(error) in through:
            return False
        through += (id(error),)
        if isinstance(error, BaseExceptionGroup):  # as Trio and AnyIO raise what their tasks did
            pending += [(each, through) for each in error.exceptions]
        elif isinstance(error, RuntimeError | _LeftOutError) and error.__context__:  # as from another mirror's block
            pending.append((error.__context__, through))
        elif not isinstance(error, SystemExit | KeyboardInterrupt | GeneratorExit | asyncio.CancelledError):
            return False
    return True


def _why_the_program_ends() -> BaseException | None:
    """For a call from atexit. By then nothing tells an ordinary end from a signal's sys.exit during an edit."""
    if threading.main_thread().is_alive() or threading.current_thread() is not threading.main_thread():
        return None
    return BaseException("the program has ended, for a reason that is not known")


def _is_a_chosen_exit(leaving: BaseException) -> bool:
    """Whether the trainer itself called sys.exit, outside load_state_dict, and for no signal or error."""
    names = (frame.f_code.co_name for frame, _ in traceback.walk_tb(leaving.__traceback__))
    return (
        isinstance(leaving, SystemExit)
        and not isinstance(leaving, _LeftOutError)
        and leaving.__context__ is None
        and "load_state_dict" not in names
        and not came_from_a_signal(leaving)
    )
