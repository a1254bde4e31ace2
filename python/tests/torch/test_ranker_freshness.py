"""Nothing that a Ranker's call has computed outlives a refresh, and no call ends past the staleness bound."""

import time

import numpy as np
import pytest
import torch
from torch import nn

import freshet
import freshet.torch
from freshet.local import Cluster
from freshet.rows import Lifetime

BOUND = 4
TABLES = [{"name": "items", "format": "fp32", "dimension": 4}, {"name": "tower", "format": "fp32", "dense": True}]


@pytest.fixture(scope="module")
def cluster():
    with Cluster(TABLES, settings={"staleness": {"target": "2s", "bound": f"{BOUND}s"}}) as cluster:
        with freshet.Publisher(cluster.origin_addresses, "first") as publisher:
            freshet.torch.attach(publisher, [], {"tower": nn.Linear(4, 4)}).close()
        yield cluster


class Retriever(nn.Module):
    def __init__(self, reader, count, with_tower):
        super().__init__()
        self.items, self.count = freshet.torch.Embedding(reader, "items"), count
        self.tower = nn.Linear(4, 4) if with_tower else None
        self.vectors = None

    def forward(self, pause=0):
        if self.vectors is None:
            self.vectors = self.items(torch.arange(self.count))
        time.sleep(pause)
        return self.vectors


@pytest.fixture
def serve(publisher, reader, eventually):
    def serve(value):
        publisher.publish("items", np.arange(1000), np.full((1000, 4), value, np.float32))
        eventually(lambda: bool((reader.lookup("items", np.arange(1000)).weights() == value).all()))

    return serve


@pytest.fixture
def ranker_of(reader, eventually):
    def ranker_of(model):
        made, towers = [], {"tower": model.tower} if model.tower else {}
        eventually(lambda: made.append(freshet.torch.Ranker(reader, model.eval(), towers, every=3600)))
        return made[0]

    with torch.no_grad():
        yield ranker_of


@pytest.mark.parametrize("with_tower", [True, False])
def test_a_refresh_drops_cached_rows_though_no_tower_has_changed(reader, serve, ranker_of, eventually, with_tower):
    serve(1)
    ranker = ranker_of(Retriever(reader, 3, with_tower))
    eventually(lambda: bool((ranker() == 1).all()))
    serve(2)
    eventually(ranker.refresh)
    assert ranker.model.vectors is None
    eventually(lambda: bool((ranker() == 2).all()))


@pytest.mark.parametrize("count", [3, 1000], ids=["a small lookup", "a large one"])
def test_cached_rows_do_not_outlive_the_bound_though_no_refresh_is_due(reader, serve, ranker_of, eventually, count):
    serve(1)
    ranker = ranker_of(Retriever(reader, count, with_tower=False))
    eventually(lambda: bool((ranker() == 1).all()))
    serve(2)
    time.sleep(BOUND)
    scores = []
    eventually(lambda: scores.append(ranker()))
    assert (scores[0] == 2).all()


@pytest.mark.parametrize(("with_tower", "stale"), [(True, "dense layers"), (False, "rows")])
def test_a_call_that_ends_past_the_bound_raises(reader, serve, ranker_of, eventually, with_tower, stale):
    serve(1)
    ranker = ranker_of(Retriever(reader, 3, with_tower))
    eventually(lambda: bool((ranker() == 1).all()))
    with pytest.raises(freshet.FreshetError, match=f"{stale} may have passed the staleness bound"):
        ranker(pause=BOUND)
    eventually(lambda: bool((ranker() == 1).all()))


ROWS_OUTSIDE = []


class CachesRowsOutside(Retriever):
    def forward(self):
        if not ROWS_OUTSIDE:
            ROWS_OUTSIDE.append(self.items(torch.arange(3)))
        return ROWS_OUTSIDE[0] + 0


def test_rows_that_are_cached_outside_the_model_do_not_pass_for_a_mask(reader, serve, ranker_of, eventually):
    serve(1)
    ranker = ranker_of(CachesRowsOutside(reader, 3, with_tower=False))
    eventually(lambda: ranker() is not None)
    eventually(ranker.refresh)
    with pytest.raises(ValueError, match="a tensor outside the model"):
        ranker()


MASKS = {}


class Masks(Retriever):
    def forward(self, ids):
        rows = self.items(ids)
        if len(ids) not in MASKS:
            MASKS[len(ids)] = torch.ones(len(ids), len(ids)).tril()
        return MASKS[len(ids)] @ rows


def test_a_mask_that_follows_a_lookup_costs_no_lasting_trace(reader, serve, ranker_of, eventually, monkeypatch):
    serve(1)
    ranker = ranker_of(Masks(reader, 3, with_tower=False))
    # A refresh would bring a traced call, so none may come, however slow the machine is.
    monkeypatch.setattr(freshet.torch.Ranker, "refresh", lambda _: None)
    monkeypatch.setattr("freshet.torch.freshness.Freshness.check", lambda _: None)
    for _ in range(2):
        eventually(lambda: ranker(torch.arange(3)) is not None)
    monkeypatch.delattr(freshet.torch.Ranker, "_call_traced")
    eventually(lambda: ranker(torch.arange(3))[:, 0].tolist() == [1, 2, 3])


def test_an_unchanged_tower_takes_a_shorter_lifetime(reader, ranker_of, monkeypatch):
    """That is how a ranker hears of a bound that has been lowered."""
    model = nn.Sequential()
    model.tower = nn.Linear(4, 4)
    ranker, real = ranker_of(model), freshet.Reader.lookup_layer_after

    def under_a_short_bound(*arguments):
        layer = real(*arguments)
        layer._lifetime = Lifetime(0.001, time.monotonic() - 1, time.time() - 1)
        return layer

    monkeypatch.setattr(freshet.Reader, "lookup_layer_after", under_a_short_bound)
    ranker.refresh()
    with pytest.raises(freshet.FreshetError, match="dense layers may have passed the staleness bound"):
        ranker(torch.ones(4))


def test_a_ranker_that_gets_no_calls_forgets_what_it_has_replaced(reader, ranker_of, eventually):
    ranker = ranker_of(Retriever(reader, 3, with_tower=True))
    for _ in range(50):
        eventually(ranker.refresh)
    assert len(ranker._refresher.old_weights._guards) < 20
