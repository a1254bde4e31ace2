"""Reads what the origin has. Each answer includes every publish that was acknowledged before the call."""

import math
import time
from collections.abc import Callable, Iterator
from typing import TypeVar

import grpc
import numpy as np

from freshet.answers import listing_intact, read_intact
from freshet.arrays import Ids, split
from freshet.errors import FreshetError, explain, transient
from freshet.leaders import Leaders
from freshet.node import Node
from freshet.shelter import sheltered
from freshet.table import Table
from freshet.v1.bulk_pb2 import ReserveRequest, ReserveResponse
from freshet.v1.publish_pb2 import ReadRequest
from freshet.v1.table_pb2 import ListRequest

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
        self._doubted_at: dict[int, int] = {}  # by group

    def read(self, table: Table, ids: Ids, *, only_settled: bool = False) -> list[bytes]:
        """Returns each row's bytes, which are empty if the origin does not have it.

        With only_settled they are also empty if a salvage may yet replace the row, unless it is published again.
        """
        values = [b""] * len(ids)
        most = max(_READ_BYTES // (table.width + 16), 1)
        for group, positions in split(table.partitions(ids, self._partitions) % np.uint16(self._groups)):
            for start in range(0, len(positions), most):
                some = positions[start : start + most]
                request = ReadRequest(table=table.name, ids=ids[some].tolist())
                answer = self._ask(group, Node.read, request, read_intact)
                doubted_at = self._find_doubted_at(table, group) if only_settled else 0
                for position, value, version in zip(some.tolist(), answer.values, answer.versions, strict=True):
                    if version > doubted_at:
                        values[position] = value
        return values

    def _find_doubted_at(self, table: Table, group: int) -> int:
        if group not in self._doubted_at:
            last_page = ListRequest(table=table.name, partition=group, without_values=True)
            setattr(last_page, "from", 2**64 - 1)
            self._doubted_at[group] = self._ask(group, Node.list_rows, last_page, listing_intact).doubted_at
        return self._doubted_at[group]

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
                if not transient(error):
                    raise FreshetError(f"the origin refused: {explain(error)}") from None
            time.sleep(_PAUSE)
        if time.monotonic() >= self._deadline:
            raise TimeoutError(f"group {group} of the origin did not answer in time: see `freshet status`")
        raise FreshetError("the publisher or its mirror is closed")
