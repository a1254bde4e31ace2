"""The scenarios of routing and retries that the Go reader runs too."""

import asyncio
import contextlib
import json
import math
import socket
import struct
import threading
import time
from concurrent.futures import Future
from pathlib import Path
from types import SimpleNamespace

import grpc
import numpy as np
import pytest
from google.rpc.status_pb2 import Status

from freshet import Format, Reader, UnansweredError
from freshet.answers import lookup_checksum
from freshet.direct import Pool
from freshet.discovery import Discovery, Host
from freshet.host_load import HostLoad, Spareness
from freshet.node import ClusterPin
from freshet.small_lookup import MOST_ROWS
from freshet.table import Table
from freshet.v1.lookup_pb2 import LookupManyRequest, LookupManyResponse, NotReady

SCENARIOS = json.loads((Path(__file__).parents[3] / "api/testdata/reader_scenarios.json").read_text())["scenarios"]
TABLES = {name: Table(name, Format.FP32, 2) for name in ("users", "items")}
CODES = {"dead": grpc.StatusCode.UNAVAILABLE, "overloaded": grpc.StatusCode.RESOURCE_EXHAUSTED}


def failure(code, refusal=None):
    error, status = grpc.RpcError(), Status()
    if refusal:
        status.details.add().Pack(refusal)
    error.code, error.details = lambda: code, lambda: "failed"
    error.trailing_metadata = lambda: [SimpleNamespace(key="grpc-status-details-bin", value=status.SerializeToString())]
    return error


class StandIn:
    """A connection to a host that gives each row its id as its value and its version."""

    address = "stand-in"

    def __init__(self, host, calls):
        self.host, self.calls, self.fault = host, calls, host.get("fault")

    def redial(self):
        return self

    def close(self):
        pass

    def lookup(self, request):
        self.calls.append(call := Future())
        try:
            if self.fault != "stalled":
                call.set_result(self.answer(request))
        except grpc.RpcError as error:
            call.set_exception(error)
        return call

    def answer(self, request):
        if self.fault in CODES:
            raise failure(CODES[self.fault])
        ids, refuses = np.frombuffer(request.ids, np.uint64), self.host.get("refuses", [])
        shares = zip(request.tables, np.split(ids, np.cumsum(request.counts)[:-1]), strict=True)
        partitions = np.concatenate([TABLES[name].partitions(share, 4) for name, share in shares])
        if np.isin(partitions, refuses).any():
            raise failure(grpc.StatusCode.UNAVAILABLE, NotReady(ready_partitions=set(range(4)) - set(refuses)))
        answer = LookupManyResponse(values=request.ids, versions=request.ids, found=b"\1" * len(ids))
        answer.region = "asia" if self.fault == "moved" else "europe"
        if np.isin(partitions, self.host.get("late", [])).any():
            answer.good_for.FromNanoseconds(1)
        answer.checksum = lookup_checksum(request, ids, np.full(len(ids), 9), answer.values, answer.good_for)
        if self.fault == "damaged":
            answer.values = bytes([answer.values[0] ^ 1]) + answer.values[1:]
        return answer


def serve_directly(host, connection):
    with connection, connection.makefile("rb") as stream, contextlib.suppress(OSError):
        while header := stream.read(8):
            call = host.lookup(LookupManyRequest.FromString(stream.read(struct.unpack("<II", header)[1])))
            if not call.done():
                continue
            if error := call.exception():
                status = Status.FromString(error.trailing_metadata()[0].value)
                status.code = error.code().value[0]
                connection.sendall(struct.pack("<II", 2**32 - 1, status.ByteSize()) + status.SerializeToString())
            else:
                answer = call.result()
                values, answer.values = answer.values, b""
                connection.sendall(struct.pack("<II", len(values), answer.ByteSize()) + values)
                connection.sendall(answer.SerializeToString())


def connect_directly(host):
    """Returns a pool that has one idle connection to a stand-in."""
    pool, (ours, theirs) = Pool("stand-in", None, ClusterPin()), socket.socketpair()
    ours.setblocking(False)
    pool.give_back(ours, usable=True)
    pool.grow = lambda _: None
    threading.Thread(target=serve_directly, args=[host, theirs], daemon=True).start()
    return pool


@pytest.mark.parametrize("way", ["grpc", "direct", "small", "direct-asyncio", "small-asyncio"])
@pytest.mark.parametrize("scenario", SCENARIOS, ids=lambda scenario: scenario["name"].replace(" ", "-"))
def test_reader_scenarios(scenario, way, monkeypatch, request):
    calls, hosts, ids = [], {}, np.arange(MOST_ROWS // 2 if "small" in way else 100, dtype=np.uint64)
    for host in scenario["hosts"]:
        shards = {range(partition, partition + 1) for partition in host.get("holds", range(4))}
        for _ in range(host.get("copies", 1)):
            listing = Host(StandIn(host, calls), "europe", ready=not host.get("doubted"), shards=shards)
            if way != "grpc":
                listing.direct = connect_directly(listing.node)
            request.addfinalizer(listing.close)
            hosts[len(hosts)] = listing
    routes = Discovery._routes(SimpleNamespace(_hosts=hosts), TABLES, 4)
    routes.refusing["base"] = frozenset(each for each in hosts.values() if each.node.host.get("otherModel"))
    discovery = SimpleNamespace(first_routes=lambda *_: routes, refresh=lambda _: routes, close=lambda: None)
    monkeypatch.setattr("freshet.reader.Discovery", lambda *_: discovery)
    with Reader("stand-in:1", timeout=60, hedge=0.02 if scenario.get("hedge") else 3600) as reader:
        asked = dict.fromkeys(TABLES, ids)
        try:
            tables = asyncio.run(reader.lookup_many_async(asked)) if "asyncio" in way else reader.lookup_many(asked)
        except UnansweredError as error:
            tables = error.tables
    end = time.monotonic() + 10
    while len(calls) < scenario["calls"] and time.monotonic() < end:  # One that was overtaken may be unread.
        time.sleep(0.001)
    assert len(calls) == scenario["calls"]
    for rows in tables.values():
        assert np.array_equal(rows.answered, np.isin(rows.table.partitions(ids, 4), scenario["answered"]))
        assert np.array_equal(rows.values.view(np.uint64)[:, 0], ids * rows.answered)
        assert np.array_equal(rows.versions, ids * rows.answered)


# A reader sends less to hosts that are overloaded. client/overload_test.go has the same tests.


@pytest.fixture
def reader_of(monkeypatch):
    made = []

    def make(*descriptions, **settings):
        calls = []
        hosts = [
            Host(StandIn(each, calls), "europe", not each.get("doubted"), shards={range(4)}) for each in descriptions
        ]
        routes = Discovery._routes(SimpleNamespace(_hosts=dict(enumerate(hosts))), TABLES, 4)
        discovery = SimpleNamespace(first_routes=lambda *_: routes, refresh=lambda _: routes, close=lambda: None)
        monkeypatch.setattr("freshet.reader.Discovery", lambda *_: discovery)
        made.append(Reader("stand-in:1", **settings))
        return made[-1], calls

    yield make
    for reader in made:
        reader.close()
        assert not any(host.load.in_flight for host in reader._routes.hosts())


async def failures_at_once(reader, count):
    answers = await asyncio.gather(*(reader.lookup_async("items", [1]) for _ in range(count)), return_exceptions=True)
    return [answer for answer in answers if isinstance(answer, Exception)]


@pytest.mark.parametrize("fault", ["overloaded", "stalled"])
def test_retries_and_hedges_stop_while_every_host_is_overloaded(reader_of, fault):
    reader, calls = reader_of(*[{"fault": fault}] * 4, hedge=0.001, timeout=0.04)
    for _ in range(40):
        with pytest.raises(UnansweredError):
            reader.lookup("items", [1])
    assert len(calls) <= 80


def test_a_host_whose_calls_time_out_is_sent_few_at_a_time(reader_of):
    reader, calls = reader_of({"fault": "stalled"}, timeout=0.2)
    assert len(asyncio.run(failures_at_once(reader, 1))) == 1
    failures = asyncio.run(failures_at_once(reader, 200))
    assert [type(failure) for failure in failures] == [UnansweredError] * 200
    assert len(calls) <= 40


def test_lookups_that_are_held_back_are_answered_once_there_is_room(reader_of):
    reader, calls = reader_of({}, timeout=60)
    (host,) = reader._routes.hosts()
    host.load.in_flight.add("another")
    host.load.note_overload("another", time.monotonic(), time.monotonic() + 3600)  # So time does not raise the limit.

    async def look_up():
        lookups = asyncio.create_task(failures_at_once(reader, 50))
        await asyncio.sleep(0.05)
        assert not calls
        host.load.in_flight.clear()
        return await lookups

    assert not asyncio.run(look_up())


def test_one_stalled_host_leaves_the_budget_for_any_number_of_hedges(reader_of):
    reader, _ = reader_of({"fault": "stalled"}, {"doubted": True}, hedge=0.001, timeout=60)
    assert not asyncio.run(failures_at_once(reader, 200))


def test_a_limit_halves_once_for_calls_that_fail_together_and_then_recovers():
    load = HostLoad()
    load.in_flight.update(range(16))
    for call in range(16):
        load.note_overload(call, sent=0, now=1)
        load.in_flight.remove(call)
    assert (load.limit(1), load.spareness(1)) == (8, Spareness.ROOM_ONLY)
    assert (load.limit(3), load.spareness(3)) == (32, Spareness.ROOM_SPARE)
    for _ in range(21):
        load.note_answer(in_good_time=True)
    assert (int(load.limit(1)), load.spareness(1)) == (10, Spareness.ROOM_SPARE)


@pytest.mark.parametrize("way", ["timeout", "cancel", "cancel-small"])
def test_a_reader_whose_callers_give_up_before_the_hedge_leaves_a_stalled_host(reader_of, way):
    """client/given_up_test.go has the same test."""
    reader, _ = reader_of({"fault": "stalled"}, {}, hedge=3600, timeout=60)
    stalled, healthy = sorted(reader._routes.hosts(), key=lambda host: not host.node.fault)
    if way == "cancel-small":
        stalled.direct = connect_directly(stalled.node)
    healthy.avoid_until = math.inf  # So the stalled one is asked first.
    reader.timeout = 0.004 if way == "timeout" else 60
    with pytest.raises((UnansweredError, TimeoutError)):
        asyncio.run(asyncio.wait_for(reader.lookup_async("items", [1]), None if way == "timeout" else 0.2))
    assert stalled.avoid_until > 0

    stalled.avoid_until, healthy.avoid_until, reader.timeout = 1e-9, math.inf, 10  # Its rest is over.
    assert reader.lookup("items", [1]).answered.all()
    stalled.node.fault, stalled.avoid_until, healthy.avoid_until = None, 1e-9, math.inf
    assert reader.lookup("items", [1]).answered.all()
    assert (stalled.given_up, stalled.avoid_until) == (None, 0)
    stalled.close()


@pytest.mark.parametrize("fault", ["dead", "stalled"])
def test_a_lookup_of_many_calls_moves_to_another_copy(reader_of, fault):
    reader, _ = reader_of({"fault": fault}, {"doubted": True}, timeout=60, hedge=0.001)
    assert reader.lookup("items", np.arange(200_000)).answered.all()
