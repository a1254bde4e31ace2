"""TorchRec's pipelines, and models whose names its own tracker cannot follow. They have one rank, on the CPU."""

import contextlib
import sys
import time
from dataclasses import dataclass

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torchrec
from torch import nn
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.train_pipeline import train_pipelines
from torchrec.distributed.types import ShardingPlan
from torchrec.streamable import Pipelineable

import freshet.torchrec

pytestmark = pytest.mark.filterwarnings("ignore")
ROWS = 400


@pytest.fixture(autouse=True)
def process_group(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo0" if sys.platform == "darwin" else "lo")
    monkeypatch.setattr("freshet.mirror._SWEEP_PERIOD", 1e9)  # so that only the marks are left
    dist.init_process_group("gloo", init_method=f"file://{tmp_path}/store", rank=0, world_size=1)
    yield
    dist.destroy_process_group()


@dataclass
class Batch(Pipelineable):
    features: torchrec.KeyedJaggedTensor

    def to(self, device, non_blocking=False):
        return self

    def record_stream(self, stream):
        pass


def batch(number):
    """Each has rows of its own: two of the feature user_id, and six of city_id."""
    ids = torch.arange(8 * number, 8 * number + 8)
    return Batch(torchrec.KeyedJaggedTensor(["user_id", "city_id"], ids, lengths=torch.tensor([1, 1, 2, 4])))


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.bias = nn.Parameter(torch.zeros(1))

    def forward(self, batch):
        loss = self.bias - sum(child(batch.features).values().sum() for child in self.children())
        return loss, loss


def build(**collections):
    """Each collection is given as its tables' names, with the feature of each."""
    model, plans, sharder = Model(), {}, EmbeddingBagCollectionSharder({"learning_rate": 1.0})
    for attribute, tables in collections.items():
        configs = [torchrec.EmbeddingBagConfig(ROWS, 8, name=name, feature_names=[tables[name]]) for name in tables]
        bags = torchrec.EmbeddingBagCollection(configs, device=torch.device("meta"))
        model.add_module(attribute, bags)
        ways = {name: sharding_plan.table_wise(rank=0, compute_kernel="fused") for name in tables}
        plans[attribute] = sharding_plan.construct_module_sharding_plan(bags, ways, sharder, 1, 1, "cpu")
    return DistributedModelParallel(model, device=torch.device("cpu"), plan=ShardingPlan(plans), sharders=[sharder])


@pytest.fixture
def served(reader, eventually):
    def served(table, collection, name):
        weight = collection.state_dict()[f"embedding_bags.{name}.weight"].local_shards()[0].tensor
        eventually(lambda: np.array_equal(reader.lookup(table, range(ROWS)).weights(), weight))

    return served


@pytest.mark.parametrize("kind", ["SparseDist", "FusedSparseDist", "SemiSync"])
def test_a_pipelines_rows_are_published_without_a_flush(publisher, served, monkeypatch, kind):
    """SemiSync looks a batch up one step before it trains on it."""
    # Two of the pipelines ask a CPU stream for what only a CUDA one has.
    monkeypatch.setattr(torch.cpu.Stream, "device", torch.device("cpu"), raising=False)
    monkeypatch.setattr(torch.cpu.Stream, "wait_event", lambda *_: None, raising=False)
    monkeypatch.setattr(torch.Tensor, "record_stream", lambda *_: None)
    monkeypatch.setattr(torch, "get_device_module", lambda *_: torch.cpu)
    model, flushes = build(bags={"user": "user_id", "city": "city_id"}), []
    for lookup in model.module.bags._lookups:
        lookup.flush = lambda: flushes.append(1)
    options = {"start_batch": 0} if kind == "SemiSync" else {}
    optimizer, batches = torch.optim.SGD([model.module.bias]), map(batch, range(10))
    pipeline = getattr(train_pipelines, f"TrainPipeline{kind}")(model, optimizer, torch.device("cpu"), **options)
    with freshet.torchrec.attach(publisher, model, {"users": "user", "items": "city"}, every=0.01) as mirror:
        mirror.flush()
        with contextlib.suppress(StopIteration):
            while True:
                with mirror.step():
                    pipeline.progress(batches)
                time.sleep(0.05)
        assert flushes == []  # A table with a cache would have written all of that back.
        served("users", model.module.bags, "user")
        served("items", model.module.bags, "city")
    assert mirror.published == 2 * ROWS + 80


@pytest.mark.parametrize(
    ("collections", "name", "collection"),
    [
        ({"user": {"user": "user_id", "city": "city_id"}}, "user", "user"),
        ({"deep": {"user": "user_id"}, "wide": {"user": "city_id"}}, "wide.user", "wide"),
        ({"bags": {"city": "user_id", "user": "user_id"}}, "user", "bags"),
    ],
    ids=["named like its collection", "one name in two collections", "a shared feature"],
)
def test_a_table_is_mirrored_whatever_its_name(publisher, served, collections, name, collection):
    model = build(**collections)
    with freshet.torchrec.attach(publisher, model, {"users": name}, every=0.01) as mirror:
        mirror.flush()
        with mirror.step():
            model(batch(1))[0].backward()
        served("users", model.module.get_submodule(collection), "user")
    assert mirror.published > ROWS


def test_a_model_that_is_refused_trains_on(publisher):
    model = build(deep={"user": "user_id"}, wide={"user": "city_id"})
    with pytest.raises(ValueError, match=r"2 tables named 'user': give one of \['deep.user', 'wide.user'\]"):
        freshet.torchrec.attach(publisher, model, {"users": "user"})
    with pytest.raises(TypeError, match="the model is a Model"):
        freshet.torchrec.attach(publisher, model.module, {"users": "deep.user"})
    with pytest.raises(TypeError, match="table 'tower' was given a Parameter"):
        freshet.torchrec.attach(publisher, model, {"tower": model.module.bias})
    model(batch(0))[0].backward()
    assert model.get_delta_tracker() is None


def test_training_outside_any_block_raises(publisher, monkeypatch):
    monkeypatch.setattr("freshet.torch.watchdog._PERIOD", 0)
    model = build(bags={"user": "user_id"})

    def train():
        for number in range(40):
            model(batch(number))[0].backward()

    refusal = pytest.raises(ValueError, match=r"'users' keeps changing.*mirror\.step")
    with refusal, freshet.torchrec.attach(publisher, model, {"users": "user"}):
        train()
