"""Measures what a mirror adds to a step of TorchRec's DLRM, and how far it stays behind. It needs TorchRec.

The model has the layers of the Criteo Kaggle setting: 13-512-256-64 below, and 512-256-1 on top. Each example has one
id for each table, drawn by Zipf's law. Two like models take turns, one plain and one mirrored. The cluster runs
under TLS on the later half of this process's cores, and the trainer with one thread on the first half.
"""

import argparse
import contextlib
import os
import statistics
import time
from typing import Any

import numpy as np
import torch
import torchrec
from torch import nn
from torchrec.distributed import DistributedModelParallel, embeddingbag, sharding_plan, types
from torchrec.models.dlrm import DLRM

import freshet.torchrec
from freshet.local import Cluster


class Trainer:
    def __init__(self, names: list[str], rows: int, dimension: int, batch: int) -> None:
        configs = [torchrec.EmbeddingBagConfig(rows, dimension, name=name, feature_names=[name]) for name in names]
        bags = torchrec.EmbeddingBagCollection(configs, device=torch.device("meta"))
        self.model = DLRM(bags, 13, [512, 256, dimension], [512, 256, 1])
        sharder = embeddingbag.EmbeddingBagCollectionSharder({"learning_rate": 10.0})
        ways = dict.fromkeys(names, sharding_plan.table_wise(rank=0, compute_kernel="fused"))
        plan = sharding_plan.construct_module_sharding_plan(bags, ways, sharder, 1, 1, "cpu")
        plans = types.ShardingPlan({"sparse_arch.embedding_bag_collection": plan})
        self.sharded = DistributedModelParallel(self.model, device=torch.device("cpu"), plan=plans, sharders=[sharder])
        self._optimizer = torch.optim.SGD(self.sharded.parameters(), lr=0.01)
        self._names, self._batch, self._shuffle = names, batch, torch.randperm(rows)

    def run(self, seconds: float, mirror: Any = None) -> tuple[float, float]:
        """Returns a step's mean time, and the most that the mirror was behind."""
        times, behind, end = [], 0.0, time.perf_counter() + seconds
        while time.perf_counter() < end:
            ids = self._shuffle[(len(self._shuffle) ** torch.rand(len(self._names) * self._batch)).long() - 1]
            features = torchrec.KeyedJaggedTensor(self._names, ids, lengths=torch.ones_like(ids))
            dense, labels = torch.randn(self._batch, 13), (ids[: self._batch, None] % 2).float()
            start = time.perf_counter()
            with mirror.step() if mirror else contextlib.nullcontext():
                self._optimizer.zero_grad()
                nn.functional.binary_cross_entropy_with_logits(self.sharded(dense, features), labels).backward()  # type: ignore[no-untyped-call]
                self._optimizer.step()
            times.append(time.perf_counter() - start)
            behind = max(behind, getattr(mirror, "behind", 0))
        return statistics.mean(times), behind

    def check_served(self, reader: freshet.Reader) -> None:
        weights = self.model.sparse_arch.embedding_bag_collection.state_dict()
        ids, deadline = self._shuffle[:2000], time.monotonic() + 300
        for name in self._names:
            rows = weights[f"embedding_bags.{name}.weight"].local_shards()[0].tensor[ids]
            while not np.array_equal(reader.lookup(name, ids).weights(), rows.half().float()):
                if time.monotonic() > deadline:
                    raise SystemExit(f"the region does not have the trainer's rows of {name}")
                time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option, default in {"tables": 26, "rows": 100_000, "dimension": 64, "batch": 2048, "turns": 3}.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--seconds", type=float, default=6, help="of each turn")
    arguments = parser.parse_args()
    names = [f"t{number}" for number in range(arguments.tables)]
    tables = [{"name": name, "format": "fp16", "dimension": arguments.dimension} for name in names]
    tables += [{"name": name, "format": "fp32", "dense": True} for name in ("bottom", "top")]
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[len(cores) // 2 :])
    with Cluster(tables, tls=True) as cluster:
        os.sched_setaffinity(0, cores[: len(cores) // 2])
        torch.set_num_threads(1)
        torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)  # type: ignore[attr-defined]
        plain, mirrored = (Trainer(names, arguments.rows, arguments.dimension, arguments.batch) for _ in range(2))
        sources = {name: name for name in names} | {
            "bottom": mirrored.model.dense_arch,
            "top": mirrored.model.over_arch,
        }
        with (
            freshet.Publisher(cluster.origin_addresses, "bench", tls=cluster.credentials("trainer")) as publisher,
            freshet.Reader(cluster.relay_addresses, tls=cluster.credentials("reader")) as reader,
            freshet.torchrec.attach(publisher, mirrored.sharded, sources) as mirror,
        ):
            plain.run(1)
            mirrored.run(2, mirror)
            ratios = []
            for _ in range(arguments.turns):
                mirror.flush(None)
                without, _ = plain.run(arguments.seconds)
                before = mirror.published
                mean, behind = mirrored.run(arguments.seconds, mirror)
                ratios.append(mean / without)
                print(
                    f"plain {1000 * without:.2f} ms, mirrored {1000 * mean:.2f} ms: {ratios[-1]:.3f}. At most "
                    f"{behind:.2f} s behind, at {(mirror.published - before) / arguments.seconds:,.0f} rows a second"
                )
            mirrored.check_served(reader)  # with no flush, so that the marks are checked
    print(f"median ratio {statistics.median(ratios):.3f}")


if __name__ == "__main__":
    main()
