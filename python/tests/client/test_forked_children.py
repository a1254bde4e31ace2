"""Forks, whatever the program did with gRPC before it imported freshet, and what a child may do."""

import json
import os
import subprocess
import sys

import pytest

from freshet.local import Cluster

FORKING = """
import json, os, sys, threading, time
import numpy as np
import freshet

publisher = freshet.Publisher(sys.argv[1], "forking", tls=sys.argv[2], timeout=20)
end, report = time.monotonic() + 8, {"forks": 0, "publishes": 0, "children_aborted": 0, "failures": []}


def publish():
    while time.monotonic() < end:
        try:
            publisher.publish("users", np.arange(100), np.random.rand(100, 8))
            report["publishes"] += 1
        except Exception as error:
            report["failures"].append(repr(error))


thread = threading.Thread(target=publish)
thread.start()
while time.monotonic() < end:
    child = os.fork()
    if child == 0:
        time.sleep(0.05)
        os._exit(0)
    report["forks"] += 1
    report["children_aborted"] += os.waitpid(child, 0)[1] != 0
thread.join()
print(json.dumps(report), flush=True)
os._exit(0)
"""

BEFORE = {
    "imported": "import grpc",
    "in_use": "import grpc; channel = grpc.insecure_channel('127.0.0.1:1')",
    "used": "import grpc, time; grpc.insecure_channel('127.0.0.1:1').close(); time.sleep(1)",
    "asked_for_fork_support": "import os; os.environ['GRPC_ENABLE_FORK_SUPPORT'] = '1'",
}

CHILD = """
import os, sys
import freshet

origins, relays, trainer, ranker = sys.argv[1:]
row = [[1.0] * 8]
with freshet.Publisher(origins, "parent", tls=trainer) as publisher, freshet.Reader(relays, tls=ranker) as reader:
    receipt = publisher.submit("users", [1], row)
    child = os.fork()
    if child == 0:
        for call in (
            lambda: publisher.publish("users", [1], row),
            receipt.wait,
            lambda: reader.lookup("users", [1]),
            lambda: freshet.Reader(relays, tls=ranker),
        ):
            try:
                call()
            except freshet.FreshetError as error:
                print("spawn" in str(error))
        sys.exit(0)  # through the ends of both blocks
    assert os.waitpid(child, 0)[1] == 0
    publisher.publish("users", [1], row)
    reader.lookup("users", [1])
"""


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": "users", "format": "fp32", "dimension": 8}], tls=True) as cluster:
        yield cluster


def run(program, *arguments):
    """This process has imported freshet, and would pass its setting on."""
    environment = {name: value for name, value in os.environ.items() if name != "GRPC_ENABLE_FORK_SUPPORT"}
    command = [sys.executable, "-c", program, *arguments]
    return subprocess.run(command, env=environment, stdout=subprocess.PIPE, text=True, check=True, timeout=120).stdout


@pytest.mark.parametrize("before", BEFORE)
def test_forks_do_no_harm_whatever_was_done_with_grpc_first(cluster, before):
    report = json.loads(
        run(BEFORE[before] + FORKING, ",".join(cluster.origin_addresses), cluster.credentials("trainer"))
    )
    print(report)
    assert (report["children_aborted"], report["failures"]) == (0, [])


def test_a_child_is_refused_its_parents_clients_and_leaves_them_working(cluster):
    addresses = ",".join(cluster.origin_addresses), ",".join(cluster.relay_addresses)
    assert run(CHILD, *addresses, cluster.credentials("trainer"), cluster.credentials("reader")).split() == 4 * ["True"]


def test_grpc_that_was_imported_with_fork_support_is_refused():
    program = f"""{BEFORE["asked_for_fork_support"]}
import grpc, freshet
try:
    freshet.Publisher("127.0.0.1:1", "trainer", timeout=1)
except freshet.FreshetError as error:
    print(error)
"""
    assert "unset it" in run(program)
