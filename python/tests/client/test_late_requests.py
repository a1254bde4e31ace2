"""A publisher gives up while the network, or a paused node, holds one of its requests."""

import contextlib
import queue
import time

import grpc
import pytest

import freshet.lane
from freshet import FreshetError, Publisher
from freshet.batch import Batch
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


def test_a_submit_that_raises_part_way_is_not_retried(cluster, monkeypatch, hold_requests):
    sent, pack = [], Batch.pack

    def fail_after_one_part(*arguments):
        yield next(pack(*arguments))
        raise FreshetError("the batch has changed")

    monkeypatch.setattr(freshet.lane, "_STALL_TIMEOUT", 1)
    monkeypatch.setattr(Batch, "pack", fail_after_one_part)
    hold_requests(lambda _, request: request.HasField("rows") and not sent.append(time.monotonic()))
    with Publisher(cluster.origin_addresses[0], "part-way") as publisher:
        with pytest.raises(FreshetError, match="has changed"):
            publisher.submit("users", [1], [[1.0] * 8])
        raised = time.monotonic()
        time.sleep(4)
    assert all(at < raised for at in sent)
