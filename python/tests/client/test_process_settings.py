"""What other libraries do to a process."""

import contextlib
import platform
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

FORK_BESIDE_A_TRACER = """
import os, signal, sys, threading, time
os.register_at_fork(after_in_child=lambda: threading.Thread(target=time.sleep, args=[200], daemon=True).start())
import freshet

with freshet.Reader(sys.argv[1], timeout=60) as reader:
    reader.lookup("users", [1])
    if not os.fork():
        signal.alarm(20)
        try:
            freshet.Reader(sys.argv[1])
        except freshet.FreshetError as error:
            print(error, flush=True)
        os._exit(0)
    os.wait()
"""

FLUSHED_SUBNORMALS = """
import ctypes, sys, numpy as np, freshet
from freshet.local import Cluster

weights = np.random.default_rng(1).standard_normal((100, 16)).astype(np.float32)
tables = [{"name": "users", "format": "bf16", "dimension": 16, "precision": "2^-10"}]
with Cluster(tables) as cluster, freshet.Publisher(cluster.origin_addresses, "trainer") as publisher:
    libm, environment = ctypes.CDLL("libm.so.6"), (ctypes.c_uint32 * 8)()
    assert libm.fegetenv(environment) == 0
    environment[7] |= 0x8040  # MXCSR's FTZ and DAZ, as torch.set_flush_denormal sets them
    assert libm.fesetenv(environment) == 0
    for _ in range(1000):
        weights[7] *= np.float32(0.9)
        batch = publisher.round("users", np.arange(100), weights)
        assert np.abs(freshet.decode(batch.table.format, batch.values) - weights).max() < 0.02
"""


def test_a_forked_child_is_told_that_it_cannot_connect_though_a_hook_has_started_a_thread(cluster):
    command = [sys.executable, "-c", FORK_BESIDE_A_TRACER, cluster.relay_addresses[0]]
    assert "forked while gRPC was running" in subprocess.check_output(command, text=True)


@pytest.mark.skipif((sys.platform, platform.machine()) != ("linux", "x86_64"), reason="it sets a register of x86-64")
def test_a_row_that_decays_is_rounded_while_subnormals_are_flushed():
    subprocess.run([sys.executable, "-c", FLUSHED_SUBNORMALS], check=True)


@contextlib.contextmanager
def no_new_threads():
    def refuse(_):
        raise RuntimeError("can't start new thread")

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(threading.Thread, "start", refuse)
        yield


def test_a_reader_refreshes_again_after_a_limit_on_threads(reader, eventually):
    time.sleep(0.5)  # gRPC's threads end with their calls.
    with no_new_threads():
        reader._doubt.set()
        time.sleep(2)
    routes = reader._routes
    eventually(lambda: reader._routes is not routes)
    assert reader.lookup("users", [1]).answered.all()


def test_a_publisher_publishes_again_after_a_limit_on_threads(cluster, publisher):
    ids, weights = np.arange(500), np.ones((500, 8), np.float32)
    publisher.publish("items", ids, weights)
    with no_new_threads():
        for node in cluster.origins:
            node.kill()
            node.start()
        receipt = publisher.submit("items", ids, weights)
        time.sleep(3)
    assert receipt.wait().all()
