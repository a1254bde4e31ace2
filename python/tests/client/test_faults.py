"""Publishing and looking up while real nodes are killed and paused."""

import contextlib
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from freshet import NotReadyError, Publisher, Reader, UnansweredError
from freshet.local import Cluster

IDS = np.arange(500)


def filled(value):
    return np.full((len(IDS), 8), float(value))


@contextlib.contextmanager
def killed(*processes):
    for process in processes:
        process.kill()
    try:
        yield
    finally:
        for process in processes:
            process.start()


@contextlib.contextmanager
def paused(*processes):
    for process in processes:
        process.running.send_signal(signal.SIGSTOP)
    try:
        yield
    finally:
        for process in processes:
            process.running.send_signal(signal.SIGCONT)


@pytest.mark.parametrize("fault", [killed, paused])
def test_each_batch_lands_once_and_in_order_while_origin_nodes_fail(cluster, publisher, reader, eventually, fault):
    """Batch n writes n everywhere. A repeat or a swap would show as a value with a version other than its receipt's."""
    table = {killed: "users", paused: "items"}[fault]
    receipts, seen, stop = [], set(), threading.Event()

    def train():
        while not stop.wait(0.005):
            receipts.append(publisher.submit(table, IDS, filled(len(receipts))))

    def look():
        while not stop.wait(0.01):
            rows = reader.lookup(table, IDS)
            seen.update(zip(*(a[rows.found].tolist() for a in (IDS, rows.weights()[:, 0], rows.versions)), strict=True))

    def await_progress():
        goal = len(receipts) + 100  # more than a lane holds
        eventually(lambda: len(receipts) > goal)

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(train), pool.submit(look)]
        try:
            for origin in cluster.origins:
                await_progress()
                with fault(origin):
                    await_progress()
        finally:
            stop.set()
        for client in clients:
            client.result()
    versions = np.stack([receipt.wait() for receipt in receipts])
    assert (versions[1:] > versions[:-1]).all()
    assert len(seen) > len(IDS)
    assert all(versions[int(value), id] == version for id, value, version in seen)
    eventually(lambda: np.array_equal(reader.lookup(table, IDS).versions, versions[-1]))


def test_a_batch_that_was_given_up_on_never_lands_over_a_later_one(cluster, reader, eventually):
    with Publisher(cluster.origin_addresses, "impatient") as publisher:
        publisher.publish("fp32", IDS, filled(0))
        with paused(*cluster.origins[1:]):
            publisher.timeout = 0.05
            for _ in range(40):  # more than a lane holds
                with pytest.raises(TimeoutError):
                    publisher.publish("fp32", IDS, filled(1))
        publisher.timeout = 60
        versions = publisher.publish("fp32", IDS, filled(2))
        publisher.publish("fp32", IDS + len(IDS), filled(3))
    eventually(lambda: reader.lookup("fp32", IDS + len(IDS)).found.all())
    eventually(lambda: np.array_equal(reader.lookup("fp32", IDS).versions, versions))


def test_a_publisher_outlasts_a_restart_of_the_whole_origin(cluster, publisher):
    before = publisher.publish("fp16", IDS, filled(1))
    with killed(*cluster.origins):
        receipt = publisher.submit("fp16", IDS, filled(2))
        with pytest.raises(TimeoutError, match="no origin node answers"):
            Publisher(cluster.origin_addresses, "late", timeout=0.5)
    assert (receipt.wait() > before).all()


def test_a_publisher_says_which_relay_a_restarted_origin_waits_for(cluster, publisher):
    publisher.publish("fp16", IDS, filled(1))
    with killed(cluster.relays[0]):
        with killed(*cluster.origins):
            usual, publisher.timeout = publisher.timeout, 20
        with pytest.raises(TimeoutError, match=r"has not heard from \S+: start.*freshet resume"):
            publisher.publish("fp16", IDS, filled(2))
    publisher.timeout = usual
    publisher.publish("fp16", IDS, filled(3))


@pytest.mark.parametrize("fault", [killed, paused])
def test_no_lookup_fails_while_a_copy_of_each_shard_is_left(cluster, publisher, reader, eventually, fault):
    publisher.publish("bf16", IDS, filled(1))
    for copy in (cluster.hosts[:2], cluster.hosts[2:]):
        cluster.wait_until_ready()
        with fault(*copy):
            for _ in range(50):
                rows = reader.lookup("bf16", IDS)
                assert (rows.weights()[rows.found] == 1).all()
            eventually(lambda: reader.lookup("bf16", IDS).found.all())


class ServingRelays(Cluster):
    """Its relays answer lookups too."""

    def _configure(self, settings, budget, shards):
        relays = [{"name": relay.name, "address": relay.address, "shard": "0/1"} for relay in self.relays]
        super()._configure({**settings, "regions": [{"name": "region", "relays": relays}]}, budget, shards)

    def _ready_hosts(self, process, role):
        ready = super()._ready_hosts(process, role)
        return ready - 1 if role == "relay" else ready  # it counts itself


def test_no_lookup_fails_while_a_relay_that_serves_is_sick():
    with ServingRelays([{"name": "users", "format": "fp32", "dimension": 8}]) as cluster:
        sick = cluster.relays[0]
        with Reader(sick.address, timeout=60) as reader:
            for pause in (0.6, 0.6, 0.6, 6):
                with paused(sick):
                    until = time.monotonic() + pause
                    while time.monotonic() < until:
                        reader.lookup("users", IDS)
                for _ in range(20):
                    reader.lookup("users", IDS)
        with paused(sick), Reader(cluster.relay_addresses, timeout=60) as reader:
            reader.lookup("users", IDS)


def test_the_rows_of_a_shard_that_is_left_come_with_the_error(cluster, reader, eventually):
    eventually(lambda: reader.lookup("int8", IDS))
    with killed(*cluster.hosts[::2]), pytest.raises(UnansweredError) as caught:
        reader.lookup("int8", IDS)
    assert np.array_equal(caught.value.rows.answered, reader.table("int8").partitions(caught.value.rows.ids, 24) >= 12)
    eventually(lambda: reader.lookup("int8", IDS))


def test_a_host_that_has_come_back_is_used_at_once(cluster, reader, eventually):
    def newcomer_is_answered():
        with Reader(cluster.relay_addresses) as newcomer:
            newcomer.lookup("int8", IDS)

    cluster.wait_until_ready()
    with killed(cluster.hosts[0]):
        for _ in range(3):
            with killed(cluster.hosts[2]):
                with pytest.raises(UnansweredError):
                    reader.lookup("int8", IDS)
                time.sleep(2)  # gRPC's pauses between attempts grow
            eventually(newcomer_is_answered)
            reader.lookup("int8", IDS)


def test_lookups_outlast_the_relays_until_hosts_refuse_for_age(eventually):
    tables = [{"name": "users", "format": "fp32", "dimension": 8}]
    with (
        Cluster(tables, settings={"staleness": {"target": "4s", "bound": "8s"}}) as cluster,
        Reader(cluster.relay_addresses) as reader,
    ):
        with killed(*cluster.relays):
            reader.lookup("users", IDS)
            time.sleep(8)
            with pytest.raises(UnansweredError) as caught:
                reader.lookup("users", IDS)
        [refusal] = caught.value.failures
        assert isinstance(refusal, NotReadyError)
        assert refusal.host == "host-0"
        assert refusal.age > 8
        eventually(lambda: reader.lookup("users", IDS))
