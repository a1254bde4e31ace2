"""One of two ranks that train a real sharded TorchRec model on the CPU. test_torchrec.py runs it."""

import sys
from pathlib import Path

import torch
import torch.distributed as dist
import torchrec
from torch import nn
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.embedding import EmbeddingCollectionSharder
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.model_tracker.types import DeltaTrackerConfig, TrackingMode
from torchrec.distributed.types import ShardedTensor, ShardingPlan

import freshet.torchrec

ROWS = 200
#: Each table's features. Two tables share one, and one table has two.
BAGS = {
    "by_row": ["a", "b"],
    "by_table": ["c"],
    "copied": ["d"],
    "first_sharer": ["e"],
    "second_sharer": ["e"],
    "by_column": ["f"],
}
#: With no table of its own, a rank's tracker would divide by zero in EMBEDDING mode.
SEQUENCES = {"by_row": ["a", "b"], "by_table": ["c"], "first_sharer": ["e"], "by_column": ["f"]}


class Model(nn.Module):
    def __init__(self, pooled):
        super().__init__()
        config = torchrec.EmbeddingBagConfig if pooled else torchrec.EmbeddingConfig
        collection = torchrec.EmbeddingBagCollection if pooled else torchrec.EmbeddingCollection
        self.tables = BAGS if pooled else SEQUENCES
        configs = [config(ROWS, 8, name=name, feature_names=features) for name, features in self.tables.items()]
        self.sparse = collection(configs, device=torch.device("meta"))
        self.tower = nn.Linear(8, 1)
        self.pooled = pooled

    def forward(self, features):
        found = self.sparse(features)
        rows = found.values().view(-1, 8) if self.pooled else torch.cat([each.values() for each in found.values()])
        return (self.tower(rows) - 1).square().mean()


def shard(model):
    sharder = (EmbeddingBagCollectionSharder if model.pooled else EmbeddingCollectionSharder)({"learning_rate": 0.1})
    ways = {
        "by_row": sharding_plan.row_wise(compute_kernel="fused"),
        "by_table": sharding_plan.table_wise(rank=1, compute_kernel="fused"),
        "by_column": sharding_plan.column_wise(ranks=[0, 1], compute_kernel="fused"),
        "copied": sharding_plan.data_parallel(),
        "first_sharer": sharding_plan.table_wise(rank=0, compute_kernel="fused"),
        "second_sharer": sharding_plan.table_wise(rank=1, compute_kernel="fused"),
    }
    plan = sharding_plan.construct_module_sharding_plan(
        model.sparse, {name: ways[name] for name in model.tables}, sharder, 2, 2, "cpu"
    )
    return DistributedModelParallel(
        model, device=torch.device("cpu"), plan=ShardingPlan({"sparse": plan}), sharders=[sharder]
    )


def batch(model):
    keys = sorted({feature for features in model.tables.values() for feature in features})
    lengths = torch.full((len(keys) * 2,), 2)
    return torchrec.KeyedJaggedTensor(keys, torch.randint(ROWS, (int(lengths.sum()),)), lengths=lengths)


def gather(weight):
    if not isinstance(weight, ShardedTensor):
        return weight
    whole = torch.zeros(weight.shape)
    for piece in weight.local_shards():
        start, column = piece.metadata.shard_offsets
        whole[start : start + len(piece.tensor), column : column + piece.tensor.shape[1]] = piece.tensor
    dist.all_reduce(whole)
    return whole


def main(rank, kind, folder, origins):
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=rank, world_size=2)
    torch.manual_seed(rank)
    model = Model(pooled=kind == "pooled")
    sharded = shard(model)
    if not model.pooled:  # In this mode the tracker hands out rows as they were before they changed.
        sharded.init_torchrec_delta_tracker(DeltaTrackerConfig(TrackingMode.EMBEDDING, ["other", "freshet"]))
    optimizer = torch.optim.SGD(sharded.parameters(), lr=0.1)
    tables = {name: name for name in model.tables} | {"tower": model.tower}
    with (
        freshet.Publisher(origins, f"rank-{rank}") as publisher,
        freshet.torchrec.attach(
            publisher, sharded, tables, every=0, any_column_order=True, other_run="replace"
        ) as mirror,
    ):
        mirror.flush()
        sharded.load_state_dict(doubled(sharded.state_dict()))
        mirror.flush()
        with mirror.step():
            sharded.load_state_dict(doubled(sharded.state_dict()))
        mirror.flush()
        for _ in range(20):
            with mirror.step():
                optimizer.zero_grad()
                sharded(batch(model)).backward()
                optimizer.step()
    state = {key.split(".")[-2]: weight for key, weight in model.sparse.state_dict().items()}
    weights = {name: gather(weight) for name, weight in state.items() if name in tables}
    torch.save(weights | {"tower": model.tower.state_dict()}, folder / f"{rank}.pt")
    dist.destroy_process_group()


def doubled(state):
    for weight in state.values():
        for tensor in [s.tensor for s in weight.local_shards()] if isinstance(weight, ShardedTensor) else [weight]:
            tensor.detach().mul_(2)
    return state


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2], Path(sys.argv[3]), sys.argv[4:])
