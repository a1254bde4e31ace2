"""What a Ranker's refresh must not start over, and the graphs that it could not reach."""

import copy
import functools
import random
from collections import OrderedDict

import numpy as np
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
def ranker_of(publisher, reader, eventually):
    freshet.torch.attach(publisher, [], {"tower": nn.Linear(4, 1)}).close()
    eventually(lambda: freshet.torch.load_dense(reader, "tower", nn.Linear(4, 1)))
    return lambda model, **options: freshet.torch.Ranker(
        reader, model.eval(), {"tower": model.tower}, every=3600, **options
    )


class Explorer(nn.Module):
    """It draws from a generator of each kind."""

    def __init__(self, *, keeps_last=False):
        super().__init__()
        self.tower, self.keeps_last = nn.Linear(4, 1), keeps_last
        self.random = torch.Generator().manual_seed(0)
        self.others = [random.Random(0), np.random.default_rng(0), np.random.RandomState(0)]

    def draw(self):
        return [torch.rand(1, generator=self.random).item(), *(each.random() for each in self.others)]

    def forward(self, x):
        if self.keeps_last:
            self.last = x.clone()
        return self.tower(x), self.draw()


class Projector(Explorer):
    """It draws a constant once."""

    constant = None

    def forward(self, x):
        self.constant = self.constant or self.draw()
        return self.tower(x), self.constant


class Filler(Explorer):
    """It draws a constant once, into an array that it has had from the start."""

    def __init__(self):
        super().__init__()
        self.constant, self.is_drawn = np.zeros(4), False
        self.some_option = True  # So the flag's new value is no new object.

    def forward(self, x):
        if not self.is_drawn:
            self.constant[:], self.is_drawn = self.draw(), True
        return self.tower(x), self.constant.tolist()


class Cacher(Explorer):
    """It draws a constant once, and its class keeps that."""

    draw = functools.lru_cache(Explorer.draw)


class Alternator(Explorer):
    """Its first two calls each draw a constant."""

    def __init__(self):
        super().__init__()
        self.constants, self.is_second = {}, True

    def forward(self, x):
        self.is_second = not self.is_second
        if self.is_second not in self.constants:
            self.constants[self.is_second] = self.draw()
        return self.tower(x), self.constants[self.is_second]


_ELSEWHERE = {}


class Outsider(Explorer):
    """It draws a constant once, and a global variable keeps that."""

    def forward(self, x):
        if self not in _ELSEWHERE:
            _ELSEWHERE[self] = self.draw()
        return self.tower(x), _ELSEWHERE[self]


def draws_of(ranker, calls_per_refresh):
    draws = []
    for calls in calls_per_refresh:
        draws += [ranker(X)[1] for _ in range(calls)]
        ranker.refresh()
    return draws


@pytest.mark.parametrize(
    ("keeps_last", "calls", "is_fixed"),
    [
        (False, [1, 1, 1], True),
        (False, [1, 1, 1], False),
        (False, [0, 1, 0, 2, 1], False),
        (True, [2, 1, 1], False),
        pytest.param(
            True, [1, 1, 1], False, marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="2100")
        ),
    ],
)
def test_a_generator_goes_on_after_a_refresh(ranker_of, keeps_last, calls, is_fixed):
    model, alone = Explorer(keeps_last=keeps_last), Explorer()
    ranker = ranker_of(model, fixed=[model.random, *model.others] if is_fixed else [])
    expected = [alone.draw() for _ in range(sum(calls))]
    assert draws_of(ranker, calls) == expected
    assert is_fixed or draws_of(copy.deepcopy(ranker), calls) == expected


MISSED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="2170: the draw leaves nothing in the model")


@pytest.mark.parametrize("kind", [Projector, Filler, Cacher, pytest.param(Outsider, marks=MISSED)])
def test_a_constant_that_a_call_draws_is_the_same_after_a_refresh(ranker_of, kind):
    assert draws_of(ranker_of(kind()), [1, 3, 0, 1]) == [Explorer().draw()] * 5


def test_constants_that_two_calls_draw_are_the_same_after_a_refresh(ranker_of):
    alone = Explorer()
    assert draws_of(ranker_of(Alternator()), [2, 4, 2]) == [alone.draw(), alone.draw()] * 4


TRACERS = {
    "make_fx": lambda model: make_fx(model)(X),
    "pre_dispatch": lambda model: make_fx(model, pre_dispatch=True)(X),
    "symbolic_trace": torch.fx.symbolic_trace,
}


@pytest.mark.parametrize("tracer", TRACERS)
def test_a_graph_of_a_ranker_is_refused(ranker_of, tracer):
    ranker = ranker_of(nn.Sequential(OrderedDict(tower=nn.Linear(4, 1))))
    ranker(X)
    with pytest.raises(RuntimeError, match="export its model"):
        TRACERS[tracer](nn.Sequential(ranker))
    ranker(X)
