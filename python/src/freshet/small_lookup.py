"""The usual course of a lookup of a few rows: hosts that are well all answer in time, over direct connections.

A call of NumPy costs as much as several rows do in plain Python, and a Lookup makes some fifty for each host.
So this uses lists and bytes. It deals with no failure: whatever else happens, a Lookup takes over its calls.
"""

import asyncio
import math
import random
import struct
import time
from collections.abc import Sequence
from dataclasses import dataclass, field

import numpy as np

from freshet.answers import checksum_of_heads
from freshet.arrays import Ids
from freshet.direct import DirectCall, set_caller_clocks, timeout_us
from freshet.discovery import Host, Routes
from freshet.inbox import Inbox
from freshet.rows import Lifetime, Rows
from freshet.table import Table
from freshet.v1.lookup_pb2 import LookupManyRequest

#: Above this, NumPy's arrays are the faster.
MOST_ROWS = 64
#: A generator of its own, so that lookups do not disturb a program that has seeded the shared one.
_random = random.Random()


@dataclass(slots=True)
class Share:
    """The rows that one host is asked for. Positions are numbered as in Results."""

    holders: tuple[Host, ...]
    host: Host
    positions: list[int]
    ids: list[int]
    widths: list[int]
    #: How many of the rows each table has.
    counts: dict[str, int]
    question: LookupManyRequest = field(init=False)


class SmallLookup:
    """Only the calling thread touches it."""

    def __init__(self, asked: Sequence[tuple[Table, Ids]], routes: Routes, inbox: Inbox) -> None:
        self.sent = time.monotonic()
        self.sent_by_wall = time.time()
        self.calls: dict[DirectCall, Share] = {}
        self._asked = sorted(asked, key=lambda each: each[0].width)
        self._routes = routes
        self._inbox = inbox
        count = sum([len(ids) for _, ids in asked])
        self._suits = 0 < count <= MOST_ROWS and not self._asked[0][0].dense
        #: By position: the row's value, its version, and whether it was found.
        self._rows: dict[int, tuple[memoryview, int, bool]] = {}
        self._good_for = float("inf")

    async def run(self, until: float, timeout: float, usual: float) -> dict[str, Rows] | None:
        """Returns the rows by table, or None if a Lookup must take over. The inbox then has all the calls.

        If it is cancelled after more than the usual seconds, that counts against the hosts that have not answered.
        """
        if not self._suits or not self._send(timeout):
            return None
        over: list[DirectCall] = []
        while len(over) < len(self.calls):
            try:
                call = await self._inbox.get(max(until - time.monotonic(), 0))
            except asyncio.CancelledError:
                self._note_given_up(usual)
                raise
            if not isinstance(call, DirectCall):
                break
            over.append(call)
            if not self._take(call, self.calls[call]):
                break
        else:
            lifetime = Lifetime(self._good_for, self.sent, self.sent_by_wall)
            tables = self._tables(lifetime)
            if lifetime.left() > 0:
                return tables
        for call in over:
            self._inbox.put(call)
        return None

    def cancel(self) -> None:
        self._inbox.forget_calls()
        for call in self.calls:
            call.cancel()

    def _note_given_up(self, usual: float) -> None:
        if (waited := time.monotonic() - self.sent) > usual:
            for call, share in self.calls.items():
                if call.answer is None:
                    share.host.note_given_up(waited)

    def _send(self, timeout: float) -> bool:
        """Returns whether every row has been asked for."""
        shares = self._share_out()
        means_base = any(table._means_base for table, _ in self._asked)
        for share in shares:
            share.question = LookupManyRequest(
                tables=share.counts.keys(),
                counts=share.counts.values(),
                ids=struct.pack(f"<{len(share.ids)}Q", *share.ids),
                timeout_us=timeout_us(timeout),
                means_base=means_base,
                releases_revision=self._routes.releases.revision,
            )
            set_caller_clocks(share.question)
            call = share.host.direct.start(share.question) if share.host.direct else None
            if call is None:
                return False
            self.calls[call] = share
            self._inbox.watch(call)
        return bool(shares)

    def _share_out(self) -> list[Share]:
        """Returns none unless each row has a host that is ready, and has answered in time since it last failed."""
        places = self._routes.places
        refusing = self._routes.hosts_refusing(self._asked[0][0].name)
        shares: dict[int, Share] = {}
        position = 0
        for table, array in self._asked:
            ids, name, width = array.tolist(), table.name, table.width
            for row_id, partition in zip(ids, table.partitions_of_few(ids, len(places)), strict=True):
                place = places.item(partition)
                share = shares.get(place)
                if share is None:
                    holders = self._routes.holders[place]
                    well = [host for host in holders if host.ready and self.sent > host.avoid_until]
                    host = _random.choice(well) if well else None
                    if host is None or host.avoid_until or host.is_silent() or host in refusing:
                        return []
                    if host.load.limit(self.sent) < math.inf:  # Only a Lookup counts its calls.
                        return []
                    share = shares[place] = Share(holders, host, [], [], [], {})
                share.positions.append(position)
                share.ids.append(row_id)
                share.widths.append(width)
                share.counts[name] = share.counts.get(name, 0) + 1
                position += 1
        return list(shares.values())

    def _take(self, call: DirectCall, share: Share) -> bool:
        """Returns whether the call has an answer from the right region, which fits its question and its checksum."""
        answer, values, count = call.answer, call.values, len(share.ids)
        if answer is None or answer.region != share.host.region:
            return False
        packed_versions, flags = answer.versions, answer.found
        if (len(packed_versions), len(flags), len(values)) != (8 * count, count, sum(share.widths)):
            return False
        versions = struct.unpack(f"<{count}Q", packed_versions)
        heads: list[int] = []
        offset = 0
        for position, row_id, width, version, found in zip(
            share.positions, share.ids, share.widths, versions, flags, strict=True
        ):
            heads += (row_id, version, 1 + width if found else 0)
            self._rows[position] = (values[offset : offset + width], version, found != 0)
            offset += width
        good_for = answer.good_for
        if answer.HasField("good_for"):
            self._good_for = min(self._good_for, good_for.seconds + good_for.nanos / 1e9)
        packed_heads = struct.pack(f"<{len(heads)}Q", *heads)
        return answer.checksum == checksum_of_heads(share.question, packed_heads, values, good_for)

    def _tables(self, lifetime: Lifetime) -> dict[str, Rows]:
        pieces, all_versions, all_found = zip(*[self._rows[i] for i in range(len(self._rows))], strict=True)
        values = bytearray().join(pieces)
        versions, found = np.array(all_versions, np.uint64), np.array(all_found, np.bool_)
        answered = np.array([True] * len(pieces), np.bool_)
        tables, first, offset = {}, 0, 0
        for table, ids in self._asked:
            own = slice(first, first + len(ids))
            matrix = np.ndarray((len(ids), table.width), np.uint8, values, offset)
            tables[table.name] = Rows(table, ids, matrix.copy(), versions[own], found[own], answered[own], lifetime)
            first, offset = own.stop, offset + matrix.size
        return tables
