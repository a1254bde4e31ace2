"""The scenarios of routing and retries that the Go reader runs too."""

import asyncio
import contextlib
import json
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
