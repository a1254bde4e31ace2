"""A relay that returns answers before its hosts have found it."""

import contextlib
from types import SimpleNamespace

import freshet.discovery
from freshet.credentials import Credentials
from freshet.discovery import Discovery
from freshet.v1.directory_pb2 import DescribeResponse


def test_a_reader_keeps_its_hosts_when_a_relay_returns(monkeypatch):
    now, answer = 0, DescribeResponse(partitions=1, hosts=[{"address": "127.0.0.1:2", "shard_count": 1}])
    monkeypatch.setattr(freshet.discovery, "describe", lambda *_, **__: [answer])
    monkeypatch.setattr(freshet.discovery, "time", SimpleNamespace(monotonic=lambda: now))
    with contextlib.closing(Discovery(["127.0.0.1:1"], Credentials(None))) as discovery:
        discovery.refresh(1)
        del answer.hosts[:]
        for now in range(100, 180, 5):
            assert bool(discovery.refresh(1).holders[0]) == (now <= 160)


def test_a_reader_keeps_an_unlisted_host_until_ready_ones_have_taken_its_place(monkeypatch):
    """An upgraded relay lists no host of an earlier feed protocol, though that serves until the bound."""
    now, answer = 0, DescribeResponse(partitions=2, hosts=[{"address": "127.0.0.1:2", "shard_count": 1}])
    monkeypatch.setattr(freshet.discovery, "describe", lambda *_, **__: [answer])
    monkeypatch.setattr(freshet.discovery, "time", SimpleNamespace(monotonic=lambda: now))
    with contextlib.closing(Discovery(["127.0.0.1:1"], Credentials(None))) as discovery:
        (unlisted,) = discovery.refresh(1).hosts()
        unlisted.answered, other = True, answer.hosts[0]
        other.address = "127.0.0.1:3"
        for now in range(5, 180, 5):
            other.ready, other.shard_count = now > 100, 2 if 100 < now < 150 else 1
            assert (unlisted in discovery.refresh(1).hosts()) == (now < 150)
