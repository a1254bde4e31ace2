"""Real signals, whose handlers raise or use a client."""

import contextlib
import dataclasses
import math
import queue
import random
import signal
import sys
import threading
import time
from unittest.mock import Mock

import grpc
import numpy as np
import pytest

import freshet.lane
from freshet import Batch, FencedError, Publisher, Reader, Receipt
from freshet.direct import Pool
from freshet.lane import Part
from freshet.node import Node


@contextlib.contextmanager
def signalled(handle, *delays):
    """Calls handle in a signal's handler after each delay, unless the block has ended."""
    armed = [True]
    signal.signal(signal.SIGUSR1, lambda *_: armed and handle())
    timers = [threading.Timer(delay, signal.pthread_kill, [threading.get_ident(), signal.SIGUSR1]) for delay in delays]
    try:
        for timer in timers:
            timer.start()
        yield
    finally:
        armed.clear()
        for timer in timers:
            timer.cancel()


def raising(kind):
    def handle():
        raise kind("from the handler")

    return handle


@pytest.mark.parametrize(
    ("call", "kind", "delays"),
    [
        ("publish", KeyboardInterrupt, [1]),
        ("publish", KeyboardInterrupt, [1, 1.5]),
        ("delete", SystemExit, [1]),
        ("wait", TimeoutError, [1]),
    ],
)
def test_an_interrupted_publish_does_not_land_late(cluster, monkeypatch, hold_requests, call, kind, delays):
    held = queue.SimpleQueue()
    monkeypatch.setattr(freshet.lane, "_STALL_TIMEOUT", 3)
    hold_requests(lambda _, request: request.HasField("rows") and not held.put(request))
    with Publisher(cluster.origin_addresses[0], "interrupted", timeout=20) as publisher:
        calls = {
            "publish": lambda: publisher.publish("users", [1], [[1.0] * 8]),
            "delete": lambda: publisher.delete("users", [1]),
            "wait": lambda: publisher.submit("users", [1], [[1.0] * 8]).wait(),
        }
        with pytest.raises(kind, match="from the handler"), signalled(raising(kind), *delays):
            calls[call]()
        late = held.get_nowait()
        with (
            contextlib.closing(Node(cluster.origin_addresses[0], "origin", None)) as node,
            pytest.raises(grpc.RpcError, match="expires: it has passed"),
        ):
            next(iter(node.publish_to_group(iter([late.SerializeToString()]))))
        with pytest.raises(queue.Empty):  # The stalled call ends meanwhile, and the part would go on the next.
            held.get(timeout=2)


@contextlib.contextmanager
def profiled(see):
    before = sys.getprofile()
    sys.setprofile(lambda frame, *_: see(frame))
    try:
        yield
    finally:
        sys.setprofile(before)


def test_a_handler_can_publish_wherever_it_interrupts_a_submit(cluster):
    ids, weights, versions = np.arange(4), np.ones((4, 8), np.float32), []
    with Publisher(cluster.origin_addresses, "preempted", timeout=10) as publisher:
        batch = publisher.round("users", ids, weights)
        with profiled(lambda _: versions.append(publisher.publish("users", ids, weights))):
            receipt = publisher.submit_batch(batch)
        assert receipt.wait().all()
    assert len(versions) > 10
    assert np.all(versions)


def test_no_code_of_grpc_runs_where_a_signal_could_interrupt_a_lookup(reader, monkeypatch, eventually):
    monkeypatch.setattr(Pool, "start", lambda *_: None)
    eventually(lambda: reader.lookup("users", [1]).answered.all())
    modules = set()
    with profiled(lambda frame: modules.add(frame.f_globals["__name__"].partition(".")[0] + frame.f_code.co_name)):
        assert reader.lookup("users", np.arange(200)).answered.all()
    assert {name for name in modules if name.startswith("grpc")} <= {"grpc__del__"}  # of a call that is over


class TimeLimitError(Exception):
    pass


@pytest.mark.timeout(120, method="thread")  # The other method needs the alarm.
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("kind", [TimeLimitError, KeyboardInterrupt])
def test_a_reader_answers_after_lookups_that_were_interrupted_at_random(cluster, kind):
    draws, armed, interrupts = random.Random(1), [], 0
    before = signal.signal(signal.SIGALRM, lambda *_: armed and armed.pop()())
    try:
        with Reader(cluster.relay_addresses) as reader:
            while interrupts < 500:
                try:
                    armed.append(raising(kind))
                    signal.setitimer(signal.ITIMER_REAL, draws.uniform(0.00001, 0.001))
                    reader.lookup("users", np.arange(200))
                    armed.clear()
                except kind:
                    interrupts += 1
                time.sleep(0.002)
                assert reader.lookup("users", np.arange(200)).answered.all()
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, before)


def test_a_handlers_publish_follows_the_batch_that_it_interrupted(publisher, monkeypatch):
    ids, dimension = np.arange(100), publisher.table("users").dimension
    earlier, pack, final = publisher.round("users", ids, np.ones((100, dimension))), Batch.pack, []

    def pack_slowly(batch, *arguments):
        if batch is earlier:
            signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR2)
            time.sleep(0.5)
        return pack(batch, *arguments)

    monkeypatch.setattr(Batch, "pack", pack_slowly)
    before = signal.signal(signal.SIGUSR2, lambda *_: final.append(publisher.delete("users", ids)))
    try:
        versions = publisher.submit_batch(earlier).wait()
    finally:
        signal.signal(signal.SIGUSR2, before)
    assert (versions < final[0]).all()


def test_a_refusal_that_a_handler_has_met_is_raised_again_by_the_next_wait():
    part, receipt, raised = Part(None, None, math.inf), Receipt(Mock(ids=[]), math.inf), []
    receipt._push(Mock(), part, np.arange(0))
    part.answer.set_exception(FencedError("replaced"))
    with pytest.raises(FencedError), signalled(receipt.wait, 0.01):
        time.sleep(30)

    def wait_again():
        with pytest.raises(FencedError):
            receipt.wait()
        raised.append(True)

    waiter = threading.Thread(target=wait_again, daemon=True)
    waiter.start()
    waiter.join(10)
    assert raised


@pytest.mark.parametrize("id", [0, 99, 100])
def test_the_rest_of_a_bulk_batch_does_not_land_over_a_handlers_publish(publisher, reader, eventually, monkeypatch, id):
    weights, final = np.ones((100, publisher.table("users").dimension)), []

    def halves(batch, _):
        batch = dataclasses.replace(batch, paced=True)
        yield batch.some_rows(slice(50))
        with signalled(lambda: final.extend(publisher.delete("users", [id]))):
            signal.raise_signal(signal.SIGUSR1)
        yield batch.some_rows(slice(50, 100))

    monkeypatch.setattr("freshet.publisher.parts_with_room", halves)
    versions = publisher.publish("users", np.arange(100), weights, bulk=True)
    assert versions.all()
    # Other rows may share the delete's version, by its log entry or by chance in another group.
    assert id != 0 or versions[0] < final[0]
    assert id != 99 or versions[99] == final[0]
    others = np.setdiff1d(np.arange(100), [id])
    eventually(lambda: np.array_equal(reader.lookup("users", others).versions, versions[others]))
    assert publisher._read(publisher.table("users"), id, lambda: True) is None
