"""State that a row does not carry, and steps that go on after a hook has said that they are over."""

import contextlib
import copy
import subprocess
import threading
import time

import pytest
import torch
from safetensors.torch import save_file
from torch import nn, optim
from torch.nn.utils import parametrizations, parametrize, prune

import freshet.torch
from freshet.local import Cluster
from freshet.torch.layout import LAYOUT_ID, Layout

ROWS = 50
TOWERS = ["depth", "shared", "expanded", "edited", "apart", "imported", "resized"]


class WrongWeightsError(Exception):
    """Only this counts as an expected failure."""


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": name, "format": "fp32", "dense": True} for name in TOWERS]
    with Cluster([{"name": "users", "format": "fp32", "dimension": 8}, *tables]) as cluster:
        yield cluster


@pytest.fixture
def mirror_once(publisher, reader, eventually):
    def mirror_once(table, module):
        freshet.torch.attach(publisher, [], {table: module}).close()
        eventually(lambda: reader.lookup(table, [0]).found[0] and reader.lookup(table, [LAYOUT_ID]).found[0])

    return mirror_once


def with_buffer(module, name, value):
    module.register_buffer(name, value)
    return module


@pytest.mark.parametrize("kind", ["subclass", "listed_wrapper", "unlisted_wrapper"])
def test_a_step_inside_a_step_does_not_end_it(publisher, eventually, kind):
    """As with a projection after the update, or Lookahead. PyTorch calls the hooks for both steps."""
    users = nn.Embedding.from_pretrained(torch.zeros(ROWS, 8), freeze=False)
    inner, seen = optim.SGD(users.parameters()), []

    class Outer(optim.SGD):
        @torch.no_grad()
        def step(self):
            super().step() if kind == "subclass" else inner.step()
            for column in users.weight.T:
                column += 1
                time.sleep(0.02)

    def note(batch, _):
        seen.append(set(freshet.decode(batch.table.format, batch.values).flat))

    outer = Outer(users.parameters())
    listed = {"subclass": [outer], "listed_wrapper": [outer, inner], "unlisted_wrapper": [inner]}[kind]
    with freshet.torch.attach(publisher, listed, {"users": users}, every=0, on_published=note):
        eventually(lambda: (users(torch.arange(2)), outer.step()) and len(seen) > 5)
    assert [values for values in seen if len(values) > 1] == []


CHANGES = {
    "pruned": lambda users: prune.random_unstructured(users, "weight", 0.5),
    "low_rank": lambda users: users.register_parameter("delta", nn.Parameter(torch.ones(8))),
    "slots": lambda users: users.register_buffer("slot_of_id", torch.randperm(ROWS)),
    "spectral_norm": parametrizations.spectral_norm,
    "dropout": lambda users: parametrize.register_parametrization(users, "weight", nn.Dropout()),
}


@pytest.mark.parametrize("when", ["before", "after"])
@pytest.mark.parametrize("change", CHANGES)
def test_an_embedding_that_is_more_than_its_rows_is_refused_whenever_it_becomes_so(publisher, change, when):
    users = nn.Embedding(ROWS, 8)
    if when == "before":
        CHANGES[change](users)
        with pytest.raises(ValueError, match="the module for table"):
            freshet.torch.attach(publisher, [], {"users": users}).close()
        return
    mirror = freshet.torch.attach(publisher, [], {"users": users}, every=3600)
    mirror.flush()
    CHANGES[change](users)
    with pytest.raises(ValueError, match="the module for table"):
        mirror.close()


def test_load_dense_refuses_a_module_with_another_single_integer(reader, mirror_once):
    trained, ranker = (with_buffer(nn.Linear(4, 4), "active_layers", torch.tensor(count)) for count in (3, 1))
    mirror_once("depth", trained)
    with pytest.raises(ValueError, match="integer buffers"):
        freshet.torch.load_dense(reader, "depth", ranker)


@pytest.mark.parametrize("kind", ["shared", "expanded"])
def test_load_dense_leaves_alone_a_module_that_cannot_hold_the_weights(reader, mirror_once, kind):
    trained, ranker = (nn.Sequential(nn.Linear(4, 4), nn.Linear(4, 4)) for _ in range(2))
    ranker[1].weight.data = ranker[0].weight.data if kind == "shared" else torch.ones(4).expand(4, 4)
    before = copy.deepcopy(ranker.state_dict())
    mirror_once(kind, trained)
    with contextlib.suppress(ValueError, RuntimeError):
        freshet.torch.load_dense(reader, kind, ranker)
        before = trained.state_dict()
    assert all(torch.equal(tensor, before[name]) for name, tensor in ranker.state_dict().items())


def test_a_mirror_refuses_a_table_that_has_another_layout_of_its_size(publisher, mirror_once):
    """A host could have the new weights and the old description, or the other way round."""
    mirror_once("apart", nn.Linear(8, 4, bias=False))
    origin, table = publisher._origin(lambda: True), publisher.table("apart")

    def rows():
        return {ids[0]: origin.read(table, ids) for page in origin.list_ids(table) for ids in page.reshape(-1, 1)}

    before = rows()
    assert 0 in before
    with pytest.raises(ValueError, match="give this module a new table"):
        freshet.torch.attach(publisher, [], {"apart": nn.Linear(4, 8, bias=False)})
    assert rows() == before
    mirror_once("apart", nn.Linear(8, 4, bias=False))
    mirror_once("apart", nn.Linear(4, 8))


def test_load_dense_takes_no_imported_weights_of_another_layout(cluster, reader, eventually, tmp_path):
    trained, ranker = nn.Linear(4, 8, bias=False), nn.Linear(8, 4, bias=False)
    save_file(nn.ModuleDict({"imported": nn.Sequential(trained)}).state_dict(), tmp_path / "model.safetensors")
    subprocess.run(["freshet", "import", "--config", cluster.config, tmp_path / "model.safetensors"], check=True)
    with contextlib.suppress(ValueError):
        eventually(lambda: freshet.torch.load_dense(reader, "imported", ranker))
        raise WrongWeightsError


def test_load_dense_takes_no_weights_of_another_layout_while_the_table_is_resized(
    publisher, reader, mirror_once, eventually
):
    old, new, ranker = (nn.Linear(*shape, bias=False) for shape in [(16, 4), (4, 8), (4, 16)])
    mirror_once("resized", old)
    # A mirror of the new module publishes this row first, and its weights next.
    [version] = publisher.submit_batch(Layout(new).row(publisher.table("resized"))).wait()
    eventually(lambda: reader.lookup("resized", [LAYOUT_ID]).versions[0] == version)
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:  # Another copy may not have that row yet.
        with contextlib.suppress(ValueError, freshet.FreshetError):
            freshet.torch.load_dense(reader, "resized", ranker)
            raise WrongWeightsError
        time.sleep(0.05)


def test_an_edit_by_hand_that_pauses_is_not_published_half_done(publisher):
    tower, mixed = nn.Linear(4, 4), threading.Event()

    def look(batch, _):
        if len(set(freshet.decode(batch.table.format, batch.values).flat)) > 1:
            mixed.set()

    nn.init.zeros_(tower.weight)
    nn.init.zeros_(tower.bias)
    with freshet.torch.attach(publisher, [], {"edited": tower}, every=0.01, dense_every=0.01, on_published=look):
        nn.init.ones_(tower.weight)
        mixed.wait(60)
        nn.init.ones_(tower.bias)
    if mixed.is_set():
        raise WrongWeightsError
