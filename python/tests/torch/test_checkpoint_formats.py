"""A trainer may resume from a checkpoint of any format, with the default settings and no change to its program."""

import contextlib
import copy
import threading

import pytest
import safetensors.torch
import torch
import torch.distributed.checkpoint as dcp
from torch import nn, optim
from torch.distributed.checkpoint.state_dict import get_model_state_dict, set_model_state_dict

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster
from freshet.origin import OriginReader
from freshet.torch.digests import digest_of

REFUSAL = "restarts without its checkpoint"
pytestmark = pytest.mark.filterwarnings("ignore::UserWarning")


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        torch.manual_seed(0)
        self.items = nn.Embedding(500, 8)
        self.tower = nn.Sequential(nn.Linear(8, 16), nn.BatchNorm1d(16), nn.Linear(16, 1))

    def forward(self, ids):
        return self.tower(self.items(ids))[:, 0]


def load_distributed(model, path):
    state = get_model_state_dict(model)
    dcp.load(state, checkpoint_id=path, no_dist=True)
    set_model_state_dict(model, state)


def load_pickle(model, path):
    model.items, model.tower = torch.load(path, weights_only=False).children()


def load_dict(model, path):
    model.load_state_dict(torch.load(path))


FORMATS = {
    "named": (lambda model, path: torch.save(model.state_dict(), path), load_dict),
    "rebuilt": (lambda model, path: torch.save(dict(model.state_dict()), path), load_dict),
    "safetensors": (safetensors.torch.save_model, safetensors.torch.load_model),
    "pickle": (torch.save, load_pickle),
    "distributed": (
        lambda model, path: dcp.save(get_model_state_dict(model), checkpoint_id=path, no_dist=True),
        load_distributed,
    ),
    "in_place": (
        lambda model, path: dcp.save({"model": model}, checkpoint_id=path, no_dist=True),
        lambda model, path: dcp.load(model.state_dict(prefix="model."), checkpoint_id=path, no_dist=True),
    ),
}
CASES = [*FORMATS, "after", "away", "frozen", "decayed", "replaced"]


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": f"items_{case}", "format": "fp16", "dimension": 8} for case in CASES]
    with Cluster(tables + [{"name": f"tower_{case}", "format": "fp32", "dense": True} for case in CASES]) as cluster:
        yield cluster


@pytest.fixture
def publisher(cluster):
    with Publisher(cluster.origin_addresses, "trainer") as publisher:
        yield publisher


@contextlib.contextmanager
def training(publisher, case, model, **options):
    """Gives a function that makes some steps."""
    optimizer = optim.Adam(model.parameters())

    def train(steps=3):
        for _ in range(steps):
            ids = torch.randint(5, (32,))
            optimizer.zero_grad()
            (model(ids) - ids % 2).square().mean().backward()
            optimizer.step()

    tables = {f"items_{case}": model.items, f"tower_{case}": model.tower}
    with freshet.torch.attach(publisher, optimizer, tables, **options):
        yield train


def restarted_from(checkpoint):
    model = Model()
    model.load_state_dict(checkpoint)
    return model


def unnamed_checkpoint(model):
    return {name: tensor.clone() for name, tensor in model.state_dict().items()}


def expect_refusal(publisher, case, model):
    with pytest.raises(ValueError, match=REFUSAL), training(publisher, case, model):
        pass


@pytest.mark.parametrize("case", FORMATS)
def test_a_trainer_resumes_from_its_own_checkpoints_and_from_no_other_of_its_seed(publisher, tmp_path, case):
    (save, load), other = FORMATS[case], Model()
    for start in range(3):
        model = Model()
        if start:
            load(model, tmp_path / "first")
        with training(publisher, case, model) as train:
            model.state_dict()  # A framework may look at the untrained weights.
            train()
            save(model, tmp_path / ("later" if start else "first"))
            train()
    other.items.weight.data[0] += 1e-3
    save(other, tmp_path / "other")
    model = Model()
    expect_refusal(publisher, case, model)
    load(model, tmp_path / "other")
    expect_refusal(publisher, case, model)


def test_a_checkpoint_may_be_saved_after_an_error_has_stopped_the_mirror(publisher):
    model = Model()
    with contextlib.suppress(ZeroDivisionError), training(publisher, "after", model) as train:
        train()
        raise ZeroDivisionError
    checkpoint = unnamed_checkpoint(model)
    for _ in range(2):
        with training(publisher, "after", restarted_from(checkpoint)) as train:
            train()


def test_saving_does_not_wait_for_the_origin(publisher, monkeypatch):
    model, is_back, record = Model(), threading.Event(), OriginReader.record_proofs
    monkeypatch.setattr(OriginReader, "record_proofs", lambda *given: is_back.wait(60) and record(*given))
    with training(publisher, "away", model) as train:
        train()
        checkpoint = unnamed_checkpoint(model)
        train()
        is_back.set()
    with training(publisher, "away", restarted_from(checkpoint)):
        pass


def test_a_checkpoint_may_be_from_before_a_table_was_first_trained(publisher):
    model = Model()
    model.items.requires_grad_(False)
    with training(publisher, "frozen", model) as train:
        train()
        checkpoint = unnamed_checkpoint(model)
        model.items.requires_grad_(True)
        train()
    with training(publisher, "frozen", restarted_from(checkpoint)) as train:
        train()
    partly = Model()
    partly.tower.load_state_dict(copy.deepcopy(restarted_from(checkpoint).tower.state_dict()))
    partly.items.weight.data[0] = 0
    expect_refusal(publisher, "frozen", partly)


@pytest.mark.parametrize("keep", [unnamed_checkpoint, lambda model: copy.deepcopy(model.state_dict())])
def test_a_checkpoint_need_not_resemble_the_live_weights(publisher, keep):
    """Under weight decay, the rows that no id reaches swing around zero."""
    model = Model()
    with training(publisher, "decayed", model, other_run="replace") as train:
        train()
        checkpoint = keep(model)
        model.items.weight.data.neg_()
    with training(publisher, "decayed", restarted_from(checkpoint)):
        pass


def test_a_trainer_that_has_been_replaced_records_no_proof_of_its_successors_run(cluster, publisher):
    model = Model()
    with contextlib.suppress(ZeroDivisionError), training(publisher, "replaced", model) as train:
        train()
        with (
            Publisher(cluster.origin_addresses, "successor") as successor,
            training(successor, "replaced", Model(), other_run="replace"),
        ):
            pass
        model.items.weight.data += 1
        checkpoint = unnamed_checkpoint(model)
        raise ZeroDivisionError
    expect_refusal(publisher, "replaced", restarted_from(checkpoint))


def test_a_digest_keeps_its_formula_and_sees_every_weight_in_its_place():
    weights = torch.arange(600_000.0) % 256
    assert digest_of(weights) == digest_of(weights.bfloat16().view(-1, 8)) == 0xBB38AC266B611235
    others = [weights.roll(1), weights.roll(1 << 18)[:-1], -weights, torch.cat([weights[:-1], torch.ones(1)])]
    assert len({*map(digest_of, [weights, *others])}) == 5
