"""Keeps a cluster's tables equal to a model that is being trained.

Only the trainer knows when its weights are whole. So they are read only by the trainer's own thread, at a safe moment:
attach, flush, mark, the end of a `with mirror.step():` block, and those that torch/moments.py finds in an unchanged
training loop. At each, the mirror copies what has changed, and hands the copies to the thread in sender.py.

A safe moment costs little, because it copies only:

  - each dense table;
  - the rows that steps have marked, if the sender has room. Otherwise they stay marked, and marks merge;
  - a small table whole, if any of its rows may have moved;
  - at most once in `every` seconds, a share of the backlog: the rows that found no room, large tables in which any row
    may have moved, and the next rows of a slow sweep.

Marks make publishing prompt, and nothing rests on their being complete: a flush compares every row.
"""

import contextlib
import itertools
import logging
import math
import sys
import time
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence, Set
from contextlib import AbstractContextManager
from typing import Protocol, Self

from freshet.arrays import Positions
from freshet.changes import CHUNK, Changes, Copy, SlotChanges, Snapshot, size_of_copy
from freshet.errors import CapacityError, FreshetError
from freshet.exit_status import failing_the_program_if_ignored
from freshet.first_publish import Share
from freshet.interrupts import in_signal_handler
from freshet.lag import earliest
from freshet.lag_reporter import Reported
from freshet.leaving import is_a_chosen_exit, is_request_to_stop, left_out, why_the_program_ends
from freshet.owner import Owner
from freshet.proofs import ANY_SIZE, Proofs, proven_by
from freshet.publisher import Publisher
from freshet.releases import name_in
from freshet.sender import LAYER, Description, Options, RowQueue, Sender, TowerQueue
from freshet.slots import SlotMap
from freshet.succession import (
    Lineage,
    Part,
    check_extra_rows,
    check_same_parts,
    check_same_rows,
    ids_after_gaps,
    is_grown_checkpoint,
    refusal,
)
from freshet.table import Table, find_table

#: The seconds in which the sweep goes through all rows, unless that would take more weights a second than _SWEEP_RATE.
_SWEEP_PERIOD = 20.0
_SWEEP_RATE = 4 << 20
#: However large the tables are, it goes fast enough to take no longer than this: a third of the default bound.
_LONGEST_SWEEP = 300.0
#: How long attach, or a trainer that is catching up, waits for an origin that takes nothing.
_STALL = 5.0
#: Safe moments that are further apart than this are too few to work a backlog off in shares.
_RARE = 5.0
#: How long leaving waits for the origin to answer what has already been sent.
_LINGER = 10.0
#: More RuntimeErrors than this, while leaving, are not from the ends of a DataLoader's workers.
_MOST_WORKERS = 256

_numbers = itertools.count()
_log = logging.getLogger("freshet")


class _OtherRowsError(FreshetError):
    """A flush has found that rows of the model have expired, or been imported over. Trying again does not help."""


class RowSource(Protocol):
    """An embedding table in the trainer, or this process's shard of one, with marks on the rows that need copying."""

    table: Table
    first_id: int
    rows: int
    #: Whether it has the table's last row.
    is_last_shard: bool
    #: Which raw id each row has, or None if its number is its id.
    slots: SlotMap | None
    lineage: Lineage

    def look(self) -> None:
        """Finds the weights in the model. Raises ValueError if they have changed in a way that cannot be followed."""

    def mark_all(self) -> None: ...

    def mark_slots(self, slots: Positions) -> None: ...

    def marked_since(self) -> float | None:
        """When the oldest mark in its backlog was made. The sweep's do not count."""

    def mark_next(self, rows: int) -> None:
        """Marks some more rows, going round the table from call to call."""

    def copy_some(self, rows: Positions) -> Copy:
        """Copies those rows, and changes no mark."""

    def copy_whole(self, room: int) -> list[Copy]:
        """Copies the table if all its rows are marked and it is small, and otherwise nothing."""

    def copy_recent(self, room: int) -> list[Copy]:
        """Copies the rows that steps have marked since the last call. Those without room join the backlog."""

    def copy_backlog(self, room: int) -> list[Copy]:
        """Copies other marked rows. It goes on where the last call ended, so no row waits behind busier ones."""

    def copy_deferred(self, room: int) -> list[Copy]:
        """Copies only those rows of the backlog that steps have marked."""

    def has_backlog(self) -> bool: ...


class TowerSource(Protocol):
    """A module that travels as the one row of a dense table."""

    table: Table
    size: int
    description: Description
    lineage: Lineage

    def snapshot(self) -> Snapshot:
        """Raises ValueError if the module has changed in a way that cannot be followed."""

    def parts(self) -> list[Part]:
        """The tensors of its lineage, in their order."""

    def unlearnt_parts(self) -> list[Part]:
        """Its statistics that are as they were built."""


class Device(Protocol):
    def note_work(self) -> None:
        """The trainer may have queued changes to weights, which the device has yet to make."""

    def in_order(self) -> AbstractContextManager[None]:
        """Copies that are made inside come after all such changes, and before any later ones."""

    def is_recording(self) -> bool:
        """Whether work is being captured in a graph, and not run."""

    def finish_copies(self) -> None:
        """Waits until the copies are made."""

    def free_spare_memory(self) -> None: ...


class Watchdog(Protocol):
    def note_training(self) -> None:
        """Raises ValueError if weights have kept changing since the last reset."""

    def reset(self) -> None: ...

    def excuse(self, table: str) -> None: ...


class Mirror:
    """Made by freshet.torch.attach or freshet.torchrec.attach. Call it from the thread that trains.

    An origin that is away is waited for. Anything else, such as being fenced or a weight that is NaN, ends the
    publishing, and is raised by the next step or flush.
    """

    def __init__(
        self,
        publisher: Publisher,
        embeddings: Sequence[RowSource],
        towers: Sequence[TowerSource],
        device: Device,
        watchdog: Watchdog,
        share: Share,
        options: Options,
    ) -> None:
        """Nothing runs, and the model is not touched, until _start."""
        self._owner = Owner()
        self._number = next(_numbers)
        self._release = publisher.release
        self._lag_reporter = publisher._lag_reporter
        self._device = device
        self._watchdog = watchdog
        self._options = options
        self._embeddings: dict[RowSource, RowQueue] = {}
        # Smallest first, so that large tables get the room that small ones leave.
        for source in sorted(embeddings, key=lambda source: source.rows * source.table.dimension):
            self._embeddings[source] = RowQueue(_changes_of(source), source.rows)
        #: For those that had no proof at attach, how many rows they may have before they replace one that was kept.
        self._most_rows: dict[RowSource, float] = {}
        #: The limits of their proofs, if they have kept rows.
        self._limits: dict[Lineage, int] = {}
        self._slot_maps = {source: source.slots for source in embeddings if source.slots}
        self._towers = {tower: TowerQueue(Changes(tower.table), tower.description, tower.size) for tower in towers}
        self._tables = {table.name: table for table in share.tables}  # Any rank may mark any of them.
        self._publisher = publisher
        self._is_sharded = share.ranks > 1
        self._proofs = Proofs(
            publisher._origin, [each.lineage for each in embeddings] + [each.lineage for each in towers]
        )
        queues = list(self._embeddings.values()), list(self._towers.values())
        self._sender = Sender(publisher, *queues, share, self._proofs, options)
        # The ttls of these should wait for it if it dies. Ranks stop together, so the first stands for all.
        trained = [table.name for table in share.tables if not table.dense and share.rank == 0]
        self._reported = Reported(self._sender.behind, trained, lambda: self._is_flushed)
        self._is_flushed = False
        self._hooks = contextlib.ExitStack()
        self._swept = dict.fromkeys(embeddings, time.monotonic())  # up to when each has had its share of the sweep
        self._backlog_due = -math.inf
        self._safe_at = time.monotonic()  # the last safe moment
        self._open_blocks = 0  # how many `with mirror.step()` blocks the trainer is in
        self._cut_short = False  # A block has raised since the last safe moment.
        self._complete = False  # It was closed with all rows published.
        self._finished = False  # It was closed on purpose, though rows may have expired or found no room.

    @property
    def published(self) -> int:
        """How many rows the origin has acknowledged."""
        return self._sender.published

    @property
    def behind(self) -> float:
        """The age, in seconds, of the oldest step or mark whose embeddings' rows are not all acknowledged, or zero."""
        return self._sender.behind()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, failure: BaseException | None, __: object) -> None:
        """Waits until all is published, also for sys.exit and Ctrl-C. After an error the model may be bad: it stops."""
        if self._owner.is_elsewhere() or self._sender.closed.is_set():
            if failure is None:
                self.close()
        elif failure is None or is_request_to_stop(failure):
            with failing_the_program_if_ignored(self._number):
                self._close_through_signals(failure)
        else:
            kind = type(failure).__name__
            _log.warning("the block was left by %s (%s), so the model's last changes are not published", kind, failure)
            self._stop(_LINGER)

    @contextlib.contextmanager
    def step(self) -> Iterator[None]:
        """Holds one whole update. Nothing is read inside the block, and its ordinary end is a safe moment."""
        self._check()
        if not self._open_blocks:
            self._begin_block()
        self._open_blocks += 1
        try:
            yield
        except StopIteration:  # A pipeline has run out of batches, which it finds between two updates.
            raise
        except BaseException:
            self._cut_short = True
            raise
        finally:
            self._open_blocks -= 1
            self._note_change()
        if self._open_blocks or self._sender.closed.is_set() or self._device.is_recording():
            return
        self._cut_short = False
        self._end_block()
        self._proofs.note_update()
        if self._is_mid_update():
            self._note_training()
        else:
            self._safe_moment()

    def mark(self, table: str) -> None:
        """Says that an edit of a table by hand is finished, so that it need not wait for the sweep or a flush.

        In the middle of an update, the table still waits for the next safe moment.
        """
        self._owner.check("mirror")
        table = name_in(self._release, table)
        known = find_table(self._tables, table)
        embeddings = [source for source in self._embeddings if source.table == known]
        for source in embeddings:
            source.mark_all()
        if self._sender.closed.is_set():
            return
        self._is_flushed = False
        self._declare_edits(table)
        if self._is_mid_update() or in_signal_handler():
            self._note_change()
            self._note_training()
            return
        self._watchdog.excuse(table)
        self._note_training()
        marked_at = time.monotonic()
        with self._reading(embeddings):
            self._copy_changes(embeddings, [tower for tower in self._towers if tower.table == known])
            self._copy_share_of_backlog(embeddings)
        if embeddings:
            self._sender.note_edit_queued(marked_at)
        if any(source.marked_since() for source in embeddings):  # Some rows have found no room.
            self._sender.note_change()

    def flush(self, timeout: float | None = 60) -> None:
        """Returns once the model, as it is now, is on the disks of two origin nodes.

        It compares every row, and neither that nor the pacing of a first publish counts toward the timeout.
        A signal's handler may run in the middle of an update. There it publishes the model as it was at the last safe
        moment, and raises if the model has changed since. After a CapacityError the mirror goes on.
        """
        self._owner.check("mirror")
        with failing_the_program_if_ignored(self._number):
            if not self._flush(timeout, None):
                raise left_out(None)
        self._is_flushed = True

    def close(self, timeout: float | None = 60) -> None:
        """Flushes, and lets go of the model even if that fails. The publisher stays open.

        A call after one that failed fails too. To outlast an outage, call flush until it succeeds, or give no timeout.
        While an exception is being handled, it publishes what is known to be whole, and raises if that is not all.
        """
        self._owner.check("mirror")
        with failing_the_program_if_ignored(self._number):
            self._close(timeout)

    def _close(self, timeout: float | None) -> None:
        if self._complete:
            return
        if self._sender.closed.is_set():
            raise self._sender.failure or FreshetError(
                "the mirror was stopped before all its rows were published: attach a new one"
            )
        try:
            self._complete = self._flush(timeout, sys.exception() or why_the_program_ends())
        except (_OtherRowsError, CapacityError):
            self._finished = True
            raise
        finally:
            self._stop(_LINGER if timeout is None else min(timeout, _LINGER))
        if not self._complete:
            raise left_out(None)

    # What an adapter adds.

    def _install_hooks(self) -> None:
        """Each hook goes on self._hooks, which takes them off again."""

    def _assemble(self) -> None:
        """Comes before every row is read, for sources whose rows must first be fetched from other ranks."""

    def _begin_block(self) -> None:
        pass

    def _end_block(self) -> None:
        """Marks the rows that the block may have changed."""

    def _declare_edits(self, table: str) -> None:
        """The trainer has marked a table."""

    def _sources_with_news(self) -> list[RowSource]:
        """Those that a safe moment must visit. The others are visited once in `every` seconds."""
        return list(self._embeddings)

    def _copy_jointly(self) -> None:
        """Copies the rows that were marked for several sources together."""

    def _gather_backlog(self) -> None:
        """Hands such marks as have found no room to their sources."""

    def _marks_since(self) -> list[float | None]:
        return [source.marked_since() for source in self._embeddings if source.has_backlog()]

    def _end_update(self) -> None:
        """The whole model has been found at a safe moment."""
        self._cut_short = False
        self._watchdog.reset()
        self._safe_at = time.monotonic()
        oldest = earliest(*self._marks_since())
        self._sender.note_copied(oldest)
        self._sender.uncopied_since = None if oldest is None else self._safe_at

    def _is_mid_update(self) -> bool:
        """Whether an update is known to have begun and not ended. If not, only the trainer's word shows that it has."""
        return self._open_blocks > 0 or self._cut_short

    # Starting and stopping.

    def _start(self) -> None:
        """Attach is a safe moment, and may be the last for a long time. So it hands the whole model over.

        If the origin goes away once it has accepted the model, later safe moments go on with that.
        """
        sender = self._sender
        try:
            self._install_hooks()
            sender.note_change()
            self._assemble()
            self._join_runs()
            sender.thread.start()
            self._lag_reporter.add(self._reported)
            copied = self._copy_everything(self._until_stalled())
            sender.note_all_marked()
            compared = sender.ask_for_round()
            if copied:
                sender.wait((lambda: sender.surveyed) if self._options.initial else compared, self._until_stalled())
            if self._is_sharded:  # Another rank's first checkpoint must not be recorded for the run before.
                replaces = self._options.other_run == "replace"
                sender.wait(lambda: sender.has_begun, (lambda: math.inf) if replaces else self._until_stalled())
        except BaseException as error:
            # A failure to publish is raised by the next step or flush, however soon it comes.
            if error is not sender.failure or not sender.surveyed:
                self._stop(_LINGER)
                raise
        sender.end_attach()
        self._swept = dict.fromkeys(self._embeddings, time.monotonic())

    def _join_runs(self) -> None:
        """Raises ValueError unless the model may change the origin's rows. succession.py has the rule."""
        first_publish = self._sender.first_publish
        with self._reading(list(self._embeddings)):
            receipts = first_publish.look(self._proofs.claims({each.lineage: each.rows for each in self._embeddings}))
            replaces = self._options.other_run == "replace"
            proven = {table: set() if replaces else proven_by(receipt, table) for table, receipt in receipts.items()}
            empty = [] if replaces else self._check_descent(proven)
        # Only a mirror that is alone knows that no rank has a proof for an empty table.
        anew = list(self._tables) if replaces else [] if self._is_sharded else empty
        self._hooks.enter_context(self._proofs.following(first_publish.choose_runs(anew), proven, self._limits))

    def _check_descent(self, proven: Mapping[str, Set[int]]) -> list[str]:
        """Returns the tables that have no proof, and need none because the origin has no rows of them."""
        origin, empty = self._publisher._origin(lambda: True), []
        for source, queue in self._embeddings.items():
            name, grid = source.table.name, self._publisher.grid(source.table.name)
            if self._has_proof(source, proven[name], ()):
                continue
            if not source.slots and is_grown_checkpoint(origin, source.lineage, source.first_id, source.rows):
                continue
            may_grow = self._has_proof(source, proven[name], [ANY_SIZE])
            foreign = math.inf  # the least id that is known to be another writer's
            if may_grow and not source.slots:
                foreign = self._proofs.least_kept_among(source.lineage, ids_after_gaps(origin, source.table))
                if source.first_id <= foreign < source.first_id + source.rows:
                    raise _grown_over_kept_rows(source)
            if not self._has_proof(source, proven[name], [source.rows, ANY_SIZE]) and not check_same_rows(
                origin, grid, queue.changes, source.rows, source.copy_some
            ):
                empty.append(name)
            elif (kept := check_extra_rows(origin, queue.changes, self._options.extra_rows)) < math.inf:
                if (end := foreign if may_grow or source.slots else kept) < math.inf:
                    self._most_rows[source], self._proofs.first_kept[source.lineage] = end - source.first_id, int(end)
                self._limits[source.lineage] = source.rows if self._most_rows.get(source) == source.rows else ANY_SIZE
        for tower in self._towers:
            name = tower.table.name
            unproven = list(itertools.compress(tower.parts(), self._proofs.unproven(tower.lineage, proven[name])))
            was_saved_so = tower.lineage.digest_if_unlearnt() in proven[name]
            if parts := unproven + ([] if was_saved_so else tower.unlearnt_parts()):
                has_row = check_same_parts(
                    origin, self._publisher.grid(name), tower.table, tower.snapshot().read(), parts
                )
                empty += [name] if unproven and not has_row else []
        return empty

    def _has_proof(self, source: RowSource, proven: Set[int], limits: Collection[int]) -> bool:
        return not any(self._proofs.unproven(source.lineage, self._proofs.with_limited(proven, limits)))

    def _stop(self, linger: float) -> None:
        try:
            self._hooks.close()  # That reads the last weights, on a device that may have failed.
            self._device.free_spare_memory()
        finally:
            self._sender.stop(linger)
            finished = self._complete or self._finished
            self._lag_reporter.remove(self._reported, all_published=self._complete, finished=finished)

    def _check(self) -> None:
        self._owner.check("mirror")
        self._sender.check()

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
                except (_OtherRowsError, CapacityError):
                    self._finished = True
                    raise
                except BaseException as error:
                    stops += not isinstance(error, RuntimeError)
                    if stops > 1 or tries > _MOST_WORKERS or self._sender.failure:
                        _log.warning("%r has stopped the mirror, so the model's last changes are not published", error)
                        raise
                    _log.warning("still publishing the model's last changes, in spite of %r", error)
                    raised = raised or error
        finally:
            self._stop(_LINGER)
        if not self._complete:
            raise left_out(request_to_stop) from request_to_stop
        if raised and not request_to_stop:
            raise raised

    # Flushing.

    def _flush(self, timeout: float | None, leaving: BaseException | None) -> bool:
        """Reports whether the origin has the model as it is. If that may be half updated, it is only compared."""
        self._sender.check()
        interrupted = in_signal_handler()
        whole = leaving is None or (is_a_chosen_exit(leaving) and not self._is_mid_update())
        seconds_left = _Countdown(timeout, self._sender)
        with self._sender.flushing():
            if whole and not interrupted and self._options.expired_rows == "publish":
                self._sender.ask_for_expired_rows()
            if whole and not interrupted:
                self._assemble()
            copied = interrupted or not whole or self._copy_everything(seconds_left)
            if not copied or not self._sender.wait(self._sender.ask_for_round(confirm=True), seconds_left):
                raise TimeoutError("some rows are still unpublished: `freshet status` may say why")
        if self._sender.refusal:
            raise self._sender.refusal
        for table in self._sender.imported:
            raise _OtherRowsError(
                f"all changes are published, but an import has written to table {table!r} since attach, or it was "
                "dropped, so the origin may have other rows than the model: to replace them with the model's, attach a "
                'new mirror with other_run="replace"'
            )
        if whole and not interrupted and self._options.expired_rows == "refuse":
            self._check_none_expired(seconds_left)
        if (whole and not interrupted) or self._is_all_published():
            return True
        _log.warning("an update may have been cut short, so tables keep the last whole weights that they had")
        if interrupted:
            raise FreshetError(
                "a signal came before the last update was known to be whole, so some tables were published as they "
                "were before it: have the handler set a flag, and flush or close between two updates"
            )
        return False

    def _check_none_expired(self, seconds_left: Callable[[], float]) -> None:
        sender = self._sender
        if not any(sender.may_expire(queue.changes) for queue in self._embeddings.values()):
            return
        sender.ask_for_expired_rows()
        if not sender.wait(sender.ask_for_round(), seconds_left):
            raise TimeoutError("the origin has not said which rows have expired: `freshet status` may say why")
        for table, ids in sender.expired.items():
            raise _OtherRowsError(
                f"all changes are published, but table {table!r} lacks {len(ids)} of the model's rows, such as "
                f'{ids[0]}, which have expired or were deleted: attach with expired_rows="leave" if rankers may do '
                'without such rows, or with expired_rows="publish" to bring them back'
            )

    def _is_all_published(self) -> bool:
        """Compares the model with what was published, and publishes nothing. The sender must be idle."""
        with self._reading(list(self._embeddings)):
            if any(slots.has_changed() for slots in self._slot_maps.values()):
                return False
            for tower, tower_queue in self._towers.items():
                if tower_queue.changes.differs(LAYER, tower.snapshot().read()):
                    return False
            for source, queue in self._embeddings.items():
                source.mark_all()
                while copies := source.copy_backlog(size_of_copy(1, source.table.dimension) + CHUNK):
                    if any(queue.changes.differs(*copy.read()) for copy in copies):
                        source.mark_all()
                        return False
        return True

    def _copy_everything(self, seconds_left: Callable[[], float]) -> bool:
        """Reports whether the sender has taken every row in time."""
        embeddings = list(self._embeddings)
        with self._reading(embeddings):
            for source in embeddings:
                source.mark_all()
            self._copy_changes(embeddings, list(self._towers))
            copied = self._copy_whole_backlog(seconds_left)
        self._device.finish_copies()  # Training may go on in a stream that the mirror has not heard of yet.
        self._end_update()
        return copied

    # Copying.

    def _note_change(self) -> None:
        self._is_flushed = False
        self._proofs.note_change()
        self._device.note_work()
        self._sender.note_change()

    def _note_training(self) -> None:
        if self._open_blocks or self._owner.is_elsewhere():
            return
        try:
            self._watchdog.note_training()
        except ValueError as error:
            self._sender.fail(error)
            raise

    def _safe_moment(self) -> None:
        """The caller knows that the whole model is between two updates."""
        if self._sender.failure:
            return
        now = time.monotonic()
        pause = now - self._safe_at
        visits_all = pause > _RARE or now >= self._backlog_due
        embeddings = list(self._embeddings) if visits_all else self._sources_with_news()
        with self._reading(embeddings):
            self._copy_changes(embeddings, list(self._towers))
            if pause > _RARE:  # With a step a minute, a share for each would leave a large table hours behind.
                until_stalled = self._until_stalled()
                self._copy_whole_backlog(lambda: min(until_stalled(), now + pause / 2 - time.monotonic()))
            if now >= self._backlog_due:
                self._backlog_due = now + self._options.every
                self._mark_sweep()
                self._copy_share_of_backlog(embeddings)
        self._end_update()

    @contextlib.contextmanager
    def _reading(self, embeddings: list[RowSource]) -> Iterator[None]:
        with self._failing_on_refusal(), self._device.in_order():
            for source in embeddings:
                source.look()
                if source.rows > self._most_rows.get(source, math.inf):
                    raise _grown_over_kept_rows(source)
            yield

    @contextlib.contextmanager
    def _failing_on_refusal(self) -> Iterator[None]:
        """A model that can no longer be followed ends the publishing."""
        try:
            yield
        except ValueError as error:
            self._sender.fail(error)
            raise

    def _copy_changes(self, embeddings: list[RowSource], towers: list[TowerSource]) -> None:
        for tower in towers:
            self._sender.put_tower(self._towers[tower], tower.snapshot())
        reassigned = [source for source, slots in self._slot_maps.items() if self._follow_slots(source, slots)]
        self._copy_jointly()
        room = self._sender.room()
        for source in dict.fromkeys(embeddings + reassigned):
            queue = self._embeddings[source]
            queued = queue.size
            whole = source.copy_whole(room + queued)
            if whole:
                room += queued - self._put(source, whole, replace=True)
                continue
            for copy in source.copy_recent(room):
                queue.rows = source.rows
                self._sender.put_recent([(queue, copy)])
                room -= copy.size

    def _follow_slots(self, source: RowSource, slots: SlotMap) -> bool:
        """Reports whether any slot has another id than at the last safe moment."""
        reassignment = slots.take_reassignment()
        if reassignment:
            self._sender.put_reassignment(self._embeddings[source], reassignment)
            source.mark_slots(reassignment.slots)
        return reassignment is not None

    def _copy_share_of_backlog(self, embeddings: list[RowSource]) -> None:
        """Leaves a quarter of the room for the next steps' rows."""
        self._gather_backlog()
        behind = [source for source in embeddings if source.has_backlog()]
        room = self._sender.room() * 3 // 4
        if self._sender.is_loading:
            for source in behind:
                self._embeddings[source].rows = source.rows
                copies = source.copy_deferred(room // len(behind))
                self._sender.put_recent((self._embeddings[source], copy) for copy in copies)
            room = self._sender.room_for_a_load()
        for served, source in enumerate(behind):
            room -= self._put(source, source.copy_backlog(room // (len(behind) - served)))

    def _copy_whole_backlog(self, seconds_left: Callable[[], float]) -> bool:
        """Waits for room as often as it must. Reports whether it was done in time."""
        self._gather_backlog()
        sender = self._sender
        for source in self._embeddings:
            while source.has_backlog():
                if self._put(source, source.copy_backlog(sender.room_for_a_load())) or not source.has_backlog():
                    continue
                if not sender.wait(sender.ask_for_round(), seconds_left):
                    return False
        return True

    def _put(self, source: RowSource, copies: list[Copy], *, replace: bool = False) -> int:
        """Returns the room that the copies take."""
        if copies:
            self._sender.put_rows(self._embeddings[source], copies, source.rows, replace=replace)
        return sum(copy.size for copy in copies)

    def _until_stalled(self) -> Callable[[], float]:
        """Also gives up on a load that the cluster holds back, which may take hours: training goes on beside it."""
        sender, start = self._sender, time.monotonic()
        held_limit = sender.load.held_time + _STALL
        return lambda: min(
            max(start, sender.progress_at) + _STALL - time.monotonic(), held_limit - sender.load.held_time
        )

    def _mark_sweep(self) -> None:
        """Marks each table's next rows, as many as are due by now."""
        weights = sum(source.rows * source.table.dimension for source in self._embeddings)
        period, now = max(_SWEEP_PERIOD, min(weights / _SWEEP_RATE, _LONGEST_SWEEP)), time.monotonic()
        for source, swept in self._swept.items():
            count = int(source.rows * (now - swept) / period)
            if count:
                self._swept[source] = swept + count * period / source.rows
                source.mark_next(count)


def _grown_over_kept_rows(source: RowSource) -> ValueError:
    return refusal(f"table {source.table.name!r}, which has grown over rows that were kept,")


def _changes_of(source: RowSource) -> Changes:
    if source.slots:
        return SlotChanges(source.table, source.rows, source.slots)
    return Changes(source.table, source.first_id, source.first_id + source.rows if source.is_last_shard else None)


class _Countdown:
    """Gives the seconds left of a flush's timeout. Copying, comparing and the pacing of a load do not count."""

    def __init__(self, timeout: float | None, sender: Sender) -> None:
        self._sender = sender
        self._end = self._waited() + (math.inf if timeout is None else timeout)

    def _waited(self) -> float:
        return self._sender.waiting_time - self._sender.comparing_time - self._sender.load.held_time

    def __call__(self) -> float:
        return self._end - self._waited()
