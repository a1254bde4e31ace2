"""Measures what a mirror adds to a training step, against a cluster on this machine. It needs the torch extra.

Each step looks up 4,096 rows of 64 weights, and feeds them to a tower of 80,000. Popular rows come far more often.
"""

import argparse
import contextlib
import functools
import time
from collections.abc import Callable
from typing import Any

import numpy as np
import torch
from torch import nn

import freshet.torch
from freshet.local import Cluster

BATCH, DIMENSION = 4096, 64


class Trainer(nn.Module):
    def __init__(self, kind: str, rows: int, device: str) -> None:
        super().__init__()
        self.kind, self.device = kind, device
        self.tower = nn.Sequential(
            nn.Linear(DIMENSION, 256), nn.ReLU(), nn.Linear(256, 256), nn.ReLU(), nn.Linear(256, 1)
        ).to(device)
        popular = rows ** np.random.default_rng(0).random((1000, BATCH))  # Zipf's law
        self.batches = torch.randperm(rows)[torch.from_numpy(popular).long() - 1].to(device)
        self.steps = 0
        self.table: Any
        if kind == "torchrec":
            self.table = sharded_table(rows)
            self.optimizer: torch.optim.Optimizer = torch.optim.SGD(self.tower.parameters(), lr=0.01)
        else:
            self.table = nn.EmbeddingBag(rows, DIMENSION, sparse=kind == "sparse", device=device)
            self.optimizer = (torch.optim.SGD if kind == "sparse" else torch.optim.Adam)(self.parameters(), lr=0.01)

    def step(self, block: Callable[[], contextlib.AbstractContextManager[None]]) -> None:
        self.steps += 1
        ids = self.batches[self.steps % len(self.batches)]
        with block():
            self.optimizer.zero_grad()
            (self(ids) - (ids[::8, None] % 2)).square().mean().backward()
            self.optimizer.step()

    def forward(self, ids: torch.Tensor) -> Any:
        if self.kind != "torchrec":
            return self.tower(self.table(ids.view(-1, 8)))
        import torchrec

        features = torchrec.KeyedJaggedTensor(["f"], ids, lengths=torch.full((BATCH // 8,), 8))
        return self.tower(self.table(features).values())

    def attach(self, publisher: freshet.Publisher, table: str) -> Any:
        if self.kind != "torchrec":
            modules = {table: self.table, "tower": self.tower}
            return freshet.torch.attach(publisher, self.optimizer, modules, other_run="replace")
        from freshet.torchrec import attach

        return attach(publisher, self.table, {table: "t", "tower": self.tower}, other_run="replace")

    def milliseconds(self, seconds: float, block: Any = contextlib.nullcontext) -> tuple[float, float]:
        """A step's mean time, and its longest."""
        times = [time.perf_counter()]
        while times[-1] - times[0] < seconds:
            self.step(block)
            times.append(time.perf_counter())
        if self.device != "cpu":
            torch.cuda.synchronize()
        return 1000 * (time.perf_counter() - times[0]) / (len(times) - 1), 1000 * float(np.diff(times).max())


@functools.cache
def start_one_rank() -> None:
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)  # type: ignore[attr-defined]


def sharded_table(rows: int) -> Any:
    import torchrec
    from torchrec.distributed import DistributedModelParallel, embeddingbag, sharding_plan, types

    start_one_rank()
    config = torchrec.EmbeddingBagConfig(rows, DIMENSION, name="t", feature_names=["f"])
    bags = torchrec.EmbeddingBagCollection([config], device=torch.device("meta"))
    sharder = embeddingbag.EmbeddingBagCollectionSharder({"learning_rate": 0.01})
    way = {"t": sharding_plan.table_wise(rank=0, compute_kernel="fused")}
    plan = types.ShardingPlan({"0": sharding_plan.construct_module_sharding_plan(bags, way, sharder, 1, 1, "cpu")})
    return DistributedModelParallel(nn.Sequential(bags), device=torch.device("cpu"), plan=plan, sharders=[sharder])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--kinds", nargs="+", default=["sparse", "adam"], help="sparse, adam, or torchrec on the CPU")
    parser.add_argument("--rows", nargs="+", type=int, default=[20_000, 1_000_000])
    parser.add_argument("--seconds", type=float, default=10)
    arguments = parser.parse_args()
    tables = [{"name": f"t{rows}", "format": "fp16", "dimension": DIMENSION} for rows in arguments.rows]
    tables.append({"name": "tower", "format": "fp32", "dense": True})
    with Cluster(tables, budget="10Mbps") as cluster, freshet.Publisher(cluster.origin_addresses, "bench") as publisher:
        print("kind            rows  plain ms  mirrored ms  longest ms  attach s  published rows/s")
        for kind in arguments.kinds:
            for rows in arguments.rows:
                trainer = Trainer(kind, rows, arguments.device)
                trainer.milliseconds(1)
                plain, _ = trainer.milliseconds(arguments.seconds / 2)
                start = time.perf_counter()
                with trainer.attach(publisher, f"t{rows}") as mirror:
                    attaching = time.perf_counter() - start
                    mirror.flush(None)
                    before, block = mirror.published, mirror.step if kind == "torchrec" else contextlib.nullcontext
                    mean, longest = trainer.milliseconds(arguments.seconds, block)
                    rate = (mirror.published - before) / arguments.seconds
                print(f"{kind:9}{rows:11,}{plain:10.2f}{mean:13.2f}{longest:12.0f}{attaching:10.1f}{rate:18,.0f}")


if __name__ == "__main__":
    main()
