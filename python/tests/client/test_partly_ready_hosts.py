"""Each host refuses some partitions, and with them any call that has a row of one."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy as np
import pytest
from google.rpc.status_pb2 import Status

from freshet.discovery import Host, Refusal, Routes
from freshet.lookup import HedgeDelay, Lookup
from freshet.node import Node
from freshet.results import Results
from freshet.v1.lookup_pb2 import LookupManyRequest, LookupManyResponse, NotReady

PARTITIONS = 4


def serve(table, ready, answer):
    def lookup(request, context):
        if not np.isin(table.partitions(np.frombuffer(request.ids, np.uint64), PARTITIONS), ready).all():
            refusal = Status(code=grpc.StatusCode.UNAVAILABLE.value[0], message="stale")
            refusal.details.add().Pack(NotReady(host="host", reason="stale", ready_partitions=ready))
            context.set_trailing_metadata([("grpc-status-details-bin", refusal.SerializeToString())])
            context.abort(grpc.StatusCode.UNAVAILABLE, "stale")
        return answer(request, table)

    method = grpc.unary_unary_rpc_method_handler(
        lookup, LookupManyRequest.FromString, LookupManyResponse.SerializeToString
    )
    service = grpc.method_handlers_generic_handler("freshet.v1.LookupService", {"LookupMany": method})
    server = grpc.server(ThreadPoolExecutor(2), [service])
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    return server, Host(Node(address, "host", None), "europe")


@pytest.mark.parametrize("ready", [[[0, 2], [1, 3]], [[0, 1], [1, 2]], [[3]]])
def test_a_lookup_gets_every_row_that_some_host_can_answer_for(reader, ready, answer_of_zeros):
    table, ids = reader.table("users"), np.arange(100, dtype=np.uint64)
    servers, hosts = zip(*(serve(table, each, answer_of_zeros) for each in ready), strict=True)
    rows = Results([(table, ids)])
    routes = Routes({"users": table}, [hosts], np.zeros(PARTITIONS, np.uint16))
    lookup = Lookup(rows, routes, HedgeDelay(0.02))
    lookup.run(time.monotonic() + 60)
    for server, host in zip(servers, hosts, strict=True):
        host.node.close()
        server.stop(None).wait()
    assert (rows.answered == np.isin(table.partitions(ids, PARTITIONS), np.concatenate(ready))).all()
    assert {failure.ready_partitions for failure in lookup.failures} <= set(map(tuple, ready))
    assert lookup.failures


def test_false_listings_do_not_crowd_out_a_host_that_has_answered(reader, answer_of_zeros):
    table = reader.table("users")
    (server, honest), (refuser, false) = (
        serve(table, list(range(PARTITIONS)), answer_of_zeros),
        serve(table, [], answer_of_zeros),
    )

    def answered(*hosts):
        for host in hosts:
            host.ready = True
        rows = Results([(table, np.arange(1, dtype=np.uint64))])
        routes = Routes({"users": table}, [hosts], np.zeros(PARTITIONS, np.uint16))
        Lookup(rows, routes, HedgeDelay(60)).run(time.monotonic() + 60)
        return rows.answered.all()

    crowd = [Host(false.node, "europe") for _ in range(300)]
    outcomes = [answered(honest)] + [answered(honest, *crowd) for _ in range(20)]
    for each, host in (server, honest), (refuser, false):
        host.node.close()
        each.stop(None).wait()
    assert all(outcomes)


def test_a_new_reader_gets_past_dead_relays_and_two_dead_hosts(reader, answer_of_zeros):
    table = reader.table("users")
    (server, alive), (refuser, false) = (
        serve(table, list(range(PARTITIONS)), answer_of_zeros),
        serve(table, [], answer_of_zeros),
    )
    dead = [Host(false.node, "europe", ready=True, is_relay=number < 2) for number in range(4)]
    alive.ready = False  # so that it is asked last
    rows = Results([(table, np.arange(1, dtype=np.uint64))])
    routes = Routes({"users": table}, [(*dead, alive)], np.zeros(PARTITIONS, np.uint16))
    Lookup(rows, routes, HedgeDelay(60)).run(time.monotonic() + 60)
    for each, host in (server, alive), (refuser, false):
        host.node.close()
        each.stop(None).wait()
    assert rows.answered.all()


@pytest.fixture
def among(answer_of_zeros, reader):
    """Returns how to start a host that no relay calls ready, and how to tell whether hosts give all of 100 rows."""
    table, started = reader.table("users"), []

    def start(ready):
        started.append(serve(table, ready, answer_of_zeros))
        return started[-1][1]

    def answered(*hosts):
        rows = Results([(table, np.arange(100, dtype=np.uint64))])
        routes = Routes({"users": table}, [hosts], np.zeros(PARTITIONS, np.uint16))
        Lookup(rows, routes, HedgeDelay(60)).run(time.monotonic() + 60)
        return rows.answered.all()

    yield start, answered
    for server, host in started:
        host.node.close()
        server.stop(None).wait()


def test_dead_hosts_do_not_use_up_the_tries_while_none_is_wholly_ready(among, answer_of_zeros):
    start, answered = among
    alive = start(list(range(PARTITIONS)))
    with contextlib.closing(Node("127.0.0.1:1", "host", None)) as nobody:
        for _ in range(20):
            dead = [Host(nobody, "europe") for _ in range(12)]
            assert all(answered(*dead, alive) for _ in range(5))


def test_refusing_hosts_do_not_use_up_the_tries_while_none_is_wholly_ready(among, answer_of_zeros):
    start, answered = among
    refuser = start([])
    hosts = [Host(refuser.node, "europe") for _ in range(8)] + [start([p]) for p in range(PARTITIONS)]
    outcomes = [answered(*hosts) for _ in range(50)]
    assert all(outcomes[len(hosts) :])  # Each lookup that fails has heard from a host that none had asked.


@pytest.mark.parametrize("silent", [False, True])
def test_a_host_that_has_refused_or_was_dead_is_asked_again_in_turn(among, silent, answer_of_zeros):
    start, answered = among
    refuser = start([])
    hosts = [Host(refuser.node, "europe") for _ in range(8)] + [start(list(range(PARTITIONS)))]
    for number, host in enumerate(hosts):
        host.refusal = Refusal(time.monotonic() - 60 + number, [], silent and host is hosts[-1])
    assert all([answered(*hosts) for _ in range(20)][2:])
