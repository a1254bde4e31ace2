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
