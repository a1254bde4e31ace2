"""A bulk publish waits for room on the links, so that it makes no host refuse."""

import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import numpy as np
import pytest

from freshet import Publisher, Reader
from freshet.load import Load
from freshet.local import Cluster
from freshet.node import Node
from freshet.origin import OriginReader
from freshet.room import parts_with_room
from freshet.v1.bulk_pb2 import ReserveRequest, ReserveResponse

TABLES = [{"name": "live", "format": "fp32", "dimension": 4}, {"name": "backfill", "format": "fp32", "dimension": 64}]
SETTINGS = {"staleness": {"target": "7s", "bound": "10s"}, "partitions": 6, "groups": 3}


def test_a_bulk_publish_that_outlasts_the_bound_and_the_timeout_fails_no_lookup(eventually):
    ids, few = np.arange(7000), np.arange(16)
    weights = np.random.default_rng(1).standard_normal((len(ids), 64), np.float32)  # over 12 seconds of the link
    with (
        Cluster(TABLES, settings=SETTINGS, budget="1Mbps") as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
        Reader(cluster.relay_addresses) as reader,
        ThreadPoolExecutor() as threads,
    ):
        publisher.publish("live", few, np.ones((16, 4), np.float32))
        eventually(lambda: reader.lookup("live", few).found.all())
        publisher.timeout = 8
        loading = threads.submit(publisher.publish, "backfill", ids, weights, bulk=True)
        while not (loading.done() and reader.lookup("backfill", ids).found.all()):
            assert reader.lookup("live", few).found.all()
            assert not loading.done() or loading.exception() is None
            time.sleep(0.2)
        served = reader.lookup("backfill", ids)
        assert np.array_equal(served.weights(), weights)
        assert np.array_equal(served.versions, loading.result())

        for node in cluster.origins:
            node.kill()
        publisher.timeout = 1
        with pytest.raises(TimeoutError):
            publisher.publish("backfill", ids, weights, bulk=True)


def test_a_request_for_room_does_not_outlast_the_timeout(monkeypatch):
    reserve = Mock(return_value=Mock(result=ReserveResponse))
    monkeypatch.setattr(Node, "reserve", reserve)
    OriginReader(Mock(), 6, 3, lambda: True, time.monotonic() + 0.5).reserve(ReserveRequest())
    _, _, timeout = reserve.call_args.args
    assert timeout <= 0.5


@pytest.mark.parametrize("asker", ["publisher", "mirror"])
def test_a_load_that_was_held_back_no_longer_says_what_is_in_flight(asker):
    held = ReserveResponse(rows=1, paced_by="europe", retry_after={"nanos": 1_000_000})
    origin = Mock(**{"reserve.side_effect": [ReserveResponse(), held, ReserveResponse(rows=1)]})
    batch = Mock(ids=[1, 2], values=None)
    batch.table.name = "items"
    if asker == "publisher":
        list(parts_with_room(batch, origin.reserve))
    else:
        load = Load(origin, "first publish", Mock(), lambda: 2)
        assert [load.reserve(batch, 2), load.reserve(batch, 1)] == [1, 1]
    assert [call.args[0].HasField("bytes_granted") for call in origin.reserve.call_args_list[1:]] == [True, False]
