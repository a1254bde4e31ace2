"""A certificate of one region passes for no node of another."""

import contextlib

import pytest

from freshet import FreshetError, Reader
from freshet.credentials import Credentials
from freshet.local import Cluster
from freshet.node import ClusterPin, Node, describe


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": "users", "format": "fp32", "dimension": 8}], tls=True) as cluster:
        yield cluster


def test_a_reader_believes_no_node_of_another_region(cluster):
    with Reader(cluster.relay_addresses, tls=cluster.credentials("reader")) as reader:
        reader.lookup("users", [1])
        regions = {host.node._pin.region for hosts in reader._routes.holders for host in hosts}
    assert regions == {"region"}

    credentials = Credentials(cluster.credentials("reader")).current()
    for role, address in ("host", cluster.hosts[0].address), ("relay", cluster.relay_addresses[0]):
        with (
            contextlib.closing(Node(address, role, credentials, ClusterPin(region="elsewhere"))) as node,
            pytest.raises(FreshetError, match="another role or region"),
        ):
            describe([node], timeout=10, linger=0)
