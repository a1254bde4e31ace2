"""Reads what the origin has. Each answer includes every publish that was acknowledged before the call."""

import math
import time
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import TypeVar

import grpc
import numpy as np

from freshet.answers import listing_intact, read_intact
from freshet.arrays import Ids, split
from freshet.errors import FreshetError, RolledBackError, explain, transient
from freshet.leaders import Leaders
from freshet.node import Node
from freshet.shelter import sheltered
from freshet.table import Table
from freshet.v1.bulk_pb2 import ReserveRequest, ReserveResponse
from freshet.v1.publish_pb2 import ReadRequest
from freshet.v1.release_pb2 import ListReceiptsRequest, Receipt, RecordLoadRequest, RecordProofsRequest
from freshet.v1.table_pb2 import ListRequest, NoteComparisonRequest

_TIMEOUT = 5.0
_PAUSE = 0.05
#: The bytes of rows, with their ids and versions, that one read asks for.
_READ_BYTES = 1 << 20

_Request = TypeVar("_Request")
_Answer = TypeVar("_Answer")


class OriginReader:
    """Asks each group's leader, and retries for as long as the answer is wanted."""

    def __init__(
        self, leaders: Leaders, partitions: int, groups: int, wanted: Callable[[], bool], deadline: float = math.inf
    ) -> None:
        self._leaders = leaders
        self._partitions = partitions
        self._groups = groups
        self._wanted = wanted
        self._deadline = deadline

    def read(self, table: Table, ids: Ids, *, to_compare: bool = False) -> list[bytes]:
        """Returns each row's bytes, which are empty if the origin does not have it.

        With to_compare the caller will leave alone the rows that it finds right.
        The origin then lets no salvage replace them unasked.
        """
        values = [b""] * len(ids)
        most = max(_READ_BYTES // (table.width + 16), 1)
        for group, positions in split(table.partitions(ids, self._partitions) % np.uint16(self._groups)):
            for start in range(0, len(positions), most):
                some = positions[start : start + most]
                request = ReadRequest(table=table.name, ids=ids[some].tolist())
                answer = self._ask(group, Node.read, request, read_intact)
                for position, value in zip(some.tolist(), answer.values, strict=True):
                    values[position] = value
            if to_compare:  # again, in case the origin has been restored since begin_comparison
                self._note_comparison(table, group)
        return values

    def begin_comparison(self, table: Table) -> None:
        """Must come before the caller finds any of the table's rows right, or rightly absent."""
        for group in range(self._groups):
            self._note_comparison(table, group)

    def _note_comparison(self, table: Table, group: int) -> None:
        note = NoteComparisonRequest(group=group, tables=[table.name])
        self._ask(group, Node.note_comparison, note, lambda asked, answer: True)

    def list_ids(self, table: Table) -> Iterator[Ids]:
        """Yields the ids of all the table's rows, a page at a time."""
        for partition in range(self._partitions):
            request = ListRequest(table=table.name, partition=partition, without_values=True)
            while True:
                page = self._ask(partition % self._groups, Node.list_rows, request, listing_intact)
                yield np.array(page.ids, np.uint64)
                if not page.next:
                    break
                setattr(request, "from", page.next)

    def reserve(self, request: ReserveRequest) -> ReserveResponse:
        """Asks how many rows of a load the regions have room for."""
        return self._ask(0, Node.reserve, request, lambda asked, answer: answer.rows <= asked.rows)

    def record_load(self, request: RecordLoadRequest) -> int:
        """Opens tables, or gives them receipts. Returns the catalog's revision."""
        return self._ask(0, Node.record_load, request, lambda asked, answer: True).revision

    def record_proofs(self, request: RecordProofsRequest) -> None:
        self._ask(0, Node.record_proofs, request, lambda asked, answer: True)

    def list_receipts(self, tables: list[str], claims: Iterable[int] = ()) -> Mapping[str, Receipt]:
        request = ListReceiptsRequest(tables=tables, claims=claims)
        return dict(self._ask(0, Node.list_receipts, request, lambda asked, answer: True).receipts)

    def _call_timeout(self) -> float:
        return min(_TIMEOUT, self._deadline - time.monotonic())

    def _ask(
        self,
        group: int,
        call: "Callable[[Node, _Request, float], grpc.Future[_Answer]]",
        request: _Request,
        intact: Callable[[_Request, _Answer], bool],
    ) -> _Answer:
        while (leader := self._leaders.wait_for(group, self._deadline)) and self._wanted():
            try:
                answer = sheltered(lambda: call(leader, request, self._call_timeout()).result())
                if intact(request, answer):
                    return answer
            except ValueError:
                pass  # Its connection has just been closed.
            except grpc.RpcError as error:
                if (error.details() or "").startswith("a rollback has stopped this writer"):
                    raise RolledBackError(error.details()) from None
                if not transient(error):
                    raise FreshetError(f"the origin refused: {explain(error)}") from None
            time.sleep(_PAUSE)
        if time.monotonic() >= self._deadline:
            raise TimeoutError(f"group {group} of the origin did not answer in time: see `freshet status`")
        raise FreshetError("the publisher or its mirror is closed")
