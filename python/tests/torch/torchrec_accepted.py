"""One of two ranks. Each sharded collection either gives its stand-in's output, in order, or is refused by attach."""

import datetime
import sys
import time
from dataclasses import dataclass

import pytest
import torch
import torch.distributed as dist
import torchrec
from fbgemm_gpu.split_embedding_configs import EmbOptimType
from fbgemm_gpu.split_table_batched_embeddings_ops_training import EmainplaceModeDefinition
from torch import nn
from torchrec.distributed import DistributedModelParallel, sharding_plan
from torchrec.distributed.embedding import EmbeddingCollectionSharder
from torchrec.distributed.embeddingbag import EmbeddingBagCollectionSharder
from torchrec.distributed.mc_embeddingbag import ManagedCollisionEmbeddingBagCollectionSharder
from torchrec.distributed.types import ShardingPlan
from torchrec.modules import mc_modules
from torchrec.modules.mc_embedding_modules import ManagedCollisionEmbeddingBagCollection

import freshet.torchrec
from freshet.torchrec.by_column import host_group
from freshet.torchrec.tables import ShardedTable

NAMES, META = ["first", "second"], torch.device("meta")
WAYS = {
    "rank 0": sharding_plan.table_wise(0, compute_kernel="fused"),
    "rank 1": sharding_plan.table_wise(1, compute_kernel="fused"),
    "row": sharding_plan.row_wise(compute_kernel="fused"),
    "column": sharding_plan.column_wise([0, 1], compute_kernel="fused"),
    "host's rows": sharding_plan.table_row_wise(0),
    "copied": sharding_plan.data_parallel(),
}


@dataclass
class Case:
    ways: tuple[str, ...]  # none for what the default planner picks
    poolings: tuple[str, ...] = ("SUM", "SUM")  # none for an EmbeddingCollection
    weighted: bool = False
    raw_ids: bool = False
    shared_feature: bool = False
    optimizer: str = "EXACT_SGD"
    refusal: str = ""


MIXED, BY_ROW = ("MEAN", "SUM"), ("row", "row")
CASES = {
    "order": [
        *(
            Case((way, way), ()) for way in WAYS if way not in ("copied", "host's rows")
        ),  # which TorchRec cannot run here
        Case(("rank 0", "rank 1"), ()),
        Case(("rank 1", "rank 0"), (), refusal=r"in the order \['second', 'first'\]"),
    ],
    "means": [
        *(Case((way, way), MIXED, refusal="not row_wise" if way == "host's rows" else "") for way in WAYS),
        Case(("rank 0", "rank 1"), MIXED, weighted=True),
        Case(("rank 0", "row"), MIXED),
        Case((), MIXED),
        Case(BY_ROW, ("MEAN", "MEAN"), shared_feature=True),
        Case(BY_ROW, MIXED, weighted=True, refusal="sum of their weights"),
        Case(("row", "rank 0"), MIXED, refusal="not row_wise"),
        Case(BY_ROW, MIXED, shared_feature=True, refusal="shared feature"),
    ],
    "weights": [
        *(Case((way, way), weighted=True) for way in WAYS),
        Case(BY_ROW, MIXED, raw_ids=True),
        Case(BY_ROW, raw_ids=True, weighted=True, refusal="drops the weights"),
    ],
    "optimizers": [
        Case(("rank 0", way), optimizer=optimizer)
        for optimizer in ("EXACT_ADAGRAD", "EXACT_ROWWISE_ADAGRAD", "EMAINPLACE_ROWWISE_ADAGRAD")
        for way in ("row", "column")
    ],
}


def collection_of(case):
    features = [[NAMES[0] if case.shared_feature else name] for name in NAMES]
    if not case.poolings:
        configs = [torchrec.EmbeddingConfig(200, 8, name, feature_names=[name]) for name in NAMES]
        return torchrec.EmbeddingCollection(configs, device=META)
    configs = [
        torchrec.EmbeddingBagConfig(200, 8, name, feature_names=names, pooling=torchrec.PoolingType[pooling])
        for name, names, pooling in zip(NAMES, features, case.poolings, strict=True)
    ]
    bags = torchrec.EmbeddingBagCollection(configs, case.weighted, META)
    if not case.raw_ids:
        return bags
    slots = {
        name: mc_modules.MCHManagedCollisionModule(200, META, mc_modules.LFU_EvictionPolicy(), 2) for name in NAMES
    }
    return ManagedCollisionEmbeddingBagCollection(bags, mc_modules.ManagedCollisionCollection(slots, configs))


def shard(case, **more_options):
    options = {"optimizer": EmbOptimType[case.optimizer], "learning_rate": 0.1, **more_options}
    if case.optimizer.startswith("EMA"):
        options["emainplace_mode"] = EmainplaceModeDefinition(2, 0, 0.6)
    sharder = (EmbeddingBagCollectionSharder if case.poolings else EmbeddingCollectionSharder)(options)
    if case.raw_ids:
        sharder = ManagedCollisionEmbeddingBagCollectionSharder(sharder)
    model = nn.Sequential(collection_of(case))
    if not case.ways:
        return DistributedModelParallel(model, device=torch.device("cpu"), sharders=[sharder])
    ways = {name: WAYS[way] for name, way in zip(NAMES, case.ways, strict=True)}
    plan = ShardingPlan({"0": sharding_plan.construct_module_sharding_plan(model[0], ways, sharder, 2, 2, "cpu")})
    return DistributedModelParallel(model, device=torch.device("cpu"), plan=plan, sharders=[sharder])


def output_of(model, case, seed, *, apart=1):
    random = torch.Generator().manual_seed(seed)
    lengths = torch.randint(1, 5, (2 * 16,), generator=random)
    ids = apart * torch.randint(200, (int(lengths.sum()),), generator=random)
    weights = 5 * torch.rand(len(ids), generator=random) if case.weighted else None
    output = model(torchrec.KeyedJaggedTensor(NAMES[::-1], ids, lengths=lengths, weights=weights))
    values = (output[0] if case.raw_ids else output).values()
    return values if case.poolings else torch.cat([each.values() for each in values])


def wait_until_loaded(reader, tables):
    """Hosts refuse a table until its first publish has arrived."""
    deadline = time.monotonic() + 60
    while True:
        try:
            return [reader.lookup(table, range(200)) for table in tables]
        except freshet.UnansweredError as error:
            if "still being loaded" not in str(error) or time.monotonic() > deadline:
                raise
            time.sleep(0.05)


def scores_alike(served, case, wanted):
    """Until this trainer's receipt arrives, the tables may have rows of the last case, and so have its options."""
    try:
        return torch.allclose(output_of(served, case, 0), wanted, atol=1e-5)
    except ValueError as error:
        if "and its trainer" not in str(error):
            raise
        return False


def compare(case, publisher, reader):
    trained, tables = shard(case), {name: name for name in NAMES}
    if case.refusal:
        with pytest.raises(ValueError, match=case.refusal):
            freshet.torchrec.attach(publisher, trained, tables, extra_rows="delete")
        return
    served = freshet.torchrec.stand_in(reader, collection_of(case))
    assert dict(getattr(served, "collection", served)._facts()) == {
        name: ShardedTable(trained, name).facts() for name in NAMES
    }
    with freshet.torchrec.attach(
        publisher, trained, tables, every=0.05, extra_rows="delete", other_run="replace"
    ) as mirror:
        for step in range(1, 6):
            with mirror.step():
                output_of(trained, case, 2 * step + dist.get_rank()).sin().mean().backward()
        with torch.no_grad():
            wanted, deadline = output_of(trained.eval(), case, 0), time.monotonic() + 60
        wait_until_loaded(reader, NAMES)
        while not scores_alike(served, case, wanted):  # before any flush
            assert time.monotonic() < deadline, case
            time.sleep(0.05)
    dist.barrier()


def make_groups_after_one_replica_has_attached():
    own = [dist.new_group([0]), dist.new_group([1])][dist.get_rank()]
    if dist.get_rank() == 0:
        host_group(own)
    dist.barrier()
    dist.barrier(dist.new_group(backend="gloo", timeout=datetime.timedelta(seconds=30)))


def flush_alone(origins):
    """Rank 1 joins in only after rank 0's flushes have timed out, and then both close."""
    trained, tables = shard(Case(("column", "column"))), {name: name for name in NAMES}
    with (
        freshet.Publisher(origins, f"rank-{dist.get_rank()}") as publisher,
        freshet.torchrec.attach(publisher, trained, tables, extra_rows="delete", other_run="replace") as mirror,
    ):
        for _ in range(2 if dist.get_rank() == 0 else 0):
            with pytest.raises(TimeoutError, match="flush on all"):
                mirror.flush(timeout=0.2)
        dist.monitored_barrier(timeout=datetime.timedelta(seconds=60))


def main(rank, topic, folder, relay, *origins):
    dist.init_process_group("gloo", init_method=f"file://{folder}/store", rank=int(rank), world_size=2)
    torch.manual_seed(0)
    if topic == "replicas":
        make_groups_after_one_replica_has_attached()
    elif topic == "alone":
        flush_alone(origins)
    else:
        with freshet.Publisher(origins, f"rank-{rank}") as publisher, freshet.Reader(relay, timeout=60) as reader:
            for case in CASES[topic]:
                compare(case, publisher, reader)
    dist.destroy_process_group()


if __name__ == "__main__":
    main(*sys.argv[1:])
