"""A mirror's background thread. It is given copies of weights, and publishes those that have changed.

It has no way to the model. The trainer puts copies in a queue for each table, and the thread empties the queues in
rounds. Of several copies of a row, only the newest is published. The queues and the round in progress together hold
at most CAPACITY weights, and each dense table at most two snapshots.

Rows of a load that the cluster holds back outlast their round, within that capacity, and later rounds pass them.
So do rows of training that wait for a slow origin node.
"""

import contextlib
import dataclasses
import logging
import math
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import Literal, Protocol, TypeAlias, get_args

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Ids
from freshet.batch import Batch
from freshet.changes import CHUNK, Cancellation, Changes, Copy, HostCopy, SlotChanges, Snapshot, newest_rows
from freshet.errors import CapacityError, FreshetError
from freshet.first_publish import FirstPublish, Share
from freshet.in_flight import InFlight
from freshet.interrupts import Condition
from freshet.lag import earliest
from freshet.load import Load
from freshet.proofs import Proofs
from freshet.publisher import Publisher
from freshet.receipt import Receipt
from freshet.refused_rows import RefusedRows
from freshet.slots import Reassignment, are_shared
from freshet.table import Table
from freshet.waiting_rows import WaitingRows

THREAD_NAME = "freshet-mirror"
#: The most weights that wait in copies of embeddings' rows: 256 MiB of float32.
CAPACITY = 64 << 20
#: After how many seconds without a safe moment the user is told that changes are waiting for one.
_WARN_AFTER = 60.0
#: The one row of a dense table.
LAYER = np.zeros(1, np.intp)

#: Is given each batch that the origin has acknowledged, and its rows' versions.
OnPublished: TypeAlias = Callable[[Batch, NDArray[np.uint64]], None]
#: What becomes of the origin's rows whose ids lie beyond the end of the model's table.
ExtraRows: TypeAlias = Literal["refuse", "delete", "keep"]
#: What a flush does about the model's rows that are gone from a table with a ttl. It cannot tell who deleted them.
ExpiredRows: TypeAlias = Literal["refuse", "publish", "leave"]
#: What becomes of an edit of weights between two updates that no block, mark or flush has declared.
UndeclaredEdits: TypeAlias = Literal["refuse", "publish"]
#: What attach does if the origin has weights, and nothing proves that the model's descend from their run.
OtherRun: TypeAlias = Literal["refuse", "replace"]

_log = logging.getLogger("freshet")


@dataclass(frozen=True)
class Options:
    """See freshet.torch.attach."""

    every: float
    dense_every: float
    initial: bool
    extra_rows: ExtraRows
    on_published: OnPublished | None
    expired_rows: ExpiredRows
    edits: UndeclaredEdits
    other_run: OtherRun
    unpublished: Collection[str]

    def __post_init__(self) -> None:
        if isinstance(self.unpublished, str):
            raise TypeError(f"unpublished is the string {self.unpublished!r}: give a list of names")
        kinds = {"extra_rows": ExtraRows, "expired_rows": ExpiredRows, "edits": UndeclaredEdits, "other_run": OtherRun}
        for name, kind in kinds.items():
            if getattr(self, name) not in get_args(kind):
                raise ValueError(f"{name} is {getattr(self, name)!r}: give one of {get_args(kind)}")


class Description(Protocol):
    """Says how the weights of a dense table are laid out."""

    def has_changed(self) -> bool:
        """Whether it says something else than when it was last published."""

    def check(self, publisher: Publisher, withdrawn: threading.Event) -> None:
        """Raises ValueError if the table has another for as many weights."""

    def publish(
        self,
        publisher: Publisher,
        values: NDArray[np.uint8],
        towers: Mapping[Table, int],
        withdrawn: threading.Event,
        *,
        in_eval: bool,
    ) -> None:
        """Returns once the origin has it for these weights. Raises ValueError if the table has another for as many.

        towers has the number of weights of each of the mirror's dense tables.
        """


@dataclass(eq=False)
class RowQueue:
    """The copies of one embedding table, or of one shard, that wait for a round."""

    changes: Changes
    #: How many rows the table or shard has now.
    rows: int
    #: Oldest first.
    copies: list[Copy] = field(default_factory=list)
    size: int = 0
    #: How much of size is in steps' copies, which repeat popular rows until the thread merges them.
    unmerged: int = 0
    #: The steps' copies, while a load waits. Their rows are training, even if the load has yet to reach them.
    trained: list[Copy] = field(default_factory=list)
    #: For a table of raw ids, oldest first. A round takes them together with the copies.
    reassignments: list[Reassignment] = field(default_factory=list)


@dataclass(eq=False)
class TowerQueue:
    """The newest snapshot of one dense table, until a round takes it."""

    changes: Changes
    description: Description
    size: int
    snapshot: Snapshot | None = None


class Sender:
    """The methods without an underscore are for the trainer's thread, apart from those of an in_flight.Outlet."""

    def __init__(
        self,
        publisher: Publisher,
        embeddings: Sequence[RowQueue],
        towers: Sequence[TowerQueue],
        share: Share,
        proofs: Proofs,
        options: Options,
    ) -> None:
        #: How many rows the origin has acknowledged.
        self.published = 0
        #: The seconds that the thread has spent on comparing and rounding.
        self.comparing_time = 0.0
        #: The seconds that the trainer has spent in wait.
        self.waiting_time = 0.0
        #: When the thread last got on with its work.
        self.progress_at = time.monotonic()
        #: Since when the model has had changes that no copy has, or None. The trainer sets it.
        self.uncopied_since: float | None = None
        #: Whether the origin has been searched for rows that the model lacks.
        self.surveyed = False
        #: Whether it has opened the tables, and so named their runs.
        self.has_begun = False
        #: Whether rows of a load wait for the regions to have room.
        self.is_loading = False
        #: By table, the ids that were found after ask_for_expired_rows, unless they are to be published.
        self.expired: dict[str, Ids] = {}
        #: The tables that an import had written to since attach, or that were dropped, as of the last flush.
        self.imported: list[str] = []
        #: Names rows that the origin had no room for, as of the last flush.
        self.refusal: CapacityError | None = None
        self.failure: Exception | None = None
        #: Once it is set, the publisher queues none of this mirror's rows.
        self.closed = threading.Event()
        self.thread = threading.Thread(target=self._run, name=THREAD_NAME, daemon=True)
        self._publisher = publisher
        self._origin = publisher._origin(lambda: not self.closed.is_set())
        self.load = Load(
            self._origin, publisher._stamp.writer, self.closed, lambda: sum(queue.rows for queue in embeddings)
        )
        self.first_publish = FirstPublish(self._origin, publisher._stamp.writer, share)
        self._waiting = WaitingRows(self.load)
        self._refused = RefusedRows([queue.changes for queue in embeddings])
        self._in_flight = InFlight(self, lambda: CAPACITY // 4)
        # Whether the last round is only training, which nobody waits for. If not, it leaves nothing in flight.
        self._may_straggle = False
        self._oldest_of_last_round: float | None = None
        self._embeddings = embeddings
        self._towers = towers
        self._tower_sizes = {tower.changes.table: tower.size for tower in towers}
        self._options = options
        self._proofs = proofs
        self._rank = share.rank
        self._warned_of: float | None = None  # the last uncopied_since that the user was told of
        # The tables whose rows are compared with the origin's when they are first seen.
        self._resumed = {queue.changes for queue in embeddings if not options.initial}

        self._changed = Condition()  # guards the queues, and what follows
        self._as_attached = not options.initial  # The queues hold only weights that the origin should have already.
        self._attached_at = math.inf  # Changes that are no newer are the rows which the model had at attach.
        self._flushing = False
        self._has_rows = False  # Some have been put in the queues since the last round.
        self._in_hand = 0  # the size of the copies that the thread has taken out of the queues, and not yet published
        # The time of the oldest change that the trainer has yet to copy, that is queued, and that is in hand.
        self._oldest_uncopied: float | None = None
        self._oldest_queued: float | None = None
        self._oldest_in_round: float | None = None
        self._rows_due = self._towers_due = math.inf  # when the next round for each is
        # An asked round is done only once no row waits.
        self._rounds_asked = self._rounds_begun = self._rounds_done = 0
        self._had_all_rows = False  # The last round left no row out because the origin lacks it.
        self._must_find_expired = False
        self._confirm_in = 0  # the number of the asked round that ends a flush

    def behind(self) -> float:
        oldest = self._oldest_unpublished()
        return 0.0 if oldest is None else time.monotonic() - oldest

    def _oldest_unpublished(self) -> float | None:
        with self._changed:
            return earliest(self._oldest_uncopied, self._oldest_queued, self._oldest_in_round)

    def note_all_marked(self) -> None:
        """Attach has copied or marked every row."""
        self._attached_at = time.monotonic()

    def note_change(self) -> None:
        now = time.monotonic()
        self.uncopied_since = self.uncopied_since or now
        self._oldest_uncopied = self._oldest_uncopied or now

    def note_copied(self, oldest_left: float | None) -> None:
        """All changes are in the queues, apart from some that are no older than oldest_left."""
        self._oldest_uncopied = oldest_left

    def note_edit_queued(self, made_at: float) -> None:
        """Dates the copies of an edit by hand, which no step has announced."""
        with self._changed:
            self._oldest_queued = earliest(self._oldest_queued, made_at)
            self._note_queued()

    def room(self) -> int:
        with self._changed:
            return CAPACITY - self._in_hand - sum(queue.size for queue in self._embeddings)

    def room_for_a_load(self) -> int:
        """The cluster may hold a load back for hours, so a quarter of the capacity is kept for training."""
        return self.room() - CAPACITY // 4

    def put_rows(self, queue: RowQueue, copies: list[Copy], rows: int, *, replace: bool = False) -> None:
        """With replace, the copies have all the table's rows, so earlier ones are of no more use."""
        with self._changed:
            if replace:
                queue.copies, queue.size, queue.unmerged, queue.trained = [], 0, 0, []
            queue.rows = rows
            queue.size += sum(copy.size for copy in copies)
            queue.copies += copies
            self._note_queued()

    def put_recent(self, copies: Iterable[tuple[RowQueue, Copy]]) -> None:
        """Takes the rows that steps have marked."""
        with self._changed:
            for queue, copy in copies:
                queue.size += copy.size
                queue.unmerged += copy.size
                queue.copies.append(copy)
                if self.is_loading:
                    queue.trained.append(copy)
            self._note_queued()
            if self._needs_merging():
                self._changed.notify_all()

    def put_reassignment(self, queue: RowQueue, reassignment: Reassignment) -> None:
        """It must come before any copy of those slots' new weights."""
        with self._changed:
            queue.reassignments.append(reassignment)
            queue.copies.append(Cancellation(reassignment.slots))
            self._note_queued()

    def _note_queued(self) -> None:
        self._oldest_queued = earliest(self._oldest_queued, self._oldest_uncopied)
        if not self._has_rows:
            self._has_rows = True
            self._changed.notify_all()

    def put_tower(self, queue: TowerQueue, snapshot: Snapshot) -> None:
        with self._changed:
            if queue.snapshot is None:
                self._changed.notify_all()
            queue.snapshot = snapshot

    def end_attach(self) -> None:
        """From now on copies may have trained weights, so no row is left unpublished because the origin lacks it."""
        with self._changed:
            self._as_attached = False

    @contextlib.contextmanager
    def flushing(self) -> Iterator[None]:
        """Rounds that begin meanwhile spare no row. See Changes.batches."""
        before, self._flushing = self._flushing, True
        try:
            yield
        finally:
            self._flushing = before

    def may_expire(self, changes: Changes) -> bool:
        return changes.may_expire or self._publisher.grid(changes.table.name).has_ttl

    def ask_for_expired_rows(self) -> None:
        """Has the next round find the rows that have expired, and publish them in this flush or else list them."""
        with self._changed:
            self.expired = {}
            self._must_find_expired = True

    def ask_for_round(self, *, confirm: bool = False) -> Callable[[], bool]:
        """Has all that is queued published at once. Returns a function that says whether that is done."""
        with self._changed:
            number = self._rounds_asked + 1
            if confirm:
                self._confirm_in = number
            self._rounds_asked = number
            self._changed.notify_all()
        return lambda: self._rounds_done >= number

    def wait(self, until: Callable[[], bool], seconds_left: Callable[[], float]) -> bool:
        """Reports whether the condition came true in time. It raises the thread's failure."""
        with self._changed:
            while True:
                self.check()
                if until():
                    return True
                left = seconds_left()
                if left <= 0:
                    return False
                start = time.monotonic()
                self._changed.wait(min(left, 60))
                self.waiting_time += time.monotonic() - start

    def check(self) -> None:
        if self.failure:
            raise self.failure
        if self.closed.is_set():
            raise FreshetError("the mirror is closed: attach a new one")

    def fail(self, failure: Exception) -> None:
        with self._changed:
            if not self.closed.is_set() and not self.failure:
                self.failure = failure
                _log.error("publishing has stopped: %s", failure)
            self._changed.notify_all()

    def stop(self, linger: float) -> None:
        """No row is queued after this, so none lands over a later one of the same publisher.

        Other writers are not ordered with it, so it waits linger seconds until the rows that are on their way have
        landed or been cancelled, and after that until they have expired.
        """
        with self._changed:
            self.closed.set()
            for queue in self._embeddings:
                queue.copies, queue.trained = [], []
            for tower in self._towers:
                tower.snapshot = None
            self._changed.notify_all()
        deadline = time.monotonic() + linger
        if not self._publisher.withdraw(self.closed, linger):
            _log.warning("the origin has not answered for some rows that were sent, and may yet publish them")
        if self.thread.is_alive() and self.thread is not threading.current_thread():
            self.thread.join(max(deadline - time.monotonic(), 0))
        self._proofs.stop(deadline)

    def _run(self) -> None:
        try:
            for tower in self._towers:
                tower.description.check(self._publisher, self.closed)
            deletes = [batch for queue in self._embeddings for batch in self._survey(queue.changes)]
            with self._changed:
                self.surveyed = True
                self._changed.notify_all()
            if self._resumed:
                self._confirm()  # The origin's rows must not be about to change, by an earlier call of the publisher.
            self._begin_publishing(deletes)
            while True:
                self._wait_for_work()()
        except BaseException as error:
            self.fail(_as_failure(error))

    def _begin_publishing(self, deletes: list[Batch]) -> None:
        """Nothing that attach refuses may come after this, or it would leave the tables open."""
        if self._embeddings:
            self.load.begin()
        self.first_publish.begin(with_rows=self._options.initial, began_live=self._publisher._began_live)
        self._proofs.start(names_the_runs=self._rank == 0)
        with self._changed:
            self.has_begun = True
            self._changed.notify_all()
        for batch in deletes:
            self._waiting.add(batch)
        self._send_granted()

    def _survey(self, changes: Changes) -> list[Batch]:
        """Finds out whether the origin has rows of a table, and returns any delete of those that the model lacks."""
        self._origin.begin_comparison(changes.table)
        unwanted = []
        for ids in self._origin.list_ids(changes.table):
            self.progress_at = time.monotonic()
            if not len(ids):
                continue
            self._resumed.add(changes)
            keeps = self._options.extra_rows == "keep"
            if not changes.looks_for_extra_rows or (keeps and not isinstance(changes, SlotChanges)):
                return []
            extra = changes.extra_among(ids)
            if keeps:  # Rankers count the shards by their shared rows, so those of shards that are no more must go.
                extra = extra[are_shared(extra)]
            if len(extra) and self._options.extra_rows == "refuse":
                raise ValueError(
                    f"{changes.describe_extra_rows()}, such as {extra.min()}: "
                    'attach with extra_rows="delete" if they are from an earlier model, '
                    'or with extra_rows="keep" if hosts should go on serving them'
                )
            if len(extra):
                unwanted.append(extra)
        return [Batch.deleting(changes.table, np.concatenate(unwanted))] if unwanted else []

    def _delete(self, table: Table, ids: Ids) -> None:
        if len(ids):
            self._in_flight.await_all()  # A retry of one of those must not bring a row back.
            batch = dataclasses.replace(Batch.deleting(table, ids), withdrawn=self.closed)
            self._retry(lambda: self._publisher.submit_batch(batch).wait())

    def _confirm(self) -> None:
        """Returns once all that the publisher was given has landed. Raises if it has been fenced."""
        tables = [queue.changes.table for queue in self._embeddings] + list(self._tower_sizes)
        self._retry(lambda: self._publisher._confirm(tables, self.closed))

    def _wait_for_work(self) -> Callable[[], None]:
        with self._changed:
            while True:
                self.check()
                self._warn_of_uncopied_changes()
                due = math.inf
                if self._has_rows:
                    due = self._rows_due
                if any(tower.snapshot for tower in self._towers):
                    due = min(due, max(self._towers_due, self._rows_due))
                if self._rounds_asked > self._rounds_begun or time.monotonic() >= due:
                    return self._round
                if self._needs_merging():
                    return self._merge
                if self._in_flight:
                    return self._go_on_loading
                if self._waiting:
                    if not self.load.is_held():
                        return self._go_on_loading
                    due = min(due, self.load.retry_at)
                self._changed.wait(min(due - time.monotonic(), 1))

    def _warn_of_uncopied_changes(self) -> None:
        since = self.uncopied_since
        if since is None or since == self._warned_of or time.monotonic() < since + _WARN_AFTER:
            return
        self._warned_of = since
        _log.warning(
            "the model's last changes wait for the next training forward pass, because nothing says that they are "
            "whole: call mirror.flush() before the trainer waits or evaluates for long"
        )

    def _needs_merging(self) -> bool:
        """Merging costs more the more is merged already."""
        unmerged = sum(queue.unmerged for queue in self._embeddings)
        return unmerged > CAPACITY // 4 and 3 * unmerged > sum(queue.size for queue in self._embeddings)

    def _merge(self) -> None:
        """Makes room between rounds: popular rows are copied again by each step.

        It takes all tables at once, since their copies may share memory.
        """
        with self._changed:
            trained = self._take_trained()
            taken = [(queue, self._take(queue), queue.rows) for queue in self._embeddings if queue.unmerged]
        _note_trained(trained)
        merged = [(queue, [copy.detached() for copy in newest_rows(copies, rows)]) for queue, copies, rows in taken]
        del taken
        with self._changed:
            for queue, older in merged:
                queue.copies[:0] = older
                queue.size += sum(copy.size for copy in older)
            self._in_hand = self._waiting.size + self._in_flight.size()
            self._changed.notify_all()

    def _take_trained(self) -> list[tuple[Changes, Copy]]:
        taken = [(queue.changes, copy) for queue in self._embeddings for copy in queue.trained]
        for queue in self._embeddings:
            queue.trained = []
        return taken

    def _take(self, queue: RowQueue) -> list[Copy]:
        copies = queue.copies
        self._in_hand += queue.size
        queue.copies, queue.size, queue.unmerged = [], 0, 0
        return copies

    def _round(self) -> None:
        with self._changed:
            now, number = time.monotonic(), self._rounds_asked
            is_asked, self._rounds_begun = number > self._rounds_begun, number
            finds_expired, self._must_find_expired = self._must_find_expired, False
            trained = self._take_trained()
            as_attached, flushing = self._as_attached, self._flushing
            self._rows_due = now + self._options.every
            embeddings = [(queue.changes, self._take(queue), queue.rows) for queue in self._embeddings]
            reassigned = {queue.changes: queue.reassignments for queue in self._embeddings if queue.reassignments}
            for queue in self._embeddings:
                queue.reassignments = []
            self._has_rows = False
            self._oldest_of_last_round = self._oldest_queued
            self._oldest_in_round, self._oldest_queued = earliest(self._oldest_in_round, self._oldest_queued), None
            towers = []
            if is_asked or now >= self._towers_due:
                towers = [(tower, tower.snapshot) for tower in self._towers if tower.snapshot]
            for tower, _ in towers:
                tower.snapshot = None
                self._towers_due = now + self._options.dense_every

        self._may_straggle = not (is_asked or finds_expired or self._waiting or self.first_publish.is_open)
        self._await_rows()
        self._refused.mark_unpublished()
        _note_trained(trained)
        for tower, snapshot in towers:
            if tower.description.has_changed():  # It goes out only with weights.
                tower.changes = Changes(tower.changes.table)
            layer = HostCopy(LAYER, snapshot.read())  # The first always goes out: the origin's may lack a tag.
            for batch in self._batches(tower.changes, [layer], 1, as_attached=False, flushing=flushing):
                self._send_tower(tower, batch, in_eval=snapshot.in_eval)
        for changes, reassignments in reassigned.items():
            assert isinstance(changes, SlotChanges)
            evicted = changes.reassign(reassignments)
            self._waiting.drop(changes.table, evicted)
            self._delete(changes.table, evicted)
        for changes, _, _ in embeddings if finds_expired else []:
            self._find_expired(changes)
        self._send_rows(embeddings, as_attached=as_attached, flushing=flushing)
        self._had_all_rows = not as_attached
        self._go_on_loading()

    def _find_expired(self, changes: Changes) -> None:
        if self.may_expire(changes):
            gone = changes.published_but_not_in(self._list_ids(changes.table))
            if self._options.expired_rows == "publish":
                changes.note_gone(gone)
            elif len(gone):
                self.expired[changes.table.name] = changes.ids(gone)

    def _list_ids(self, table: Table) -> Iterator[Ids]:
        """A listing is part of comparing, apart from any long wait for the origin."""
        start = time.monotonic()
        for ids in self._origin.list_ids(table):
            yield ids
            self.progress_at = time.monotonic()
            self.comparing_time += min(self.progress_at - start, 1)
            start = self.progress_at

    def _send_rows(
        self, embeddings: list[tuple[Changes, list[Copy], int]], *, as_attached: bool, flushing: bool
    ) -> None:
        batches: list[Batch] = []
        for changes, copies, rows in embeddings:
            for batch in self._batches(changes, copies, rows, as_attached=as_attached, flushing=flushing):
                self._waiting.drop(batch.table, batch.ids)
                if batch.bulk:
                    self._may_straggle = False
                    self._await_rows()
                    self._waiting.add(batch)
                    if self._waiting.size >= CHUNK // 2:
                        self._send_granted()
                    continue
                for part, wait_follows in self._paced(batch):
                    if len(part.ids):
                        batches.append(part)
                    if wait_follows or _are_enough(batches):
                        self._send(batches)
                        batches = []
            copies.clear()
        self._send(batches)

    def _go_on_loading(self) -> None:
        """Sends what there is room for. Once no row waits, the rounds so far are done."""
        self._send_granted()
        is_done = not self._waiting and not self._in_flight
        if is_done:
            self._end_rounds()
        with self._changed:
            self._in_hand, self.is_loading = self._waiting.size + self._in_flight.size(), bool(self._waiting)
            if self._in_flight:
                self._oldest_in_round = self._in_flight.oldest_change()
            if is_done:
                self._rounds_done = self._rounds_begun
            self._changed.notify_all()

    def _end_rounds(self) -> None:
        """The origin has acknowledged all that they took."""
        with self._changed:
            self._oldest_in_round = None
        self.load.end_round(self._publisher.release, had_all_rows=self._had_all_rows)
        ends_a_flush = self._rounds_done < self._confirm_in <= self._rounds_begun
        ends_attach = self.first_publish.is_open and self._attached_at < (self._oldest_unpublished() or math.inf)
        refusal = self._refused.error() if ends_a_flush or ends_attach else None
        ends_attach = ends_attach and not refusal  # A table is not whole while rows of it are refused.
        if ends_a_flush or ends_attach:
            self._confirm()  # What the origin has acknowledged counts only if no fence has come since.
        if ends_attach or not self.first_publish.is_open:
            self.first_publish.finish()
        if ends_a_flush:
            self.imported, self.refusal = self.first_publish.imported_tables(), refusal

    def _send_granted(self) -> None:
        batches: list[Batch] = []
        while part := self._waiting.take_granted():
            if part.values is None:
                self._delete(part.table, part.ids)
            elif len(part.ids):
                batches.append(part)
            if _are_enough(batches):
                self._send(batches)
                batches = []
            if self.load.is_short_of_room():  # Sending may outlast the hold, and a round may be due by then.
                break
        self._send(batches)

    def _paced(self, batch: Batch) -> Iterator[tuple[Batch, bool]]:
        """As Load.parts, for any batch."""
        if self.load.paces(batch):
            return self.load.parts(batch)
        return iter([(batch, False)])

    def _batches(
        self, changes: Changes, copies: Sequence[Copy], rows: int, *, as_attached: bool, flushing: bool
    ) -> Iterator[Batch]:
        """Yields those of the copied rows that need publishing."""
        changes.grow(rows)
        start = time.monotonic()
        for copy in map(changes.with_ids, newest_rows(copies, rows)):
            grid = self._publisher.grid(changes.table.name)
            if changes in self._resumed and len(first := changes.never_seen(copy.rows)):
                # A table may grow back over rows whose deletes still wait. Those may then count as published.
                self._waiting.drop(changes.table, changes.ids(copy.rows[first]))
                held = self._origin.read(changes.table, changes.ids(copy.rows[first]), to_compare=True)
                start = time.monotonic()
                changes.note_held(copy.rows[first], copy.weights[first], held, grid, missing_wait=as_attached)
            batches = changes.batches(copy.rows, copy.weights, grid, flushing=flushing)
            self.progress_at = time.monotonic()
            self.comparing_time += self.progress_at - start
            yield from (batch for batch in batches if len(batch.ids))
            start = time.monotonic()

    def _send_tower(self, tower: TowerQueue, batch: Batch, *, in_eval: bool) -> None:
        """Layers cross a link in the order of their publishes, so no other tower may come between these two."""
        assert batch.values is not None
        values = batch.values[0]
        for _ in self._paced(dataclasses.replace(batch, bulk=False)):
            pass  # A tower is one row. It waits for room only while its release is live nowhere.
        self._retry(
            lambda: tower.description.publish(self._publisher, values, self._tower_sizes, self.closed, in_eval=in_eval)
        )
        alone = InFlight(self, lambda: 0)
        alone.add(batch, None)
        alone.await_all()

    def _send(self, batches: list[Batch]) -> None:
        for batch in batches:
            self._in_flight.add(batch, self._oldest_of_last_round)
        self._await_rows()

    def _await_rows(self) -> None:
        if self._may_straggle:
            self._in_flight.await_all_but_stragglers()
        else:
            self._in_flight.await_all()

    def submit(self, batch: Batch) -> Receipt:
        self.check()
        paced = self.load.paces(batch)
        return self._publisher.submit_batch(dataclasses.replace(batch, withdrawn=self.closed, bulk=paced, paced=paced))

    def acknowledge(self, batch: Batch, versions: NDArray[np.uint64]) -> None:
        self.published += len(versions)
        self.progress_at = time.monotonic()
        if self._options.on_published:
            try:
                self._options.on_published(batch, versions)
            except TimeoutError as error:  # It would pass for the origin's, and have the rows sent again.
                raise FreshetError(f"on_published raised {error!r}: catch that in it") from error

    def keep_refused(self, batch: Batch) -> None:
        self.progress_at = time.monotonic()
        self._refused.add(batch)

    def _retry(self, call: Callable[[], object]) -> None:
        """An origin that is away is waited for."""
        while True:
            self.check()
            try:
                call()
                return
            except (TimeoutError, FreshetError) as error:
                self.raise_unless_transient(error)

    def raise_unless_transient(self, error: Exception) -> None:
        if isinstance(error, TimeoutError):
            _log.warning("rows will be published again: %s", error)
        elif not (isinstance(error, FreshetError) and self.load.learn_from(error)):
            raise error


def _note_trained(copies: list[tuple[Changes, Copy]]) -> None:
    while copies:
        changes, copy = copies.pop()
        changes.note_trained(copy.read()[0])


def _are_enough(batches: list[Batch]) -> bool:
    """Whether to send them now. Small ones go together, so that their round trips overlap."""
    return sum(len(each.ids) * each.table.dimension for each in batches) >= CHUNK // 2


def _as_failure(error: BaseException) -> Exception:
    """Raised as it is, a callback's sys.exit would end the trainer with status 0, and its last changes unpublished."""
    if isinstance(error, Exception):
        return error
    failure = FreshetError(f"{error!r} ended the mirror's thread: have on_published set a flag for the trainer instead")
    failure.__cause__ = error
    return failure
