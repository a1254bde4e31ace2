"""A ranker that is a TorchRec trainer's own code, unsharded and with stand-ins, scores as the trainer does."""

import subprocess
import sys

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
import torchrec
from safetensors.torch import save_file
from torch import nn
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.types import ShardingPlan
from torchrec.models.dlrm import SparseArch
from torchrec.modules import mc_modules
from torchrec.modules.mc_embedding_modules import ManagedCollisionEmbeddingBagCollection

import freshet.torch
import freshet.torchrec
from freshet import Publisher, Reader
from freshet.local import Cluster
from freshet.slots import FIRST_SHARED_ID
from freshet.torch import operator
from freshet.torch.connections import Connection

pytestmark = pytest.mark.filterwarnings("ignore")
NAMES = ["users", "cities", "videos"]
#: Sharding puts cities last, since only that table is copied to every rank.
SHARDED_ORDER = ["users", "videos", "cities"]


def start_cluster():
    tables = [{"name": name, "format": "fp32", "dimension": 8} for name in [*NAMES, "shops"]]
    return Cluster([*tables, {"name": "tower", "format": "fp32", "dense": True}])


@pytest.fixture(scope="module")
def cluster():
    with start_cluster() as cluster:
        yield cluster


@pytest.fixture
def own_clients():
    """Those of a cluster that has no receipt of an earlier test's mirror, and so no reason to refuse."""
    with (
        start_cluster() as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
        Reader(cluster.relay_addresses[0], timeout=60) as reader,
    ):
        yield publisher, reader


@pytest.fixture(autouse=True)
def process_group(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo0" if sys.platform == "darwin" else "lo")
    dist.init_process_group("gloo", init_method=f"file://{tmp_path}/store", rank=0, world_size=1)
    yield
    dist.destroy_process_group()


class Model(nn.Module):
    def __init__(self, names, reads):
        super().__init__()
        configs = [torchrec.EmbeddingBagConfig(50, 8, name=name, feature_names=[name]) for name in names]
        bags = torchrec.EmbeddingBagCollection(configs, device=torch.device("meta"))
        self.reads, self.tower = reads, nn.Linear(24, 1)
        self.sparse = SparseArch(bags) if reads == "as DLRM" else bags
        self.path = "sparse.embedding_bag_collection" if reads == "as DLRM" else "sparse"

    def forward(self, features):
        pooled = self.sparse(features)
        if self.reads == "by key":
            return self.tower(torch.cat([pooled[name] for name in NAMES], dim=1))
        return self.tower(pooled.values() if self.reads == "by position" else pooled.flatten(1))


def shard(model):
    sharder, bags = EmbeddingBagCollectionSharder(), model.get_submodule(model.path)
    ways = dict.fromkeys(NAMES, sharding_plan.table_wise(rank=0, compute_kernel="fused"))
    ways["cities"] = sharding_plan.data_parallel()
    plan = ShardingPlan({model.path: sharding_plan.construct_module_sharding_plan(bags, ways, sharder, 1, 1, "cpu")})
    sharded = DistributedModelParallel(model, device=torch.device("cpu"), plan=plan, sharders=[sharder])
    return sharded, {name: name for name in NAMES} | {"tower": model.tower}


def test_a_collection_whose_columns_sharding_has_moved_is_refused(publisher):
    with pytest.raises(ValueError, match=r"'sparse'.*\['users', 'videos', 'cities'\]"):
        freshet.torchrec.attach(publisher, *shard(Model(NAMES, "by position")))


def test_a_tower_is_refused_too_if_the_moved_columns_are_of_tables_that_were_imported(publisher):
    trained, tables = shard(Model(NAMES, "by position"))
    with pytest.raises(ValueError, match=r"'sparse'.*\['users', 'videos', 'cities'\]"):
        freshet.torchrec.attach(publisher, trained, {"tower": tables["tower"]}).close()


@pytest.mark.parametrize(
    ("names", "reads", "options"),
    [(SHARDED_ORDER, "by position", {}), (NAMES, "by key", {"any_column_order": True}), (NAMES, "as DLRM", {})],
)
def test_each_remedy_gives_the_trainers_scores(own_clients, eventually, names, reads, options):
    publisher, reader = own_clients
    trained, tables = shard(Model(names, reads))
    freshet.torchrec.attach(publisher, trained, tables, **options).close()
    ranker = Model(names, reads)
    bags = ranker.get_submodule(ranker.path).embedding_bags
    for name in names:
        bags[name] = freshet.torch.stand_in(reader, name, bags[name])
    batch = torchrec.KeyedJaggedTensor(NAMES, torch.randint(50, (24,)), lengths=torch.full((12,), 2))

    def check():
        freshet.torch.load_dense(reader, "tower", ranker.tower)
        return torch.allclose(ranker(batch), trained(batch), atol=1e-6)

    with torch.no_grad():
        eventually(check)


def test_sharding_by_grid_is_refused(publisher):
    trained, tables = shard(Model(SHARDED_ORDER, "by position"))
    trained.module.sparse.module_sharding_plan["users"].sharding_type = "grid_shard"  # A real one needs GPUs.
    with pytest.raises(ValueError, match="'users' is grid_shard"):
        freshet.torchrec.attach(publisher, trained, tables).close()


def test_a_tower_that_is_trained_with_no_blocks_raises_though_no_table_is_mirrored(publisher, monkeypatch):
    monkeypatch.setattr("freshet.torch.watchdog._PERIOD", 0)
    trained, tables = shard(Model(SHARDED_ORDER, "by position"))
    optimizer = torch.optim.SGD(tables["tower"].parameters(), lr=0.1)
    batch = torchrec.KeyedJaggedTensor(NAMES, torch.randint(50, (24,)), lengths=torch.full((12,), 2))

    def train():
        with freshet.torchrec.attach(publisher, trained, {"tower": tables["tower"]}):
            for _ in range(50):
                trained(batch).sum().backward()
                optimizer.step()

    with pytest.raises(ValueError, match="'tower' keeps changing"):
        train()


def test_raw_ids_are_found_when_only_one_table_must_be_asked_again(publisher, reader, eventually, monkeypatch):
    for name in "users", "videos":
        publisher.publish(name, [FIRST_SHARED_ID, FIRST_SHARED_ID - 1], torch.tensor([[1.0] * 8, [2.0] * 8]))
    sources = operator.describe([operator.Source(name, 8, id_space=2000) for name in ("users", "videos")])

    def check():
        monkeypatch.setattr(operator, "_shards", {"users": 2})
        rows = operator.look_up([torch.tensor([900, 1900])] * 2, sources, Connection(reader).name)
        assert [each[:, 0].tolist() for each in rows] == [[1, 2], [1, 2]]

    eventually(check)


@pytest.mark.usefixtures("publisher")  # It empties the tables. An import that keeps other rows keeps their options.
def test_a_checkpoint_whose_columns_sharding_has_moved_is_refused_or_scores_alike(
    cluster, reader, eventually, tmp_path
):
    trained, _ = shard(Model(NAMES, "by position"))
    dcp.save(trained.state_dict(), checkpoint_id=tmp_path / "saved")
    command = ["freshet", "import", tmp_path / "saved", "--config", cluster.config]
    for choice in [], ["--table", "tower"]:
        ended = subprocess.run([*command, *choice], capture_output=True, text=True)
        assert (ended.returncode, "--any-column-order" in ended.stderr) == (1, True)
    subprocess.run([*command, "--table", "users"], check=True)

    batch = torchrec.KeyedJaggedTensor(NAMES, torch.randint(50, (24,)), lengths=torch.full((12,), 2))
    ranker = Model(trained.module.sparse(batch).keys(), "by position")  # as the refusal advises
    ranker.sparse = freshet.torchrec.stand_in(reader, ranker.sparse)
    subprocess.run([*command, "--any-column-order"], check=True)

    def scores_alike():
        freshet.torch.load_dense(reader, "tower", ranker.tower)
        return torch.allclose(ranker(batch), trained(batch), atol=1e-6)

    with torch.no_grad():
        eventually(scores_alike)


@pytest.mark.parametrize("is_sharded", [False, True])
def test_a_ranker_that_lists_its_tables_in_another_order_is_refused(publisher, reader, eventually, is_sharded):
    trained, tables = shard(Model(SHARDED_ORDER, "by position"))
    if not is_sharded:
        trained = torchrec.EmbeddingBagCollection(Model(SHARDED_ORDER, "by position").sparse.embedding_bag_configs())
    freshet.torchrec.attach(publisher, trained, tables).close()

    def ranker_of(names):
        model = Model(names, "by position")
        model.sparse = freshet.torchrec.stand_in(reader, model.sparse)
        return freshet.torch.Ranker(reader, model, {"tower": model.tower})

    tower = nn.Linear(24, 1)
    eventually(lambda: freshet.torch.load_dense(reader, "tower", tower) and tower.bias.equal(tables["tower"].bias))
    ranker_of(SHARDED_ORDER)
    with pytest.raises(
        ValueError, match=r"'cities' has place_in_collection=1, and its trainer \w+=2.*any_column_order"
    ):
        ranker_of(NAMES)


def test_managed_collisions_are_imported_under_their_raw_ids(cluster, publisher, reader, eventually, tmp_path):
    configs = [torchrec.EmbeddingBagConfig(100, 8, name="shops", feature_names=["shop"])]
    slots = mc_modules.MCHManagedCollisionModule(100, torch.device("cpu"), mc_modules.LFU_EvictionPolicy(), 2)
    bags = torchrec.EmbeddingBagCollection(configs)
    model = ManagedCollisionEmbeddingBagCollection(
        bags, mc_modules.ManagedCollisionCollection({"shops": slots}, configs)
    )
    seen = torch.randint(10**9, 10**15, (50,))
    batch = torchrec.KeyedJaggedTensor(["shop"], seen, lengths=torch.ones(50, dtype=torch.long))
    for _ in range(6):
        model(batch)

    of_a_second_rank = "shops", [FIRST_SHARED_ID - 1], torch.ones(1, 8)
    publisher.publish(*of_a_second_rank)
    save_file(model.state_dict(), tmp_path / "shops.safetensors")
    rename = "--rename=_embedding_module.embedding_bags.shops.weight=shops"
    subprocess.run(
        ["freshet", "import", tmp_path / "shops.safetensors", rename, "--config", cluster.config], check=True
    )
    eventually(lambda: torch.equal(freshet.torch.Embedding(reader, "shops")(seen), model.eval()(batch)[0].values()))
    served = freshet.torchrec.stand_in(reader, model)
    unseen = torchrec.KeyedJaggedTensor(["shop"], seen + 1, lengths=batch.lengths())
    eventually(lambda: torch.equal(served(unseen)[0].values(), model(unseen)[0].values()))
    publisher.publish(*of_a_second_rank)
    freshet.torchrec.attach(publisher, model, {"shops": "shops"}, extra_rows="keep").close()
    assert publisher._read(publisher.table("shops"), FIRST_SHARED_ID - 1, lambda: True) is None
