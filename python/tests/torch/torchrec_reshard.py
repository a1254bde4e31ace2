"""One of two ranks, which mark tables and move one, with no flush. test_torchrec_untracked.py runs it."""

import sys
import time

import numpy as np
import pytest
import torch
import torch.distributed as dist
import torchrec
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.types import EmbeddingModuleShardingPlan, ShardingPlan
from torchrec_accepted import wait_until_loaded
from torchrec_untracked import ROWS, Model

import freshet.mirror
import freshet.torchrec

TABLES = {"one": "one", "two": "two"}
SHARDER = EmbeddingBagCollectionSharder({"learning_rate": 0.1})


def place(**ranks):
    ways = {name: sharding_plan.table_wise(rank=rank, compute_kernel="fused") for name, rank in ranks.items()}
    return sharding_plan.construct_module_sharding_plan(Model(managed=False).sparse, ways, SHARDER, 2, 2, "cpu")


def train(mirror, sharded):
    for _ in range(3):
        with mirror.step():
            ids, lengths = torch.randint(ROWS, (16,)), torch.full((8,), 2)
            sharded(torchrec.KeyedJaggedTensor(list(TABLES), ids, lengths=lengths)).backward()


def wait_until_served(reader, model):
    deadline = time.monotonic() + 60
    wait_until_loaded(reader, TABLES)
    for key, weight in model.sparse.state_dict().items():
        for shard in weight.local_shards():
            while not np.array_equal(reader.lookup(key.split(".")[-2], range(ROWS)).weights(), shard.tensor):
                assert time.monotonic() < deadline, key
                time.sleep(0.05)


def main(rank, folder, relay, origins):
    freshet.mirror._SWEEP_PERIOD = 1e9  # so that only the marks are left
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=rank, world_size=2)
    model, plan = Model(managed=False), ShardingPlan({"sparse": place(one=0, two=0)})
    sharded = DistributedModelParallel(model, device=torch.device("cpu"), plan=plan, sharders=[SHARDER])
    with freshet.Publisher(origins, f"rank-{rank}") as publisher, freshet.Reader(relay, timeout=60) as reader:
        mirror = freshet.torchrec.attach(publisher, sharded, TABLES, every=0.05, other_run="replace")
        train(mirror, sharded)
        mirror.mark("one")
        with pytest.raises(ValueError, match="unknown table"):
            mirror.mark("three")
        wait_until_served(reader, model)

        moved = EmbeddingModuleShardingPlan({"one": place(one=1, two=0)["one"]})
        sharded.reshard({"sparse": (0.0, moved)}, "sparse")
        time.sleep(freshet.torchrec.kernels._LOOK_EVERY)
        with pytest.raises(ValueError, match="sharded anew"), mirror.step():
            pass
        with pytest.raises(ValueError, match="sharded anew"):
            mirror.close()
        dist.barrier()

        with pytest.raises(ValueError, match="columns come in the order"):  # Rank 0's table now comes first.
            freshet.torchrec.attach(publisher, sharded, TABLES)
        with freshet.torchrec.attach(publisher, sharded, TABLES, every=0.05, any_column_order=True) as mirror:
            mirror.flush()
            train(mirror, sharded)
            wait_until_served(reader, model)
    dist.barrier()
    dist.destroy_process_group()


if __name__ == "__main__":
    main(int(sys.argv[1]), sys.argv[2], sys.argv[3], sys.argv[4:])
