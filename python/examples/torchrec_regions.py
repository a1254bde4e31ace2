"""Trains TorchRec's DLRM, with 26 tables, on two ranks, and serves it in two regions while it trains.

Everything runs on this machine's CPU, on made-up clicks. At the end each region's scores must equal the trainer's.
"""

import os
import sys
import time
from pathlib import Path
from typing import Any

import torch
import torch.distributed as dist
import torchrec
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.types import ShardingPlan
from torchrec.models.dlrm import DLRM

import freshet.torch
import freshet.torchrec
from freshet.local import Cluster

TABLES = [f"feature{number}" for number in range(26)]
ROWS, DIMENSION, RANKS, STEPS = 1000, 16, 2, 150


def build_model() -> Any:
    """The trainer and the rankers share this. On the meta device, tables take no memory."""
    configs = [torchrec.EmbeddingBagConfig(ROWS, DIMENSION, name, feature_names=[name]) for name in TABLES]
    return DLRM(torchrec.EmbeddingBagCollection(configs, device=torch.device("meta")), 13, [32, DIMENSION], [32, 1])


def towers_of(model: Any) -> dict[str, torch.nn.Module]:
    return {"bottom": model.dense_arch, "top": model.over_arch}


def examples(seed: int, count: int = 128) -> tuple[torch.Tensor, Any, torch.Tensor]:
    """Dense features, one id for each table, and clicks."""
    random = torch.Generator().manual_seed(seed)
    dense = torch.randn(count, 13, generator=random)
    ids = (ROWS ** torch.rand(len(TABLES) * count, generator=random)).long() - 1
    clicks = (dense[:, 0] + ids[:count] % 2 > 0.5).float().unsqueeze(1)
    return dense, torchrec.KeyedJaggedTensor(TABLES, ids, lengths=torch.ones_like(ids)), clicks


def shard(model: Any) -> Any:
    """Half of the tables are split by row, and the others are whole on one rank."""
    sharder = EmbeddingBagCollectionSharder({"learning_rate": 5.0})
    ways = {name: sharding_plan.row_wise(compute_kernel="fused") for name in TABLES[:13]}
    ways |= {name: sharding_plan.table_wise(i % RANKS, compute_kernel="fused") for i, name in enumerate(TABLES[13:])}
    bags = model.sparse_arch.embedding_bag_collection
    plan = sharding_plan.construct_module_sharding_plan(bags, ways, sharder, RANKS, RANKS, "cpu")
    plans = ShardingPlan({"sparse_arch.embedding_bag_collection": plan})
    return DistributedModelParallel(model, device=torch.device("cpu"), plan=plans, sharders=[sharder])


def train(rank: int, origins: list[str], folder: Path) -> None:
    dist.init_process_group("gloo", init_method=f"file://{folder}/ranks", rank=rank, world_size=RANKS)
    model = build_model()
    sharded = shard(model)
    optimizer = torch.optim.SGD(sharded.parameters(), lr=0.2)
    tables: dict[str, Any] = {name: name for name in TABLES} | towers_of(model)
    with (
        freshet.Publisher(origins, writer=f"rank-{rank}") as publisher,
        freshet.torchrec.attach(publisher, sharded, tables, dense_every=1) as mirror,
    ):
        for step in range(1, STEPS + 1):
            dense, sparse, clicks = examples(seed=step * RANKS + rank)
            with mirror.step():
                optimizer.zero_grad()
                torch.nn.functional.binary_cross_entropy_with_logits(sharded(dense, sparse), clicks).backward()  # type: ignore[no-untyped-call]
                optimizer.step()
    with torch.no_grad():
        torch.save(sharded.eval()(*examples(seed=0)[:2]), folder / f"scores-{rank}.pt")
    dist.destroy_process_group()


def make_ranker(reader: freshet.Reader) -> freshet.torch.Ranker:
    model = build_model().eval()
    sparse = model.sparse_arch
    sparse.embedding_bag_collection = freshet.torchrec.stand_in(reader, sparse.embedding_bag_collection)
    return freshet.torch.Ranker(reader, model, towers_of(model), every=0.5)


@torch.no_grad()
def serve(cluster: Cluster, readers: dict[str, freshet.Reader], ranks: Any) -> None:
    dense, sparse, clicks = examples(seed=0)
    rankers: dict[str, freshet.torch.Ranker] = {}

    def scores() -> dict[str, torch.Tensor]:
        for region, reader in readers.items():
            if region not in rankers and all(reader.lookup(table, [0]).found[0] for table in ("bottom", "top")):
                rankers[region] = make_ranker(reader)
        return {region: ranker(dense, sparse) for region, ranker in rankers.items()}

    while not ranks.join(timeout=1):
        for region, logits in scores().items():
            print(
                f"{region} serves a loss of {torch.nn.functional.binary_cross_entropy_with_logits(logits, clicks):.3f}"
            )
    trained, deadline = torch.load(cluster.folder / "scores-0.pt"), time.monotonic() + 60
    for region in readers:
        while not torch.equal(scores().get(region, torch.empty(0)), trained):
            if time.monotonic() > deadline:
                sys.exit(f"{region} does not score as the trainer does")
            time.sleep(0.2)
        print(f"{region} gives the trainer's {len(trained)} scores, bit for bit")


def main() -> None:
    os.environ |= {"GLOO_SOCKET_IFNAME": "lo0" if sys.platform == "darwin" else "lo", "OMP_NUM_THREADS": "1"}
    torch.set_num_threads(1)  # as in the ranks. Other numbers of threads may add in another order.
    tables: list[dict[str, object]] = [{"name": name, "format": "fp32", "dimension": DIMENSION} for name in TABLES]
    tables += [{"name": name, "format": "fp32", "dense": True} for name in ("bottom", "top")]
    with (
        Cluster(tables, regions=["east", "west"]) as cluster,
        freshet.Reader(cluster.relays_of("east")) as east,
        freshet.Reader(cluster.relays_of("west")) as west,
    ):
        arguments = cluster.origin_addresses, cluster.folder
        ranks = torch.multiprocessing.spawn(train, arguments, RANKS, join=False, daemon=True)  # type: ignore[attr-defined, no-untyped-call]
        serve(cluster, {"east": east, "west": west}, ranks)


if __name__ == "__main__":
    main()
