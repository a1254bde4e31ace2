"""Stand-ins for collections score as the trainer's do, whether those are sharded, unsharded or keyed by raw id."""

import contextlib
import os
import runpy
import subprocess
import sys
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
import torchrec
from torch import nn
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.types import ShardingPlan

import freshet.torchrec
from freshet.local import Cluster

pytestmark = pytest.mark.filterwarnings("ignore")
SCRIPT = Path(__file__).with_name("torchrec_raw_ids.py")
ids_with_slots, managed_bags, shops = map(runpy.run_path(SCRIPT).get, ["ids_with_slots", "managed_bags", "shops"])
ROWS = 300
#: Each table's dimension and features.
TABLES = {"users": (8, ["a", "b"]), "cities": (8, ["c"]), "videos": (16, ["d"]), "tags": (8, ["b"])}
NAMES = {name: name for name in TABLES}


@pytest.fixture
def cluster():
    """Each test has its own, since a table's receipt keeps the options of the last collection that was mirrored."""
    dimensions = {name: dimension for name, (dimension, _) in TABLES.items()} | {"shops": 8}
    with Cluster([{"name": name, "format": "fp32", "dimension": dimensions[name]} for name in dimensions]) as cluster:
        yield cluster


@pytest.fixture(autouse=True)
def process_group(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo0" if sys.platform == "darwin" else "lo")
    monkeypatch.setattr("freshet.mirror._SWEEP_PERIOD", 1e9)  # so that only the marks are left
    dist.init_process_group("gloo", init_method=f"file://{tmp_path}/own", rank=0, world_size=1)
    yield
    dist.destroy_process_group()


def bags(names=TABLES, device="cpu", *, is_weighted=False):
    configs = [
        torchrec.EmbeddingBagConfig(ROWS, TABLES[name][0], name, feature_names=TABLES[name][1]) for name in names
    ]
    if not is_weighted:
        configs[-1].pooling = torchrec.PoolingType.MEAN
    return torchrec.EmbeddingBagCollection(configs, is_weighted, torch.device(device))


def batch(size=5, *, is_weighted=False):
    lengths = torch.randint(4, (4 * size,))
    count = int(lengths.sum())
    weights = torch.rand(count) if is_weighted else None
    return torchrec.KeyedJaggedTensor(list("dbca"), torch.randint(ROWS, (count,)), weights, lengths)


def shard(collection):
    sharder = EmbeddingBagCollectionSharder({"learning_rate": 0.1})
    ways = dict.fromkeys(collection.embedding_bags, sharding_plan.table_wise(rank=0, compute_kernel="fused"))
    plan = ShardingPlan({"": sharding_plan.construct_module_sharding_plan(collection, ways, sharder, 1, 1, "cpu")})
    return DistributedModelParallel(collection, device=torch.device("cpu"), plan=plan, sharders=[sharder])


@pytest.mark.parametrize("room", [1 << 20, 6000], ids=["with room", "short of room"])
@pytest.mark.parametrize("names", [["users", "cities", "tags"], list(TABLES)], ids=["one width", "two widths"])
def test_a_sharded_collection_with_no_dense_part(publisher, reader, eventually, monkeypatch, names, room):
    monkeypatch.setattr("freshet.sender.CAPACITY", room)
    trained, served = shard(bags(names, "meta")), freshet.torchrec.stand_in(reader, bags(names, "meta"))
    everything = batch(2000)

    def agree():
        if room < 1 << 20:  # Rows that found no room wait for later safe moments.
            with mirror.step():
                pass
        ours, theirs = served(everything), trained(everything)
        assert ours.keys() == theirs.keys()
        torch.testing.assert_close(ours.to_dict(), theirs.to_dict(), rtol=0, atol=0)
        assert mirror.behind == 0

    with freshet.torchrec.attach(publisher, trained, {name: name for name in names}, every=0.05) as mirror:
        for _ in range(10):
            with mirror.step():
                for _ in range(2):
                    trained(batch(20)).values().square().sum().backward()
                assert mirror.behind > 0
        eventually(agree)


@pytest.mark.parametrize("is_weighted", [False, True])
def test_an_unsharded_collection_is_served_by_one_lookup(publisher, reader, eventually, monkeypatch, is_weighted):
    trained, features = bags(is_weighted=is_weighted), batch(50, is_weighted=is_weighted)
    optimizer = torch.optim.Adam(trained.parameters())
    served = freshet.torchrec.stand_in(reader, bags(device="meta", is_weighted=is_weighted), {"shops": "cities"})
    names = {"shops" if name == "cities" else name: name for name in TABLES}
    with freshet.torchrec.attach(publisher, trained, names, every=0.01) as mirror:
        with mirror.step():
            trained(features).values().sum().backward()
            optimizer.step()
        eventually(lambda: torch.allclose(served(features).values(), trained(features).values(), rtol=1e-6, atol=0))
    lookups, lookup_many = [], reader.lookup_many
    monkeypatch.setattr(reader, "lookup_many", lambda ids: lookups.append(set(ids)) or lookup_many(ids))
    assert served(features).keys() == trained(features).keys()
    assert lookups == [set(names)]


def test_a_collection_of_sequences(publisher, reader, eventually):
    configs = [torchrec.EmbeddingConfig(ROWS, 8, name, feature_names=TABLES[name][1]) for name in ("users", "tags")]
    trained, features = torchrec.EmbeddingCollection(configs, need_indices=True), batch()
    freshet.torchrec.attach(publisher, trained, {"users": "users", "tags": "tags"}).close()
    served = freshet.torchrec.stand_in(reader, trained)

    def parts(collection):
        return {key: (each.values(), each.lengths(), each.weights()) for key, each in collection(features).items()}

    eventually(lambda: torch.testing.assert_close(parts(served), parts(trained), rtol=0, atol=0))


class FromTensors(nn.Module):
    def __init__(self, collection):
        super().__init__()
        self.collection = collection

    def forward(self, values, lengths):
        return self.collection(torchrec.KeyedJaggedTensor(list("dbca"), values, lengths=lengths)).values()


@pytest.mark.parametrize("how", ["compiled", "exported"])
def test_a_stand_in_takes_other_ids_than_it_was_traced_with(publisher, reader, eventually, how):
    trained, first, second = bags(), batch(), batch()
    served = FromTensors(freshet.torchrec.stand_in(reader, trained))
    if how == "compiled":
        served = torch.compile(served, backend="aot_eager", fullgraph=True)
        served(first.values(), first.lengths())
    else:
        shapes = {0: torch.export.Dim.AUTO}, None
        served = torch.export.export(served, (first.values(), first.lengths()), dynamic_shapes=shapes).module()
    freshet.torchrec.attach(publisher, trained, NAMES).close()
    eventually(lambda: torch.allclose(served(second.values(), second.lengths()), trained(second).values()))


def test_what_a_stand_in_cannot_follow_is_refused(reader):
    with pytest.raises(ValueError, match="'videos' has dimension 16, not 8"):
        freshet.torchrec.stand_in(reader, bags(["users"]), {"videos": "users"})
    with pytest.raises(ValueError, match=r"give one of \['users'\]"):
        freshet.torchrec.stand_in(reader, bags(["users"]), {"users": "t_user"})
    with pytest.raises(ValueError, match=r"\['users', 'cities'\] would all be read from the cluster's table 'users'"):
        freshet.torchrec.stand_in(reader, bags(["users", "cities"]), {"users": "cities"})
    with pytest.raises(ValueError, match="plain, unsharded"):
        freshet.torchrec.stand_in(reader, shard(bags(device="meta")).module)
    with pytest.raises(ValueError, match="is_weighted=True"):
        freshet.torchrec.stand_in(reader, bags())(batch(is_weighted=True))
    with pytest.raises(IndexError, match="'cities' has 300 rows"):
        freshet.torchrec.stand_in(reader, bags(["cities"]))(
            torchrec.KeyedJaggedTensor(["c"], torch.tensor([ROWS]), lengths=torch.tensor([1]))
        )


def ids_at_origin(publisher):
    return {int(id) for ids in publisher._origin(lambda: True).list_ids(publisher.table("shops")) for id in ids}


@pytest.mark.parametrize("room", [1 << 20, 1000], ids=["with room", "short of room"])
def test_raw_ids_get_rows_and_lose_them_as_they_are_evicted(publisher, reader, eventually, monkeypatch, room):
    monkeypatch.setattr("freshet.sender.CAPACITY", room)
    trained, served = managed_bags("cpu"), freshet.torchrec.stand_in(reader, managed_bags("meta"))
    optimizer, ids = torch.optim.SGD(trained.parameters(), lr=0.1), torch.randint(2**63 - 1, (300,))
    had = set()  # each id with each row that it has had at a safe moment

    def remember():
        with torch.no_grad():
            rows = trained.eval()(shops(ids))[0].values()
        had.update(zip(ids.tolist(), map(bytes, rows.numpy()), strict=True))
        trained.train()

    published = []
    options = {"every": 0.02, "on_published": lambda batch, _: published.append(batch)}
    with freshet.torchrec.attach(publisher, trained, {"shops": "shops"}, **options) as mirror:
        for _ in range(60):
            with mirror.step():
                optimizer.zero_grad()
                trained(shops(ids[torch.randint(300, (30,))]))[0].values().square().sum().backward()
                optimizer.step()
            remember()
    assert ids_at_origin(publisher) == ids_with_slots(trained) | {2**63 - 1}
    sent = {(int(id), bytes(row)) for batch in published for id, row in zip(batch.ids, batch.values, strict=True)}
    assert {id for id, _ in sent - had} == {2**63 - 1}
    eventually(lambda: torch.equal(served(shops(ids))[0].values(), trained.eval()(shops(ids))[0].values()))

    with pytest.raises(ValueError, match=r"no slot in the model.*extra_rows"):
        freshet.torchrec.attach(publisher, managed_bags("cpu"), {"shops": "shops"}, other_run="replace")
    freshet.torchrec.attach(
        publisher, managed_bags("cpu"), {"shops": "shops"}, extra_rows="delete", other_run="replace"
    ).close()
    assert ids_at_origin(publisher) == {2**63 - 1}


def test_raw_ids_on_two_ranks(cluster, publisher, reader, eventually, tmp_path):
    with contextlib.ExitStack() as stack:
        ranks = []
        for rank in "01":
            command = [sys.executable, SCRIPT, rank, tmp_path, *cluster.origin_addresses]
            ranks.append(stack.enter_context(subprocess.Popen(command, env={**os.environ, "OMP_NUM_THREADS": "1"})))
            stack.callback(ranks[-1].kill)
        assert [rank.wait() for rank in ranks] == [0, 0]
    first, second = (torch.load(tmp_path / f"{rank}.pt") for rank in "01")
    assert ids_at_origin(publisher) == first["slots"] | second["slots"] | {2**63 - 1, 2**63 - 2}
    served = freshet.torchrec.stand_in(reader, managed_bags("meta"))
    eventually(lambda: torch.equal(served(shops(first["ids"]))[0].values(), first["rows"]))


def test_a_trainer_that_resumes_publishes_only_what_differs(publisher):
    trained = shard(bags(device="meta"))
    with freshet.torchrec.attach(publisher, trained, NAMES) as first:
        pass
    features = torchrec.KeyedJaggedTensor(list("abcd"), torch.tensor([1, 2, 3]), lengths=torch.tensor([1, 0, 1, 1]))
    trained(features).values().sum().backward()
    publisher.delete("tags", [7])
    with freshet.torchrec.attach(publisher, trained, NAMES) as resumed:
        pass
    assert (first.published, resumed.published) == (4 * ROWS, 4)


def test_a_mirror_is_behind_until_a_marked_edit_is_published(publisher):
    trained = bags(["users"])
    with freshet.torchrec.attach(publisher, trained, {"users": "users"}, every=3600) as mirror:
        mirror.flush()
        trained.embedding_bags["users"].weight.data += 1
        mirror.mark("users")
        assert mirror.behind > 0
        mirror.flush()
        assert mirror.behind == 0
