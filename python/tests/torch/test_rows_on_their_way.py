"""A mirror is left while the network, or a paused node, holds one of its requests."""

import contextlib
import threading
import time

import grpc
import numpy as np
import pytest
from torch import nn

import freshet.lane
import freshet.mirror
import freshet.torch
from freshet import Publisher
from freshet.local import Cluster
from freshet.node import Node


class OverwrittenError(Exception):
    pass


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": "users", "format": "fp32", "dimension": 8}]) as cluster:
        yield cluster


def send(node, request):
    return next(iter(node.publish_to_group(iter([request.SerializeToString()]))))


@pytest.fixture
def leave(cluster, monkeypatch, hold_requests):
    """Leaves a mirror while its row is held, and with cut_off all that follows. Returns what delivers the row."""
    held, holding, cut = [], threading.Event(), threading.Event()

    def holds(_, request):
        if request.stamp.writer == "left" and request.HasField("rows") and (request.rows.ids or cut.is_set()):
            held.append(request)
            holding.set()
            return True
        return False

    def deliver():
        """Returns the row's version, 0 if the origin refuses it, or None if the origin did not answer."""
        for address in cluster.origin_addresses:  # Any node passes it on to the leader.
            with contextlib.closing(Node(address, "origin", None)) as node:
                try:
                    return send(node, held[0]).version
                except grpc.RpcError as error:
                    if error.code() == grpc.StatusCode.ALREADY_EXISTS or has_expired(error):
                        return 0
        return None

    def has_expired(error):
        """On the clock that the request is meant for. Any other node refuses it too."""
        readings = [entry.value.split() for entry in error.trailing_metadata() or () if entry.key == "freshet-clock"]
        return any(int(clock) == held[0].expires.clock for clock, _ in readings)

    def leave(*, cut_off):
        monkeypatch.setattr(freshet.mirror, "_LINGER", 3 if cut_off else 60)
        if cut_off:
            cut.set()
        with (
            contextlib.suppress(ArithmeticError),
            freshet.torch.attach(publisher, [], {"users": nn.Embedding(1, 8)}, other_run="replace"),
        ):
            assert holding.wait(60)
            raise ArithmeticError
        if not cut_off:  # so that only the cancellation can keep it out
            held[0].expires.milliseconds += 3_600_000
        return deliver

    hold_requests(holds)
    monkeypatch.setattr(freshet.lane, "_STALL_TIMEOUT", 0.5)  # so that the stream ends before the mirror stops waiting
    with Publisher(cluster.origin_addresses, "left") as publisher:
        yield leave


def overwrites(deliver, publisher, eventually):
    [good] = publisher.publish("users", [0], np.ones((1, 8)))
    versions = []
    eventually(lambda: versions.append(deliver()) or versions[-1] is not None)
    return versions[-1] > good


def test_a_row_that_a_paused_node_holds_is_cancelled(leave, publisher, eventually, caplog):
    assert not overwrites(leave(cut_off=False), publisher, eventually)
    assert "may yet publish them" not in caplog.text


def test_a_mirror_warns_of_a_row_that_it_could_not_cancel(leave, caplog):
    leave(cut_off=True)
    assert "may yet publish them" in caplog.text


def test_a_mirror_that_was_left_writes_over_no_publish_of_another_writer(leave, publisher, eventually):
    if overwrites(leave(cut_off=True), publisher, eventually):
        raise OverwrittenError


def test_a_close_that_times_out_waits_until_its_rows_have_expired(publisher, monkeypatch, hold_requests):
    holding, held = threading.Event(), []

    def holds(node, request):
        if request.stamp.writer == "hasty" and request.HasField("rows"):
            held.append((node, request))
            holding.set()
            return True
        return False

    hold_requests(holds)
    monkeypatch.setattr(freshet.lane, "_STALL_TIMEOUT", 3)
    with Publisher(publisher._leaders.addresses(), "hasty") as hasty:
        mirror = freshet.torch.attach(hasty, [], {"users": nn.Embedding(1, 8)})
        assert holding.wait(60)
        with pytest.raises(TimeoutError):
            mirror.close(timeout=0.01)
        node, request = held[0]
        with pytest.raises(grpc.RpcError, match="expires"):
            send(node, request)


@pytest.mark.parametrize("trouble", ["another leader's clock", "a slow path"])
def test_a_row_that_is_refused_as_expired_goes_again(cluster, monkeypatch, hold_requests, trouble):
    if trouble == "a slow path":
        hold_requests(lambda _, request: time.sleep(0.4 * request.HasField("expires")))
        monkeypatch.setattr(freshet.lane, "_STALL_TIMEOUT", 0.3)
        monkeypatch.setattr(freshet.lane.Lane, "_stalled", lambda _: False)
    with Publisher(cluster.origin_addresses, "troubled") as publisher:
        for lane in publisher._lanes:
            lane._reading.clock ^= trouble != "a slow path"
        mirror = freshet.torch.attach(publisher, [], {"users": nn.Embedding(1, 8)}, other_run="replace")
        mirror.close()
    assert mirror.published == 1
