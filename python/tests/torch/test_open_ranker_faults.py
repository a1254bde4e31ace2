"""Open bugs of a Ranker's refresh. docs/known-issues.md describes them."""

import copy

import pytest
import torch
from torch import nn
from torch.fx.experimental.proxy_tensor import make_fx

import freshet.torch
from freshet.local import Cluster

X = torch.ones(1, 4)


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": "tower", "format": "fp32", "dense": True}]) as cluster:
        yield cluster


@pytest.fixture
def retrain(publisher, reader, eventually):
    def retrain():
        trained, versions = nn.Linear(4, 1), []
        mirror = freshet.torch.attach(publisher, [], {"tower": trained}, on_published=lambda _, v: versions.extend(v))
        mirror.close()
        eventually(lambda: freshet.torch.load_dense(reader, "tower", copy.deepcopy(trained)) == versions[-1])
        return trained

    return retrain


class Explorer(nn.Module):
    def __init__(self):
        super().__init__()
        self.tower = nn.Linear(4, 1)
        self.random = torch.Generator().manual_seed(0)

    def forward(self, x):
        return self.tower(x), torch.rand(1, generator=self.random).item()


@pytest.mark.parametrize(
    "is_fixed", [True, pytest.param(False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="2100"))]
)
def test_a_generator_goes_on_after_a_refresh(reader, retrain, is_fixed):
    retrain()
    model = Explorer().eval()
    fixed = [model.random] if is_fixed else []
    ranker = freshet.torch.Ranker(reader, model, {"tower": model.tower}, every=3600, fixed=fixed)
    draws = set()
    for _ in range(3):
        draws.add(ranker(X)[1])
        retrain()
        ranker.refresh()
    assert len(draws) == 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="2101")
def test_a_graph_of_a_ranker_is_refused_or_follows_its_tower(reader, retrain):
    retrain()
    model = nn.Linear(4, 1).eval()
    ranker = freshet.torch.Ranker(reader, model, {"tower": model}, every=3600)
    try:
        graph = make_fx(lambda x: ranker(x))(X)
    except ValueError:
        return
    trained = retrain()
    ranker.refresh()
    assert torch.equal(graph(X), trained(X))
