"""Optimizers that wrap another, and for whose own step PyTorch calls no hook."""

import copy
import gc
import inspect
import pickle
import time
import weakref

import pytest
import torch
from torch import nn, optim
from torchrec.optim.keyed import CombinedOptimizer, KeyedOptimizerWrapper

import freshet.mirror
import freshet.torch
from freshet.local import Cluster


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": "tower", "format": "fp32", "dense": True}, {"name": "users", "format": "fp32", "dimension": 8}]
    with Cluster(tables) as cluster:
        yield cluster


class Wrapper(optim.Optimizer):
    """Like those of accelerate and Lightning, it takes what it lacks from the optimizer inside it."""

    def __init__(self, inner):
        self.inner = inner

    def __getattr__(self, name):
        return getattr(self.inner, name)

    def __getstate__(self):
        return self.__dict__

    def __setstate__(self, state):
        self.__dict__.update(state)

    def step(self, closure=None):
        return self.inner.step(closure)


def wrap(inner, edit):
    """Each has a class of its own, which no earlier attach has met."""

    class Editing(Wrapper):
        @torch.no_grad()
        def step(self):
            return edit()

    return Editing(inner)


def zeros(table):
    module = nn.Linear(4, 4) if table == "tower" else nn.Embedding(4, 8)
    for weight in module.parameters():
        nn.init.zeros_(weight)
    return module


def give_gradients(module):
    for weight in module.parameters():
        weight.grad = -torch.ones_like(weight)


def forward(module):
    """Begins the next update, which shows that the last one is over."""
    module(torch.ones(4) if isinstance(module, nn.Linear) else torch.arange(4))


def let_a_round_pass(mirror):
    assert mirror._sender.wait(mirror._sender.ask_for_round(), lambda: 60)


def attach(publisher, optimizers, table, module, **options):
    """Also returns the set of weights in each batch that has been published."""
    seen = []
    note = lambda batch, _: seen.append(set(freshet.decode(batch.table.format, batch.values).flat))  # noqa: E731
    mirror = freshet.torch.attach(
        publisher, optimizers, {table: module}, every=0, dense_every=0, on_published=note, **options
    )
    mirror.flush()
    return mirror, seen


@pytest.mark.parametrize("table", ["users", "tower"])
@pytest.mark.parametrize("scheduler", ["none", "before_attach", "after_attach", "between_two_mirrors"])
def test_edits_before_between_and_after_the_inner_steps_are_published_together(publisher, eventually, table, scheduler):
    module = zeros(table)
    inner = optim.SGD(module.parameters(), lr=1)

    def step():
        for inner_step in (inner.step, inner.step, lambda: None):
            for weight in module.parameters():
                weight += 1
            let_a_round_pass(mirror)
            inner_step()

    wrapper = wrap(inner, step)
    if scheduler == "between_two_mirrors":
        attach(publisher, wrapper, table, module)[0].close()
    if scheduler in ("before_attach", "between_two_mirrors"):
        optim.lr_scheduler.ConstantLR(wrapper, factor=1)
    mirror, seen = attach(publisher, wrapper, table, module, edits="publish")
    if scheduler == "after_attach":
        optim.lr_scheduler.ConstantLR(wrapper, factor=1)
    with mirror:
        give_gradients(module)
        for _ in range(20):
            wrapper.step()
            forward(module)
        eventually(lambda: seen[-1] == {100})
    assert all(len(values) == 1 and min(values) % 5 == 0 for values in seen)


@pytest.mark.parametrize("kind", ["not_listed", "bound_before_attach"])
def test_a_wrappers_step_that_attach_cannot_reach_is_not_published_half_way(publisher, kind):
    users = zeros("users")
    inner = optim.SGD(users.parameters())

    def step():
        inner.step()
        for _ in range(2):
            users.weight += 0.5
            time.sleep(0.3)

    wrapper = wrap(inner, step)
    bound = wrapper.step
    mirror, seen = attach(publisher, inner if kind == "not_listed" else wrapper, "users", users)
    with mirror:
        wrapper.step() if kind == "not_listed" else bound()
    assert seen == [{0}, {1}]


def test_a_wrappers_step_goes_on_after_a_flush_and_lasts_if_it_raises(publisher, eventually):
    tower, failures = zeros("tower"), [KeyError]
    inner = optim.SGD(tower.parameters(), lr=1)

    def step():
        inner.step()
        mirror.flush()
        if failures:
            raise failures.pop()
        for weight in tower.parameters():
            weight += 10
            mirror.mark("tower")
            let_a_round_pass(mirror)

    wrapper = wrap(inner, step)
    mirror, seen = attach(publisher, wrapper, "tower", tower)
    with mirror:
        give_gradients(tower)
        with pytest.raises(KeyError):
            wrapper.step()
        wrapper.step()
        mirror.mark("tower")
        eventually(lambda: seen[-1] == {12})
    assert seen == [{0}, {1}, {2}, {12}]


def keyed(weight):
    return KeyedOptimizerWrapper({str(id(weight)): weight}, lambda weights: optim.SGD(weights, lr=1))


SPLITS = {
    "forwarding": lambda weights: [Wrapper(optim.SGD([weight], lr=1)) for weight in weights],
    "keyed": lambda weights: [keyed(weight) for weight in weights],
    "combined": lambda weights: [CombinedOptimizer([keyed(weight) for weight in weights])],
}


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("kind", SPLITS)
def test_wrappers_that_share_a_tower_train_as_before_with_a_scaler_and_schedulers(publisher, eventually, kind):
    tower, scaler = zeros("tower"), torch.amp.GradScaler("cpu")
    wrappers = SPLITS[kind](tower.parameters())
    schedulers = [optim.lr_scheduler.ConstantLR(wrapper, factor=1) for wrapper in wrappers]
    mirror, seen = attach(publisher, wrappers, "tower", tower)
    with mirror:
        for updates, scale in [(1, 1), (1, torch.inf), (2, 1), (3, 1)]:
            tower.zero_grad()
            scaler.scale(-scale * (tower.weight.sum() + tower.bias.sum())).backward()
            for wrapper, scheduler in zip(wrappers, schedulers, strict=True):
                scaler.step(wrapper)
                scheduler.step()
                let_a_round_pass(mirror)
            scaler.update()
            forward(tower)
            eventually(lambda updates=updates: seen[-1] == {updates})
    assert seen == [{0}, {1}, {2}, {3}]


@pytest.mark.parametrize("duplicate", [copy.deepcopy, lambda wrapper: pickle.loads(pickle.dumps(wrapper))])
def test_a_wrapper_is_still_called_copied_and_freed_as_before(publisher, duplicate):
    users = zeros("users")
    wrapper = Wrapper(optim.SGD(users.parameters(), lr=1))
    mirror, _ = attach(publisher, wrapper, "users", users)
    with mirror:
        assert list(inspect.signature(wrapper.step).parameters) == ["closure"]
        other = duplicate(wrapper)
        [weight] = other.param_groups[0]["params"]
        weight.grad = -torch.ones_like(weight)
        other.step()
        assert (weight.min(), users.weight.max()) == (1, 0)
        gc.disable()
        try:
            loss = weakref.ref(wrapper.step(closure=lambda: torch.ones(())))
            assert loss() is None
        finally:
            gc.enable()
    assert wrapper.step(lambda: 7) == 7


def test_a_wrapper_does_not_hide_which_rows_a_sparse_gradient_has_moved(publisher, eventually, monkeypatch):
    monkeypatch.setattr(freshet.mirror, "_SWEEP_PERIOD", 1e9)
    users = nn.Embedding.from_pretrained(torch.zeros(4, 8), freeze=False, sparse=True)
    wrapper = keyed(users.weight)
    mirror, seen = attach(publisher, wrapper, "users", users)
    with mirror:
        users(torch.tensor([1])).sum().backward()
        users.weight.data[0] = 7  # Only a comparison of all rows would find this.
        wrapper.step()
        forward(users)
        eventually(lambda: seen[1:] == [{-1}])


def test_a_wrappers_step_may_be_compiled(publisher):
    users = zeros("users")
    inner = optim.SGD(users.parameters())
    add_a_half = torch.compiler.disable(lambda: (users.weight.detach().add_(0.5), time.sleep(0.05)))
    wrapper = wrap(inner, lambda: (add_a_half(), inner.step(), add_a_half()))
    step = torch.compile(lambda: wrapper.step(), backend="eager")
    for start in (0, 2):
        mirror, seen = attach(publisher, wrapper, "users", users, edits="publish")
        with mirror:
            step()
            forward(users)
            let_a_round_pass(mirror)
            assert seen == [{start}, {start + 1}]
        step()
