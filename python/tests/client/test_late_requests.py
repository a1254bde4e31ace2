"""A publisher gives up while the network, or a paused node, holds one of its requests."""

import contextlib
import queue

import grpc
import pytest

import freshet.lane
from freshet import Publisher
from freshet.credentials import Credentials
from freshet.node import Node


@pytest.mark.parametrize("ending", ["timeout", "close"])
def test_a_publish_that_was_given_up_on_does_not_land_late(cluster, monkeypatch, hold_requests, ending):
    held = queue.SimpleQueue()

    def holds(_, request):
        if request.HasField("rows"):
            held.put(request)
        return request.HasField("rows")

    monkeypatch.setattr(freshet.lane, "_STALL_TIMEOUT", 4)
    hold_requests(holds)
    publisher = Publisher(cluster.origin_addresses[0], ending, tls=cluster.credentials("trainer"))
    publisher.timeout = 2 if ending == "timeout" else None
    receipt = publisher.submit("users", [1], [[1.0] * 8])
    late = held.get(timeout=60)
    if ending == "timeout":
        with pytest.raises(TimeoutError):
            receipt.wait()
    else:
        publisher.close()

    credentials = Credentials(cluster.credentials("trainer")).current()
    with publisher, contextlib.closing(Node(cluster.origin_addresses[0], "origin", credentials)) as node:
        with pytest.raises(grpc.RpcError, match="expires: it has passed"):
            next(iter(node.publish_to_group(iter([late.SerializeToString()]))))
        late.expires.milliseconds += 3_600_000  # Nothing else kept it out.
        assert next(iter(node.publish_to_group(iter([late.SerializeToString()])))).version
