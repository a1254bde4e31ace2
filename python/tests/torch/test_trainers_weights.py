"""A mirror publishes only weights that its trainer had between two updates, and all of them, or it raises."""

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


def is_served(reader, items):
    try:
        return torch.equal(torch.from_numpy(reader.lookup("items", IDS).weights()), items.weight)
    except freshet.UnansweredError:  # until the table's first publish has arrived
        return False


def expect_served(reader, items, meanwhile):
    for _ in range(50):
        meanwhile()
        if is_served(reader, items):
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
@pytest.mark.parametrize(("steps", "deleted"), [(2, False), (0, False), (0, True)])
def test_a_module_that_the_model_has_replaced_raises(publisher, name, steps, deleted):
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=0.1)

    def train():
        with freshet.torch.attach(publisher, optimizer, dict(model.named_children())):
            for _ in range(steps):
                step(model, optimizer)
            if deleted:
                delattr(model, name)
            setattr(model, name, getattr(Model(), name))
            optimizer.add_param_group({"params": getattr(model, name).parameters()})
            step(model, optimizer)
        raise WrongWeightsError

    with pytest.raises(ValueError, match=f"no longer holds the module for table '{name}'"):
        train()


@pytest.mark.parametrize("name", ["items", "tower"])
@pytest.mark.parametrize("in_a_closure", [False, True])
def test_perturbed_weights_are_not_published(publisher, name, in_a_closure):
    model, largest = Model(), []
    optimizer, weight = optim.SGD(model.parameters(), lr=1e-9), next(getattr(model, name).parameters())

    def noisy_pass():
        weight.data += 100
        model(IDS).backward()
        time.sleep(0.1)  # for a round to come
        weight.data -= 100

    def note(batch, _):
        largest.append(freshet.decode(batch.table.format, batch.values).max())

    def train():
        modules = dict(model.named_children())
        with freshet.torch.attach(publisher, optimizer, modules, every=0, dense_every=0, on_published=note) as mirror:
            mirror.flush()
            for _ in range(2):
                optimizer.step(noisy_pass if in_a_closure else noisy_pass())

    with pytest.raises(ValueError, match=f"'{name}' were edited between two updates"):
        train()
    assert max(largest) < 50


def train_with_noise_through_each_step(publisher, copied, noises):
    """Returns the mirror's refusal, if any."""
    model, refusal = Model(), ""
    optimizer, had, weight = optim.SGD(model.parameters()), {bytes_of(model.tower)}, model.tower[0].weight
    try:
        with freshet.torch.attach(publisher, optimizer, dict(model.named_children())):
            for noise in noises:
                weight.data += noise
                step(model, optimizer)
                weight.data -= noise
                had.add(bytes_of(model.tower))
    except ValueError as error:
        refusal = str(error)
    if copied - had:
        raise WrongWeightsError
    return refusal


NOISES = torch.randn(3, 8, 8, generator=torch.Generator().manual_seed(0))


def test_noise_that_stays_on_through_a_step_is_not_published(publisher, copied):
    assert "'tower' were edited between two updates" in train_with_noise_through_each_step(publisher, copied, NOISES)


def test_noise_that_comes_off_before_a_clean_step_is_seen(publisher, copied):
    assert "'tower' were edited" in train_with_noise_through_each_step(publisher, copied, [0, NOISES[0], 0])


def test_the_same_noise_through_each_step_is_not_published(publisher, copied):
    assert "'tower' were edited" in train_with_noise_through_each_step(publisher, copied, [NOISES[0]] * 3)


@pytest.mark.parametrize("name", ["items", "tower"])
def test_noise_through_the_step_that_begins_later_raises(publisher, name):
    model = Model()
    optimizer, weight = optim.SGD(model.parameters()), next(getattr(model, name).parameters())

    def train():
        with freshet.torch.attach(publisher, optimizer, dict(model.named_children())):
            for index, noise in enumerate([0, 0, *NOISES]):
                weight.data[:8] += noise
                step(model, optimizer, IDS[index:])
                weight.data[:8] -= noise

    with pytest.raises(ValueError, match=f"'{name}' were edited between two updates"):
        train()


@pytest.mark.parametrize(
    "edits",
    [
        [lambda weight: weight[:4].mul_(1.1), lambda weight: weight[:4].div_(1.1)],
        [lambda weight: weight[:4].mul_(1 + 2**-23), lambda weight: weight[4:].mul_(1 + 2**-23)],
        [lambda weight: weight.add_(0.1), lambda weight: weight.sub_(0.1)],
    ],
    ids=["rescaled", "rounded", "centred"],
)
def test_declared_edits_that_cancel_out_are_no_noise(publisher, copied, edits):
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=0)
    with freshet.torch.attach(publisher, optimizer, dict(model.named_children()), edits="publish"):
        step(model, optimizer)
        for edit in edits * 2:
            edit(model.tower[0].weight.data)
            step(model, optimizer)
            assert bytes_of(model.tower) in copied


LASTING_EDITS = {
    "noise": lambda weight, noise: weight + noise,
    "clamp": lambda weight, _: weight.clamp(-0.01, 0.01),
    "normalize": lambda weight, _: nn.functional.normalize(weight),
}


@pytest.mark.parametrize("edit", LASTING_EDITS)
def test_an_edit_before_each_pass_that_lasts_needs_no_block(publisher, copied, edit):
    model = Model()
    optimizer, weight = optim.Adam(model.tower.parameters()), model.tower[0].weight
    with freshet.torch.attach(publisher, optimizer, {"tower": model.tower}, edits="publish"):
        for noise in NOISES:
            weight.data.copy_(LASTING_EDITS[edit](weight.data, noise))
            edited = bytes_of(model.tower)
            step(model, optimizer)
    assert edited in copied


def test_a_module_that_is_replaced_in_the_private_dict_before_any_call_raises(publisher):
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=0.1)

    def train():
        with freshet.torch.attach(publisher, optimizer, dict(model.named_children())):
            model._modules["items"] = Model().items
            optimizer.add_param_group({"params": model.items.parameters()})
            for _ in range(3):
                step(model, optimizer)

    with pytest.raises(ValueError, match="no longer holds the module for table 'items'"):
        train()


def test_two_edits_that_both_last_raise_nothing(publisher):
    model = Model()
    optimizer = optim.SGD(model.parameters())
    with freshet.torch.attach(publisher, optimizer, dict(model.named_children()), edits="publish"):
        for _ in range(100):
            model(IDS).backward()
            model.items.weight.data *= 0.9999
            optimizer.step()
            model.items.weight.data *= 1.001


def test_a_module_around_the_model_may_let_go_of_it_only_if_it_is_trained_on(publisher):
    model = Model()
    optimizer = optim.SGD(model.parameters())
    mirror = freshet.torch.attach(publisher, optimizer, dict(model.named_children()))
    around = [nn.Sequential(model) for _ in range(2)]
    step(model, optimizer)
    around[0][0] = Model()
    step(model, optimizer)
    around[1][0] = Model()
    with pytest.raises(ValueError, match="no longer holds"), mirror:
        step(around[1], optim.SGD(around[1].parameters()))


@pytest.mark.parametrize("name", ["items", "tower"])
def test_an_evaluation_is_no_safe_moment_once_buffers_or_renormed_rows_are_edited(publisher, monkeypatch, name):
    monkeypatch.setattr("freshet.torch.training._SETTLED_AFTER", 0)
    model = nn.Sequential(nn.Embedding(20, 8, max_norm=50), nn.BatchNorm1d(8))
    optimizer = optim.SGD(model.parameters())
    with freshet.torch.attach(publisher, optimizer, {"items": model[0], "tower": model[1]}) as mirror:
        optimizer.step()
        (model[0].weight if name == "items" else model[1].running_mean).data += 1
        model.eval()(IDS)
        assert mirror._sender.uncopied_since


SWAPPED = pytest.mark.xfail(strict=True, raises=WrongWeightsError, reason="an edit may be a swap for the evaluation")


@pytest.mark.parametrize("is_clamped", [False, pytest.param(True, marks=SWAPPED)])
def test_the_last_step_is_published_while_the_trainer_evaluates(publisher, reader, monkeypatch, is_clamped):
    monkeypatch.setattr("freshet.torch.training._SETTLED_AFTER", 0.1, raising=False)
    monkeypatch.setattr("freshet.sender.CAPACITY", 800)  # so that it takes several safe moments
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=0.1)
    with freshet.torch.attach(publisher, optimizer, dict(model.named_children()), every=0.1):
        step(model, optimizer)
        with torch.no_grad():
            if is_clamped:
                model.items.weight.clamp_(-1, 1)
            expect_served(reader, model.items, lambda: model.eval()(IDS))


@pytest.mark.parametrize("found_by", ["sweep", "count"])
def test_an_unrecorded_edit_of_a_large_table_is_published_within_a_sweeps_period(
    publisher, reader, monkeypatch, found_by
):
    monkeypatch.setattr("freshet.mirror._SWEEP_PERIOD", 1)
    monkeypatch.setattr("freshet.mirror._SWEEP_RATE", 20 * 8 / 3600)  # as for 15 billion weights
    monkeypatch.setattr("freshet.mirror._LONGEST_SWEEP", 1 if found_by == "sweep" else 3600, raising=False)
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=0)
    with freshet.torch.attach(publisher, optimizer, dict(model.named_children()), every=0.1, edits="publish"):
        step(model, optimizer, IDS[:1])
        weights = model.items.weight.data
        (weights if found_by == "count" else weights.numpy())[10] += 1
        expect_served(reader, model.items, lambda: step(model, optimizer, IDS[:1]))


def test_a_flush_and_a_new_mirror_agree_on_expired_rows(publisher, reader, eventually):
    modules = {"expiring": nn.Embedding(20, 8)}

    def held():
        return sorted(id for ids in publisher._origin(lambda: True).list_ids(publisher.table("expiring")) for id in ids)

    def held_after_training_one():
        publisher.publish("expiring", [19], modules["expiring"].weight[19:])  # An idle table's rows do not age.
        return held()

    with freshet.torch.attach(publisher, [], modules, expired_rows="publish") as first:
        first.flush()
        eventually(lambda: held_after_training_one() == [19])
    assert held() == list(range(20))
    with freshet.torch.attach(publisher, [], modules) as second:
        pass
    assert second.published == 0
    third = freshet.torch.attach(publisher, [], modules)
    third.flush()
    publisher.delete("expiring", [7])  # which no mirror can tell from an expiry
    with pytest.raises(freshet.FreshetError, match=r"lacks 1 .* such as 7"):
        third.close()
    assert 7 not in held()


@pytest.mark.parametrize("ending", ["atexit.register(mirror.close)", "steps = train(); next(steps)"])
def test_a_close_that_fails_in_atexit_fails_the_program(cluster, publisher, tmp_path, ending):
    program = f"""
import atexit
unclosed = open("log", "w")
atexit.register(unclosed.write, "cleaned up")
import torch, freshet.torch
items = torch.nn.Embedding(20, 8)
mirror = freshet.torch.attach(freshet.Publisher({cluster.origin_addresses}, "other"), [], dict(items=items))
def train():
    with mirror:
        yield
{ending}
items.weight.data[0] = torch.nan
steps = None
"""
    ended = subprocess.run([sys.executable, "-c", program], capture_output=True, text=True, timeout=150, cwd=tmp_path)
    assert "Error" in ended.stderr
    assert (ended.returncode, (tmp_path / "log").read_text()) == (1, "cleaned up")


def test_a_failure_in_atexit_that_is_made_good_keeps_the_status():
    program = """
import atexit, contextlib
from freshet.exit_status import failing_the_program_if_ignored
@atexit.register
def flush_twice():
    with contextlib.suppress(TimeoutError), failing_the_program_if_ignored(0):
        raise TimeoutError
    with failing_the_program_if_ignored(0):
        print("flushed")
"""
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "flushed\n"
