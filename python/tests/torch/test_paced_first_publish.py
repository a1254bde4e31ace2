"""Attaching a second model must not make the live one's lookups fail."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from torch import nn

import freshet.torch
from freshet import Publisher, Reader
from freshet.local import Cluster
from freshet.origin import OriginReader

TABLES = [{"name": "live", "format": "fp32", "dimension": 4}, {"name": "second", "format": "fp32", "dimension": 64}]


def test_a_first_publish_that_takes_longer_than_the_bound_fails_no_lookup(eventually):
    second, ids = nn.Embedding(5000, 64), np.arange(16)  # over 10 seconds of the link
    settings = {"staleness": {"target": "7s", "bound": "10s"}, "partitions": 6, "groups": 3}
    with (
        Cluster(TABLES, settings=settings, budget="1Mbps") as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
        Reader(cluster.relay_addresses) as reader,
        ThreadPoolExecutor() as threads,
    ):
        publisher.publish("live", ids, np.ones((16, 4), np.float32))
        eventually(lambda: reader.lookup("live", ids).found.all())

        def attach_and_close():
            mirror = freshet.torch.attach(publisher, [], {"second": second})
            assert mirror.published < 5000, "training had to wait for the whole load"
            mirror.close(timeout=8)

        loading = threads.submit(attach_and_close)
        while not (loading.done() and reader.lookup("second", np.arange(5000)).found.all()):
            assert reader.lookup("live", ids).found.all()
            assert not loading.done() or loading.result() is None
            time.sleep(0.2)
        loading.result()
        assert np.array_equal(reader.lookup("second", np.arange(5000)).weights(), second.weight.detach().numpy())


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the mirror's one thread waits inside its round")
def test_a_tower_does_not_wait_for_rows_that_are_paced(publisher, eventually, monkeypatch):
    modules, towers, reserve = {"items": nn.Embedding(10_000, 8), "tower": nn.Linear(4, 1)}, [], OriginReader.reserve

    def grant_ten_rows_a_second(origin, request):
        answer = reserve(origin, request)
        answer.rows = min(answer.rows, 1)
        answer.retry_after.FromMilliseconds(100)
        return answer

    def note(batch, _):
        towers.extend([batch] * batch.table.dense)

    monkeypatch.setattr(OriginReader, "reserve", grant_ten_rows_a_second)
    with freshet.torch.attach(publisher, [], modules, dense_every=0.1, on_published=note) as mirror:
        eventually(lambda: mirror.published > 1)
        with mirror.step():
            modules["tower"].reset_parameters()
        so_far = mirror.published
        eventually(lambda: mirror.published > so_far + 30)
        if len(towers) < 2:
            pytest.fail("the second tower was not published")
        monkeypatch.undo()
