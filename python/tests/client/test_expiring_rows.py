"""One shard's host is close to the staleness bound, and the other's is silent."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import grpc
import numpy as np

from freshet.discovery import Host, Routes
from freshet.lookup import HedgeDelay, Lookup
from freshet.node import Node
from freshet.results import Results
from freshet.v1.lookup_pb2 import LookupManyRequest, LookupManyResponse


def serve(lookup):
    method = grpc.unary_unary_rpc_method_handler(
        lookup, LookupManyRequest.FromString, LookupManyResponse.SerializeToString
    )
    service = grpc.method_handlers_generic_handler("freshet.v1.LookupService", {"LookupMany": method})
    server = grpc.server(ThreadPoolExecutor(2), [service])
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    return server, Host(Node(address, "host", None), "europe")


def test_a_lookup_that_waits_until_its_deadline_keeps_a_healthy_hosts_rows(reader, answer_of_zeros):
    table, ids = reader.table("users"), np.arange(20, dtype=np.uint64)
    calls, over = itertools.count(1), threading.Event()

    def near_the_bound(request, _):
        call = next(calls)
        return answer_of_zeros(request, table, version=call, good_for_ns=(2 if call == 1 else 3600) * 10**9)

    servers, hosts = zip(serve(near_the_bound), serve(lambda *_: over.wait()), strict=True)
    rows, routes = (
        Results([(table, ids)]),
        Routes({"users": table}, [hosts[:1], hosts[1:]], np.arange(2, dtype=np.uint16)),
    )
    Lookup(rows, routes, HedgeDelay(0.02)).run(time.monotonic() + 4)
    over.set()
    for server, host in zip(servers, hosts, strict=True):
        host.node.close()
        server.stop(None).wait()
    assert (rows.answered == (table.partitions(ids, 2) == 0)).all()
    assert (rows.tables["users"].versions[rows.answered] == 2).all()


def test_a_partition_at_the_bound_takes_no_others_rows_with_it(reader, answer_of_zeros):
    table, ids = reader.table("users"), np.arange(40, dtype=np.uint64)

    def at_the_bound(request, _):
        partitions = table.partitions(np.frombuffer(request.ids, np.uint64), 4)
        return answer_of_zeros(request, table, good_for_ns=1 if 0 in partitions else 3600 * 10**9)

    server, host = serve(at_the_bound)
    rows, routes = Results([(table, ids)]), Routes({"users": table}, [(host,)], np.zeros(4, np.uint16))
    Lookup(rows, routes, HedgeDelay(0.02)).run(time.monotonic() + 60)
    host.node.close()
    server.stop(None).wait()
    assert (rows.answered == (table.partitions(ids, 4) != 0)).all()
