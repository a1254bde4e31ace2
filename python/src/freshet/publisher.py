"""A trainer's connection to the origin."""

import contextlib
import math
import secrets
import sys
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import replace
from functools import partial
from typing import Self, TypeVar

import numpy as np
from numpy.typing import NDArray

from freshet.addresses import Names, list_addresses
from freshet.arrays import Array
from freshet.backoff import Backoff
from freshet.batch import Batch, new_stamp
from freshet.credentials import Credentials, Folder
from freshet.errors import FencedError, FreshetError
from freshet.formats import decode
from freshet.grid import Grid
from freshet.interrupts import close_or_abandon
from freshet.lag_reporter import LagReporter
from freshet.lane import Answer, Part, seconds_until
from freshet.leaders import Leaders
from freshet.leaving import is_a_chosen_exit, why_the_program_ends
from freshet.node import ClusterPin, Node, SilentError, describe, shuffled
from freshet.order import Passage, Place
from freshet.origin import OriginReader
from freshet.owner import Owner
from freshet.packed_rows import PackedRows
from freshet.receipt import Receipt
from freshet.releases import BASE, name_in
from freshet.room import parts_with_room
from freshet.router import Router
from freshet.shelter import OrderedShelter, sheltered
from freshet.table import Table, find_table, tables_of
from freshet.v1.bulk_pb2 import ReserveRequest, ReserveResponse
from freshet.v1.directory_pb2 import DescribeResponse
from freshet.v1.publish_pb2 import PublishToGroupResponse, Stamp
from freshet.window import Turn

#: How long a table that one origin node does not know is still asked of the others.
_OTHER_NODES_TIMEOUT = 5.0
#: How long a new publisher waits for one origin node before it asks another too. Trainers may start in thousands.
_NEXT_NODE_AFTER = 0.25
_END_LOAD_TIMEOUT = 1.0

_T = TypeVar("_T")


class Publisher:
    """Publishes rows as one writer, given the address of one or more origin nodes. Safe for concurrent use.

    Once it is made, earlier publishers of that writer are fenced. So give a trainer the name of the one that it
    replaces, and trainers that work side by side different names.

    It retries through failures and changes of leader, for timeout seconds in each call or without end for None.
    Each batch takes effect at most once, and a table's batches take effect in the order in which their calls began.
    None waits for an earlier bulk batch, which leaves out what later ones have published, and returns their versions.
    So does a batch of the main thread that has kept another waiting for half a second, as a signal's handler may.
    One that has raised an error may have been published, but never over a publish of any writer that begins later.
    """

    def __init__(
        self,
        origins: str | Sequence[str],
        writer: str,
        *,
        tls: Folder | None = None,
        timeout: float | None = 60,
        release: str | None = None,
        model: str | None = None,
    ) -> None:
        if release and model:
            raise ValueError("a release belongs to one model, so give either a release, or a model for its first one")
        self.timeout = timeout
        #: The release whose tables a name such as "items" stands for.
        self.release = release or model or BASE
        self._owner = Owner()
        self._shelter = OrderedShelter()
        self._places: list[Place] = []
        # tls gains authentication and encryption. It is off by default only because it needs certificates. Give it,
        # or set FRESHET_TLS, whenever the nodes have theirs. For what it costs, see journal/tls-within-the-budget.md.
        self._credentials = Credentials(tls)
        self._pin = ClusterPin()
        self._names = Names()
        description = self._describe(shuffled(list_addresses(origins)), head_start=_NEXT_NODE_AFTER)
        self._pin.id = description.cluster_id
        self._model, self._names_release = model, bool(release)
        # A mirror that began on a live release goes on training that one after a switch.
        self._began_live = all(each.live_in for each in description.releases if each.name == self.release)
        self._leaders = Leaders(list_addresses(origins), self._credentials, self._pin, self._names)
        self._router = Router(self._leaders, description.groups)
        self._lanes = self._router.lanes
        self._partitions = description.partitions
        try:
            self._stamp = self._open(writer)
            self._lag_reporter = LagReporter(self._leaders, self._stamp)
        except BaseException:
            self.close()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Gives up on all batches that are still unacknowledged. In a forked child it does nothing.

        It returns once those that were sent have been answered or have expired, so none lands over a later publish.
        While the origin does not answer that takes up to 10 seconds, or longer on a path that has proved slower.
        """
        if self._owner.is_elsewhere():
            return
        try:
            for lane in self._lanes:
                lane.stop_sending()
            for lane in self._lanes:
                lane.settle_all()
            if (leaving := sys.exception() or why_the_program_ends()) is None or is_a_chosen_exit(leaving):
                self._lag_reporter.finish_flushed()
        finally:
            close_or_abandon(self._close)

    def _close(self) -> None:
        self._leaders.close()
        self._router.close()

    def table(self, name: str) -> Table:
        """Describes a table. It asks again about a name that it does not know, since tables can be added."""
        self._owner.check("Publisher")
        full_name = name_in(self.release, name)
        if full_name not in self._tables:
            self._describe(self._leaders.addresses(), wanted=full_name)
        table = find_table(self._tables, full_name)
        if self._names_release or "@" in name:
            return table
        if self._model and (owner := self._models.get(self._model, self._model)) != self._model:
            raise ValueError(
                f"there is no model {self._model!r}, only a release of model {owner}: see `freshet status`"
            )
        return table._as_default

    def grid(self, table: str) -> Grid:
        """The grid to which a batch of the table would be rounded now."""
        table = self.table(table).name
        # A table that was only just added may be described before the leader of group 0 has listed it.
        return self._leaders.grid(table) or self._described_grids[table]

    def publish(
        self, table: str, ids: Array, weights: Array, *, importance: Array | None = None, bulk: bool = False
    ) -> NDArray[np.uint64]:
        """Submits rows, waits for them, and returns their versions."""
        make = partial(self.round, table, ids, weights, importance=importance, bulk=bulk)
        return self._submit(table, make, Receipt.wait, is_load=bulk)

    # bulk keeps a load from coarsening the grid of `precision: auto`; that gain was not measured. It is off by
    # default because auto must count ordinary training. Turn it on for any other load. See
    # journal/steering-the-grid.md. importance has a full link favour some rows: in one test, 1,052 of their versions
    # arrived against 458 of the others'. It is off by default because it makes a table staler on average. Give it if
    # the trainer has a better measure than the distance that a row moved. See journal/a-cold-start.md. publish and
    # round take both too.
    def submit(
        self, table: str, ids: Array, weights: Array, *, importance: Array | None = None, bulk: bool = False
    ) -> Receipt:
        """Checks any number of rows, rounds a copy to the table's grid and format, and queues it.

        weights has a row for each id, and no id may appear twice. A dense table takes one id, and weights of any
        shape. importance has, for each id, a hint from 0 (none) upward of how much the change matters.
        bulk marks an import or a first load, so that `precision: auto` does not take it for the pace of training.
        The call then blocks until the regions have had room for every row, which may take far longer than the timeout.

        If the rows fail a check, nothing is sent. Each origin node takes its rows at its own pace, and up to 64 MiB
        wait for those that are slow. Beyond that it blocks, which is how an overloaded origin slows a trainer.
        An interrupt gives up the batch, as in Receipt.wait.
        """
        make = partial(self.round, table, ids, weights, importance=importance, bulk=bulk)
        return self._submit(table, make, lambda receipt: receipt, is_load=bulk)

    def round(
        self,
        table: str,
        ids: Array,
        weights: Array,
        *,
        importance: Array | None = None,
        bulk: bool = False,
        grid: Grid | None = None,
    ) -> Batch:
        """Checks and rounds rows as submit would, but sends nothing. submit_batch then publishes exactly those bytes.

        It is for callers that must know the bytes before any host can serve them. A grid, if given, takes the place
        of the table's: with Grid() the weights are rounded only to the format.
        """
        return Batch.writing(self.table(table), ids, weights, importance, grid or self.grid(table), bulk)

    def delete(self, table: str, ids: Array) -> NDArray[np.uint64]:
        """Deletes rows, and returns the versions from which they do not exist."""
        return self._submit(table, lambda: Batch.deleting(self.table(table), ids), Receipt.wait, is_load=False)

    def submit_batch(self, batch: Batch) -> Receipt:
        """Queues rows that are already checked and rounded. A retry sends the same bytes, even on a new grid."""
        name = batch.table.name if "@" in batch.table.name else f"{batch.table.name}@{BASE}"
        return self._submit(name, lambda: batch, lambda receipt: receipt, is_load=batch.bulk)

    def _submit(self, table: str, make: Callable[[], Batch], finish: Callable[[Receipt], _T], *, is_load: bool) -> _T:
        """Makes a batch, queues it, and calls finish. An exception at any line comes only once nothing can land."""
        self._owner.check("Publisher")
        place, receipt = Place(self._places, name_in(self.release, table), is_load=is_load), None
        try:
            place.take()
            batch, deadline = make(), self._deadline()
            if batch.paced and batch.table.by_default and self._began_live:
                batch = replace(batch, table=replace(batch.table, by_default=False))
            receipt = Receipt(batch, deadline)
            if batch.bulk and not batch.paced:
                self._queue_paced(batch, receipt, place)
            else:
                self._shelter.run(partial(self._queue, batch, 0, receipt, place))
            place.release()
            return finish(receipt)
        except BaseException:
            try:
                if receipt:
                    receipt._give_up()
            finally:
                place.release()
            raise

    def _queue(self, batch: Batch, first: int, receipt: Receipt, place: Place) -> None:
        """Queues the receipt's rows from first on."""
        deadline = receipt._deadline
        with place.turn(deadline):
            turn = Turn(deadline)
            for group, rows, packed in batch.pack(self._partitions, len(self._lanes)):
                part = Part(self._stamp, packed, deadline, batch.withdrawn, turn)
                # A load's rows would use the room kept for training, and cross the links long after their grant.
                receipt._push(
                    self._lanes[group],
                    part,
                    rows + first if first else rows,
                    may_overflow=not batch.bulk,
                    passage=Passage(place, group, batch, rows),
                )

    def _queue_paced(self, batch: Batch, receipt: Receipt, place: Place) -> None:
        """Queues each part once the regions have room for it. The waits for room do not count against the timeout."""
        place.own_ids.set(batch.ids)
        load = secrets.randbits(64)  # Each batch has its own, since one that begins in an empty cluster is never paced.
        done = 0
        for part in parts_with_room(batch, lambda request: self._reserve(load, request, self._deadline())):
            receipt._deadline = self._deadline()
            self._shelter.run(partial(self._queue, replace(part, paced=True), done, receipt, place))
            done += len(part.ids)
            if done < len(batch.ids):
                receipt._wait_for_new_parts()  # A refusal must not wait for the room that the rest would need.
        sheltered(partial(self._end_load, load, receipt._deadline))

    def _end_load(self, load: int, deadline: float) -> None:
        with contextlib.suppress(FreshetError, TimeoutError):  # The origin also forgets a load that falls silent.
            self._reserve(load, ReserveRequest(finished=True), min(deadline, time.monotonic() + _END_LOAD_TIMEOUT))

    def _reserve(self, load: int, request: ReserveRequest, deadline: float) -> ReserveResponse:
        request.load, request.name = load, self._stamp.writer
        origin = OriginReader(self._leaders, self._partitions, len(self._lanes), lambda: True, deadline)
        return sheltered(partial(origin.reserve, request))

    def _read(self, table: Table, id: int, wanted: Callable[[], bool]) -> NDArray[np.float32] | None:
        """Returns a row as the origin has it, or None if it has none. It retries for as long as the row is wanted."""
        [values] = self._origin(wanted).read(table, np.array([id], np.uint64))
        return decode(table.format, np.frombuffer(values, np.uint8)[np.newaxis])[0] if values else None

    def _origin(self, wanted: Callable[[], bool]) -> OriginReader:
        return OriginReader(self._leaders, self._partitions, len(self._lanes), wanted)

    def _confirm(self, tables: Sequence[Table], withdrawn: threading.Event) -> None:
        """Raises FencedError if any group has fenced this publisher, as one does whose override may have lost its rows.

        It publishes no rows, but takes a sequence. A request without one would open the writer where it is not known.
        It must name a table, and one that has been retired is refused. So it tries each, and raises the last refusal.
        """
        for tried, table in enumerate(tables, 1):
            try:
                self._publish_no_rows(table, withdrawn)
                return
            except FreshetError as error:
                if isinstance(error, FencedError) or tried == len(tables):
                    raise

    def _publish_no_rows(self, table: Table, withdrawn: threading.Event) -> None:
        deadline, answers = self._deadline(), []
        for lane in self._lanes:
            part = Part(self._stamp, PackedRows.of(table.name), deadline, withdrawn)
            lane.push(part)
            answers.append(part.answer)
        for answer in answers:
            _wait(answer, deadline)

    def _open_another(self, writer: str) -> "Publisher":
        """Its timeout is never None, since closing this publisher does not end its calls."""
        tls = self._credentials.folder or "off"
        another = Publisher(self._leaders.addresses(), writer, tls=tls, timeout=self.timeout or 60)
        another._began_live = self._began_live
        return another

    def withdraw(self, withdrawn: threading.Event, timeout: float) -> bool:
        """Sets the event of some batches, and reports whether within the timeout none of their rows can land any more.

        If not, it also waits until those that were sent have expired, so that they land over no later publish of any
        writer. It goes on cancelling them, for as long as the publisher is open.
        """
        withdrawn.set()
        for lane in self._lanes:
            lane.drop_withdrawn()
        deadline = time.monotonic() + timeout
        settled = [lane.settle(withdrawn, deadline) for lane in self._lanes]
        return all(settled)

    def _open(self, writer: str) -> Stamp:
        """Moves the writer to a new epoch in every group.

        The epoch is a version of group 0, so no two callers get the same one. Taking it changes nothing, so a first
        attempt that lands late cannot fence the second.
        """
        if not 1 <= len(writer.encode()) <= 128:
            raise ValueError(f"writer is {writer!r}: give a name of 1 to 128 bytes")
        deadline = self._deadline()
        stamp = new_stamp(writer, _wait(self._push(0, None, deadline), deadline).version)
        for moved in [self._push(group, stamp, deadline) for group in range(len(self._lanes))]:
            _wait(moved, deadline)
        return stamp

    def _push(self, group: int, stamp: Stamp | None, deadline: float) -> Answer:
        part = Part(stamp, None, deadline)
        self._lanes[group].push(part)
        return part.answer

    def _describe(self, addresses: list[str], wanted: str | None = None, head_start: float = 0) -> DescribeResponse:
        """A node that is cut off from the others has not heard of a new table, so one that lacks it does not decide."""

        def suffices(answer: DescribeResponse) -> bool:
            return wanted is None or any(table.name == wanted for table in answer.tables)

        deadline, backoff = self._deadline(), Backoff()
        with contextlib.ExitStack() as stack:
            credentials = self._credentials.current()
            nodes = [Node(each, "origin", credentials, self._pin, self._names.last(each)) for each in addresses]
            for node in nodes:
                stack.callback(node.close)
            timeout = min(self.timeout or math.inf, 20)
            while True:
                try:
                    answers = sheltered(
                        lambda: describe(
                            nodes, timeout, linger=_OTHER_NODES_TIMEOUT, suffices=suffices, head_start=head_start
                        )
                    )
                except SilentError as error:
                    if time.monotonic() > deadline:
                        raise TimeoutError(str(error)) from None
                    time.sleep(backoff.redial_pause(time.monotonic()))
                else:
                    # Until there are releases, tables are only ever added.
                    description = max(answers, key=lambda one: (suffices(one), one.releases_revision, len(one.tables)))
                    self._models = {each.name: each.model or BASE for each in description.releases}
                    self._described_grids = {table.name: Grid.told(table.grid) for table in description.tables}
                    self._tables = tables_of(description)
                    return description

    def _deadline(self) -> float:
        return math.inf if self.timeout is None else time.monotonic() + self.timeout


def _wait(answer: Answer, deadline: float) -> PublishToGroupResponse:
    return answer.result(seconds_until(deadline))
