"""Attaching a second model must not make the live one's lookups fail."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn, optim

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

        def has_arrived():
            try:
                return reader.lookup("second", np.arange(5000)).found.all()
            except freshet.FreshetError as error:
                if "still being loaded" not in str(error):
                    raise
                return False

        loading = threads.submit(attach_and_close)
        while not (loading.done() and has_arrived()):
            assert reader.lookup("live", ids).found.all()
            assert not loading.done() or loading.result() is None
            time.sleep(0.2)
        loading.result()
        assert np.array_equal(reader.lookup("second", np.arange(5000)).weights(), second.weight.detach().numpy())


def grant_nothing(answer):
    answer.rows = 0
    answer.retry_after.FromMilliseconds(100)
    return answer


UNMARKED = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="the load has the room to read them in")


@pytest.mark.parametrize("sparse", [True, pytest.param(False, marks=UNMARKED)])
def test_a_tower_does_not_wait_for_rows_that_are_paced(publisher, reader, eventually, monkeypatch, sparse):
    """Nor does a trained row, whether or not the load has reached it. What has waited lands over neither."""
    monkeypatch.setattr("freshet.sender.CAPACITY", 40_000)  # for under half of the rows
    monkeypatch.setattr("freshet.mirror._STALL", 1)
    items, tower, reserve, sent = nn.Embedding(10_000, 8, sparse=sparse), nn.Linear(4, 1), OriginReader.reserve, []
    optimizer, trained = optim.SGD(items.parameters(), lr=1), torch.tensor([2000, 9000])
    publisher.publish("items", [10_000, 10_001], np.ones((2, 8), np.float32))

    def is_served(ids):
        return np.array_equal(reader.lookup("items", ids).weights(), items.weight.detach()[ids])

    options = {"every": 0.1, "dense_every": 0.1, "extra_rows": "delete", "on_published": lambda b, _: sent.append(b)}
    with contextlib.ExitStack() as stack, monkeypatch.context() as patch:
        patch.setattr(OriginReader, "reserve", lambda origin, request: grant_nothing(reserve(origin, request)))
        mirror = stack.enter_context(
            freshet.torch.attach(publisher, optimizer, {"items": items, "tower": tower}, **options)
        )
        eventually(lambda: len(sent) == 1 and mirror._sender.is_loading)
        with mirror.step():
            tower.reset_parameters()
            items(trained).sum().backward()
            optimizer.step()
        eventually(lambda: sum(batch.table.dense for batch in sent) == 2)
        if not sparse and not any(time.sleep(0.1) or is_served(trained) for _ in range(20)):
            pytest.fail("a trained row waits for the load")
        eventually(lambda: is_served(trained))
        assert mirror.behind > 1
    eventually(lambda: is_served(torch.arange(10_000)) and not reader.lookup("items", [10_000, 10_001]).found.any())


def test_a_delete_that_waits_spares_a_row_over_which_the_table_has_grown_back(publisher, monkeypatch):
    items, reserve = nn.Embedding.from_pretrained(torch.ones(5, 8)), OriginReader.reserve
    publisher.publish("items", range(10), np.ones((10, 8), np.float32))
    monkeypatch.setattr(OriginReader, "reserve", lambda origin, request: grant_nothing(reserve(origin, request)))
    with freshet.torch.attach(publisher, [], {"items": items}, extra_rows="delete", every=0) as mirror:
        items.weight = nn.Parameter(torch.ones(8, 8))
        mirror.mark("items")
        time.sleep(1)  # for a round to find that the origin has those rows
        monkeypatch.undo()
    held = publisher._origin(lambda: True).list_ids(publisher.table("items"))
    assert sorted(np.concatenate(list(held))) == list(range(8))
