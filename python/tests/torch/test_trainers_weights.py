"""A mirror publishes only weights that its trainer had between two updates, and all of them, or it raises."""

import contextlib
import subprocess
import sys
import time

import pytest
import torch
from torch import nn, optim
from torch.distributed.optim import _apply_optimizer_in_backward
from torch.utils.checkpoint import checkpoint

import freshet.torch
from freshet.local import Cluster
from freshet.torch.layout import Layout
from freshet.torch.sources import Layers

IDS = torch.arange(20)


class WrongWeightsError(Exception):
    """Only this counts as an expected failure."""


@pytest.fixture(scope="module")
def cluster():
    rows = {"format": "fp32", "dimension": 8}
    expiring = {"name": "expiring", **rows, "ttl": "4s", "max_expiry_share": 1}
    with Cluster([{"name": "items", **rows}, expiring, {"name": "tower", "format": "fp32", "dense": True}]) as cluster:
        yield cluster


class Model(nn.Module):
    def __init__(self, checkpointed=()):
        super().__init__()
        self.items = nn.Embedding(20, 8, sparse=True)
        self.tower, self.checkpointed = nn.Sequential(*(nn.Linear(8, 8) for _ in range(3))), checkpointed

    def forward(self, ids):
        x = self.items(ids)
        for index, layer in enumerate(self.tower):
            x = checkpoint(layer, x, use_reentrant=True) if index in self.checkpointed else layer(x)
        return x.square().mean()


def step(model, optimizer, ids=IDS):
    optimizer.zero_grad()
    model(ids).backward()
    optimizer.step()


def bytes_of(tower):
    return b"".join(tensor.detach().numpy().tobytes() for tensor in Layout(tower).tensors)


@pytest.fixture
def copied(monkeypatch):
    """Each tower that a mirror has copied for publishing."""
    towers, snapshot = set(), Layers.snapshot
    monkeypatch.setattr(Layers, "snapshot", lambda self: towers.add(bytes_of(self.module)) or snapshot(self))
    return towers


def expect_served(reader, items, meanwhile, table="items"):
    for _ in range(50):
        meanwhile()
        if torch.equal(torch.from_numpy(reader.lookup(table, IDS).weights()), items.weight):
            return
        time.sleep(0.1)
    raise WrongWeightsError


@pytest.mark.parametrize("checkpointed", [(0,), (1,), (2,), (0, 1, 2)], ids=str)
def test_a_nested_backward_pass_is_no_safe_moment(publisher, copied, checkpointed):
    model = Model(checkpointed)
    _apply_optimizer_in_backward(optim.SGD, model.parameters(), {"lr": 0.1})
    had = {bytes_of(model.tower)}
    with freshet.torch.attach(publisher, [], dict(model.named_children())):
        for _ in range(5):
            model(IDS).backward()
            had.add(bytes_of(model.tower))
    assert (len(copied - had), len(had - copied)) == (0, 0)


@pytest.mark.parametrize("name", ["items", "tower"])
@pytest.mark.parametrize(
    "steps",
    [
        2,
        pytest.param(
            0,
            marks=pytest.mark.xfail(
                strict=True, raises=WrongWeightsError, reason="the mirror has not seen the model yet"
            ),
        ),
    ],
)
def test_a_module_that_the_model_has_replaced_raises(publisher, name, steps):
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=0.1)

    def train():
        with freshet.torch.attach(publisher, optimizer, dict(model.named_children())):
            for _ in range(steps):
                step(model, optimizer)
            setattr(model, name, getattr(Model(), name))
            optimizer.add_param_group({"params": getattr(model, name).parameters()})
            step(model, optimizer)
        raise WrongWeightsError

    with pytest.raises(ValueError, match=f"no longer holds the module for table '{name}'"):
        train()


@pytest.mark.xfail(
    strict=True,
    raises=WrongWeightsError,
    reason="a forward pass is taken to show the weights that the last update ended with",
)
def test_perturbed_weights_are_not_published(publisher, copied):
    model = Model()
    optimizer, had, weight = optim.SGD(model.parameters(), lr=0.1), {bytes_of(model.tower)}, model.tower[0].weight
    with contextlib.suppress(ValueError), freshet.torch.attach(publisher, optimizer, dict(model.named_children())):
        for _ in range(3):
            clean = weight.detach().clone()
            weight.detach().add_(torch.randn_like(weight))
            model(IDS).backward()
            weight.detach().copy_(clean)
            optimizer.step()
            had.add(bytes_of(model.tower))
    if copied - had:
        raise WrongWeightsError


@pytest.mark.xfail(
    strict=True, raises=WrongWeightsError, reason="an evaluation may run on other weights, so it is no safe moment"
)
def test_the_last_step_is_published_while_the_trainer_evaluates(publisher, reader):
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=0.1)
    with freshet.torch.attach(publisher, optimizer, dict(model.named_children()), every=0.1):
        step(model, optimizer)
        with torch.no_grad():
            expect_served(reader, model.items, lambda: model.eval()(IDS))


@pytest.mark.xfail(
    strict=True,
    raises=WrongWeightsError,
    reason="the sweep has a fixed pace, whatever the size of the table and the staleness bound",
)
def test_an_unrecorded_edit_of_a_large_table_is_published_within_a_sweeps_period(publisher, reader, monkeypatch):
    monkeypatch.setattr("freshet.mirror._SWEEP_PERIOD", 1)
    monkeypatch.setattr("freshet.mirror._SWEEP_RATE", 20 * 8 / 3600)  # as for 15 billion weights
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=0)
    with freshet.torch.attach(publisher, optimizer, dict(model.named_children()), every=0.1):
        model.items.weight.data[10] += 1
        expect_served(reader, model.items, lambda: step(model, optimizer, IDS[:1]))


@pytest.mark.xfail(strict=True, raises=WrongWeightsError, reason="a mirror does not hear that a row has expired")
def test_a_flush_and_a_new_mirror_agree_on_expired_rows(publisher, reader, eventually):
    modules = {"expiring": nn.Embedding(20, 8)}

    def is_held():
        publisher.publish("expiring", [19], modules["expiring"].weight[19:])  # An idle table's rows do not age.
        return publisher._read(publisher.table("expiring"), 0, lambda: True) is not None

    with freshet.torch.attach(publisher, [], modules) as first:
        first.flush()
        eventually(lambda: not is_held())
    with freshet.torch.attach(publisher, [], modules) as second:
        pass
    if first.published == 20 and second.published:
        raise WrongWeightsError


@pytest.mark.xfail(strict=True, raises=WrongWeightsError, reason="Python ignores what an atexit function raises")
def test_a_close_that_fails_in_atexit_fails_the_program(cluster, publisher):
    program = f"""
import atexit, torch, freshet.torch
items = torch.nn.Embedding(20, 8)
mirror = freshet.torch.attach(freshet.Publisher({cluster.origin_addresses}, "other"), [], dict(items=items))
atexit.register(mirror.close)
items.weight.data[0] = torch.nan
"""
    ended = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=150)
    assert "Error" in ended.stderr
    if ended.returncode == 0:
        raise WrongWeightsError
