"""A fixed seed's weights resemble the trained ones. However the run began, they are no proof."""

import subprocess

import numpy as np
import pytest
import torch
from safetensors.torch import save_file
from torch import nn

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster

NAMES = ["imported", "loaded", "grown", "frozen", "beside", "copied", "ended", "emptied"]
REFUSAL = "restarts without its checkpoint"


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": name, "format": "fp32", "dimension": 8} for name in NAMES]) as cluster:
        yield cluster


@pytest.fixture
def publisher(cluster):
    with Publisher(cluster.origin_addresses, "trainer") as publisher:
        yield publisher


def seeded(seed, rows=500):
    torch.manual_seed(seed)
    return nn.Embedding(rows, 8)


def trained(seed):
    """The weights of a run that began with that seed."""
    return seeded(seed).weight.detach() + torch.randn(500, 8) / 2


def run(publisher, table, seed, **options):
    items = seeded(seed)
    with freshet.torch.attach(publisher, [], {table: items}, **options), torch.no_grad():
        items.weight.copy_(trained(seed))


def expect_refusal(publisher, modules):
    def held():
        origin = publisher._origin(lambda: True)
        return [origin.read(publisher.table(table), np.arange(500, dtype=np.uint64)) for table in modules]

    before = held()
    with pytest.raises(ValueError, match=REFUSAL):
        freshet.torch.attach(publisher, [], modules).close()
    assert held() == before


def test_a_seed_is_refused_after_its_run_was_imported_over_another(cluster, publisher, tmp_path):
    run(publisher, "imported", 1)
    save_file({"imported.weight": trained(2)}, tmp_path / "model.safetensors")
    subprocess.run(["freshet", "import", tmp_path / "model.safetensors", "--config", cluster.config], check=True)
    expect_refusal(publisher, {"imported": seeded(2)})


def test_a_seed_is_refused_after_its_run_was_loaded_over_another(publisher):
    run(publisher, "loaded", 1)
    items = seeded(2)
    items.load_state_dict({"weight": trained(2)})
    freshet.torch.attach(publisher, [], {"loaded": items}, other_run="replace").close()
    expect_refusal(publisher, {"loaded": seeded(2)})


def test_a_seed_is_refused_though_its_table_has_grown(publisher):
    run(publisher, "grown", 1)
    expect_refusal(publisher, {"grown": seeded(1, rows=600)})


def test_the_record_of_a_frozen_table_speaks_for_no_other(publisher):
    items = seeded(1)
    items.load_state_dict({"weight": trained(1)})
    freshet.torch.attach(publisher, [], {"beside": items, "frozen": seeded(2)}).close()
    expect_refusal(publisher, {"beside": seeded(1), "frozen": seeded(2)})


def test_a_seed_is_refused_though_the_first_mirror_had_a_copied_checkpoint(publisher):
    freshet.torch.attach(publisher, [], {"copied": nn.Embedding.from_pretrained(trained(1))}).close()
    expect_refusal(publisher, {"copied": seeded(1)})


def test_an_import_ends_a_run_and_its_own_weights_need_no_proof(cluster, publisher, tmp_path):
    items, imported = seeded(1), trained(2)
    freshet.torch.attach(publisher, [], {"ended": items}).close()
    save_file({"ended.weight": imported}, tmp_path / "model.safetensors")
    subprocess.run(["freshet", "import", tmp_path / "model.safetensors", "--config", cluster.config], check=True)
    expect_refusal(publisher, {"ended": items})
    freshet.torch.attach(publisher, [], {"ended": nn.Embedding.from_pretrained(imported)}).close()
    expect_refusal(publisher, {"ended": items})


def test_a_model_that_fills_an_emptied_table_begins_another_run(publisher):
    earlier = seeded(1)
    freshet.torch.attach(publisher, [], {"emptied": earlier}).close()
    publisher.delete("emptied", range(500))
    run(publisher, "emptied", 2)
    expect_refusal(publisher, {"emptied": earlier})
