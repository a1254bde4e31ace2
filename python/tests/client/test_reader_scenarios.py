"""The scenarios of routing and retries that the Go reader runs too."""

import json
import time
from concurrent.futures import Future
from pathlib import Path
from types import SimpleNamespace

import grpc
import numpy as np
import pytest
from google.rpc.status_pb2 import Status

from freshet import Format
from freshet.answers import lookup_checksum
from freshet.discovery import Discovery, Host
from freshet.lookup import HedgeDelay, Lookup
from freshet.results import Results
from freshet.table import Table
from freshet.v1.lookup_pb2 import LookupManyResponse, NotReady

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


@pytest.mark.parametrize("scenario", SCENARIOS, ids=lambda scenario: scenario["name"].replace(" ", "-"))
def test_reader_scenarios(scenario):
    calls, hosts, ids = [], {}, np.arange(100, dtype=np.uint64)
    for host in scenario["hosts"]:
        shards = {range(partition, partition + 1) for partition in host.get("holds", range(4))}
        for _ in range(host.get("copies", 1)):
            hosts[len(hosts)] = Host(StandIn(host, calls), "europe", ready=not host.get("doubted"), shards=shards)
    routes = Discovery._routes(SimpleNamespace(_hosts=hosts), TABLES, 4)
    results = Results([(table, ids) for table in TABLES.values()])
    Lookup(results, routes, HedgeDelay(0.02 if scenario.get("hedge") else 3600)).run(time.monotonic() + 60)
    assert len(calls) == scenario["calls"]
    for rows in results.tables.values():
        assert np.array_equal(rows.answered, np.isin(rows.table.partitions(ids, 4), scenario["answered"]))
        assert np.array_equal(rows.values.view(np.uint64)[:, 0], ids * rows.answered)
