"""Lookups that bypass gRPC."""

import resource
import socket
import weakref
from types import SimpleNamespace

import numpy as np
import pytest

from freshet import Publisher, Reader, UnansweredError, direct
from freshet.direct import DirectCall
from freshet.local import Cluster
from freshet.node import ClusterPin


@pytest.mark.parametrize("tls", [True, False])
def test_direct_calls_answer_refuse_and_break(tls, eventually, monkeypatch):
    ids = np.arange(60_000) % 100  # more than a socket takes at once
    weights = np.random.default_rng(1).standard_normal((100, 8), np.float32)
    received, flips, receive = [], [], DirectCall._receive

    def receive_and_flip(call):
        receive(call)
        if call.values:
            received.append(call)
            call.values[0] ^= flips.pop() if flips else 0

    def right_rows_come_directly():
        received.clear()
        assert np.array_equal(reader.lookup("users", ids).weights(), weights[ids])
        return bool(received)

    monkeypatch.setattr(DirectCall, "_receive", receive_and_flip)
    with (
        Cluster([{"name": "users", "format": "fp32", "dimension": 8}], tls=tls) as cluster,
        Publisher(cluster.origin_addresses, "trainer", tls=cluster.credentials("trainer")) as publisher,
        Reader(cluster.relay_addresses, tls=cluster.credentials("reader"), timeout=60) as reader,
    ):
        publisher.publish("users", np.arange(100), weights)
        eventually(right_rows_come_directly)

        flips.append(1)
        right_rows_come_directly()
        assert not flips

        (host,) = reader._routes.hosts()
        for connection in list(host.direct._idle):
            connection.shutdown(socket.SHUT_RDWR)
        right_rows_come_directly()  # by gRPC
        eventually(right_rows_come_directly)

        reader._discovery._pin.id = "ab" * 16
        with pytest.raises(UnansweredError, match="cluster"):
            reader.lookup("users", [1])


def test_a_full_region_takes_a_quarter_of_the_descriptors_and_gives_them_back(monkeypatch):
    """internal/network/direct/descriptors_test.go has the same test."""
    monkeypatch.setattr(direct, "_descriptors", weakref.WeakSet())
    monkeypatch.setattr(direct, "_DIAL_REST", 0)
    monkeypatch.setattr(resource, "getrlimit", lambda _: (1024, 1024))
    monkeypatch.setattr(direct.Pool, "_connect", lambda _: socket.socket())
    monkeypatch.setattr(direct, "advance_any", lambda calls, _: [call._release(usable=True) for call in calls])
    monkeypatch.setattr(
        direct,
        "threading",
        SimpleNamespace(Thread=lambda target, args, **_: SimpleNamespace(start=lambda: target(*args))),
    )

    def connections_of(hosts):
        pools = [direct.Pool("stand-in", None, ClusterPin()) for _ in range(hosts)]
        for pool in 20 * pools:
            pool.grow("users")
        counts = [len(pool._idle) for pool in pools]
        for pool in pools:
            pool.close()
        return counts

    assert sum(connections_of(456)) == 256
    assert set(connections_of(72)) == {3, 4}
    assert connections_of(4) == [16] * 4
