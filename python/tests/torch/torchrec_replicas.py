"""A DMPCollection on the CPU. test_torchrec_untracked.py runs it with -O, since TorchRec asserts that it has a GPU."""

import sys

import pytest
import torch
import torch.distributed as dist
from torchrec.distributed import sharding_plan
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.model_parallel import DMPCollection
from torchrec.distributed.types import ShardingPlan
from torchrec_untracked import Model

import freshet.torchrec


def main(folder, origins):
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=0, world_size=1)
    model, sharder = Model(managed=False), EmbeddingBagCollectionSharder()
    ways = {name: sharding_plan.data_parallel() for name in ("one", "two")}
    plan = ShardingPlan(
        {"sparse": sharding_plan.construct_module_sharding_plan(model.sparse, ways, sharder, 1, 1, "cpu")}
    )
    sharded = DMPCollection(model, torch.device("cpu"), plan, 1, 1, dist.group.WORLD, sharders=[sharder])
    with freshet.Publisher(origins, "rank-0") as publisher, pytest.raises(ValueError, match="DMPCollection"):
        freshet.torchrec.attach(publisher, sharded, {"one": "one"}).close()
    dist.destroy_process_group()


if __name__ == "__main__":
    main(sys.argv[1], sys.argv[2:])
