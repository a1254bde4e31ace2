"""Tests run against real clusters, so the freshet command must be on the PATH. The Makefile sees to that."""

import time
from collections.abc import Callable, Iterator

import pytest

from freshet import FreshetError, Publisher, Reader
from freshet.local import Cluster
from freshet.node import Node
from freshet.v1.publish_pb2 import PublishToGroupRequest

TABLES: list[dict[str, object]] = [
    *({"name": format, "format": format, "dimension": 8} for format in ("fp32", "fp16", "bf16", "int8")),
    {"name": "users", "format": "fp32", "dimension": 8},
    {"name": "items", "format": "fp32", "dimension": 8},
    {"name": "tower", "format": "fp32", "dense": True},
]


@pytest.fixture(scope="module")
def cluster() -> Iterator[Cluster]:
    with Cluster(TABLES, shards=2, copies=2) as cluster:
        yield cluster


@pytest.fixture
def publisher(cluster: Cluster) -> Iterator[Publisher]:
    with Publisher(cluster.origin_addresses[0], "trainer", tls=cluster.credentials("trainer")) as publisher:
        yield publisher


@pytest.fixture
def reader(cluster: Cluster) -> Iterator[Reader]:
    with Reader(cluster.relay_addresses[0], tls=cluster.credentials("reader"), timeout=60) as reader:
        yield reader


@pytest.fixture
def hold_requests(monkeypatch: pytest.MonkeyPatch) -> Callable[[Callable[[Node, PublishToGroupRequest], object]], None]:
    """Shows a function each request that a publisher sends. The node never gets those for which it returns true."""
    real = Node.publish_to_node

    def hold_requests(holds: Callable[[Node, PublishToGroupRequest], object]) -> None:
        def passed(node: Node, messages: Iterator[bytes]) -> Iterator[bytes]:
            for first in map(PublishToGroupRequest.FromString, messages):
                requests = [first, *first.more]
                first.ClearField("more")
                yield from (request.SerializeToString() for request in requests if not holds(node, request))

        monkeypatch.setattr(Node, "publish_to_node", lambda node, messages: real(node, passed(node, messages)))

    return hold_requests


@pytest.fixture
def eventually() -> Callable[[Callable[[], object]], None]:
    """Repeats a check until it neither raises nor returns False. Rows take a moment to reach the hosts.

    Compare long sequences with NumPy. Under CI, pytest explains unequal lists with a diff that can outlast the wait.
    """

    def eventually(check: Callable[[], object]) -> None:
        deadline = time.monotonic() + 60
        while True:
            try:
                outcome = check()
                assert outcome is None or outcome
                return
            except (AssertionError, FreshetError):
                if time.monotonic() > deadline:
                    raise
            time.sleep(0.05)

    return eventually
