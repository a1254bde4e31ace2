"""One of two ranks that train a table under managed collisions. test_torchrec_collections.py runs it."""

import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist
import torchrec
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.mc_embeddingbag import ManagedCollisionEmbeddingBagCollectionSharder
from torchrec.distributed.types import ShardingPlan
from torchrec.modules import mc_modules
from torchrec.modules.mc_embedding_modules import ManagedCollisionEmbeddingBagCollection

import freshet.torchrec


def managed_bags(device):
    device = torch.device(device)
    configs = [torchrec.EmbeddingBagConfig(100, 8, name="shops", feature_names=["shop"])]
    slots = mc_modules.MCHManagedCollisionModule(100, device, mc_modules.LRU_EvictionPolicy(), 2)
    collisions = mc_modules.ManagedCollisionCollection({"shops": slots}, configs)
    return ManagedCollisionEmbeddingBagCollection(torchrec.EmbeddingBagCollection(configs, device=device), collisions)


def shops(ids):
    return torchrec.KeyedJaggedTensor(["shop"], ids, lengths=torch.ones_like(ids))


def ids_with_slots(collection):
    ids = collection._managed_collision_collection._managed_collision_modules["shops"]._mch_sorted_raw_ids
    return {id % 2**64 for id in ids.tolist()} - {2**63 - 1}


def main(rank, folder, origins):
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=rank, world_size=2)
    freshet.mirror._SWEEP_PERIOD = 1e9  # so that only the marks are left
    torch.manual_seed(0)
    ids = torch.cat([torch.randint(-(2**63), 2**63 - 1, (300,)), torch.tensor([0, 1, 2**62 - 1, 2**62])])
    torch.manual_seed(1 + rank)
    bags, sharder = managed_bags("meta"), ManagedCollisionEmbeddingBagCollectionSharder()
    plan = sharding_plan.construct_module_sharding_plan(
        bags, {"shops": sharding_plan.row_wise(compute_kernel="fused")}, sharder, 2, 2, "cpu"
    )
    model = DistributedModelParallel(
        bags, device=torch.device("cpu"), plan=ShardingPlan({"": plan}), sharders=[sharder]
    )
    with (
        freshet.Publisher(origins, f"rank-{rank}") as publisher,
        freshet.torchrec.attach(publisher, model, {"shops": "shops"}, every=0.05) as mirror,
    ):
        [shard], whole_copies = mirror._embeddings, []
        mark_all, shard.mark_all = shard.mark_all, lambda: whole_copies.append(mark_all())
        for _ in range(40):
            with mirror.step():
                model(shops(ids[torch.randint(len(ids), (15,))]))[0].values().square().sum().backward()
        assert whole_copies == []  # An eviction marks only its own slots.
        while mirror.behind:
            time.sleep(0.02)
        unflushed = mirror.published
    assert mirror.published == unflushed
    rows = model.eval()(shops(ids))[0].values()
    torch.save({"ids": ids, "rows": rows, "slots": ids_with_slots(model.module)}, folder / f"{rank}.pt")
    dist.destroy_process_group()


if __name__ == "__main__":
    main(int(sys.argv[1]), Path(sys.argv[2]), sys.argv[3:])
