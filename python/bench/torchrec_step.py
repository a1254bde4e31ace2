"""Measures what a mirror adds to a step of TorchRec's DLRM, and how far it stays behind. It needs TorchRec.

The model has the layers of the Criteo Kaggle setting: 13-512-256-64 below, and 512-256-1 on top. Each example has one
id for each table, drawn by Zipf's law.

Two trainers run at the same time, each in a process with one thread and a quarter of the cores. One is mirrored, and
then the other. So a machine whose speed drifts slows both alike, and a process that happens to be faster favours
neither side. The cluster runs under TLS on the other half of the cores.
"""

import argparse
import contextlib
import math
import multiprocessing
import os
import statistics
import time
from concurrent.futures import ProcessPoolExecutor
from threading import Barrier
from typing import Any, NamedTuple

import numpy as np
import torch
import torchrec
from torch import nn
from torchrec.distributed import DistributedModelParallel, embeddingbag, sharding_plan, types
from torchrec.models.dlrm import DLRM

import freshet.torchrec
from freshet.local import Cluster


class Turn(NamedTuple):
    #: A step's mean seconds.
    step: float
    most_behind: float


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

    def run(self, seconds: float, mirror: Any = None) -> Turn:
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
        return Turn(statistics.mean(times), behind)

    def check_served(self, reader: freshet.Reader) -> None:
        weights = self.model.sparse_arch.embedding_bag_collection.state_dict()
        ids, deadline = self._shuffle[:2000], time.monotonic() + 300

        def is_served(name: str, rows: torch.Tensor) -> bool:
            try:
                return np.array_equal(reader.lookup(name, ids).weights(), rows.half().float())
            except freshet.UnansweredError:  # until the table's first publish has arrived
                return False

        for name in self._names:
            rows = weights[f"embedding_bags.{name}.weight"].local_shards()[0].tensor[ids]
            while not is_served(name, rows):
                if time.monotonic() > deadline:
                    raise SystemExit(f"the region does not have the trainer's rows of {name}")
                time.sleep(0.2)


class Addresses(NamedTuple):
    origins: list[str]
    relays: list[str]
    tls: Any


def table_names(number: int, arguments: argparse.Namespace) -> list[str]:
    return [f"t{number}_{table}" for table in range(arguments.tables)]


def train(
    number: int, cores: list[int], cluster: Addresses, together: Barrier, arguments: argparse.Namespace
) -> list[list[Turn]]:
    """Returns one trainer's turns in each half of the run. It is mirrored in the half that has its number."""
    for thread in os.listdir("/proc/self/task"):
        os.sched_setaffinity(int(thread), cores)
    torch.set_num_threads(1)
    torch.distributed.init_process_group("gloo", store=torch.distributed.HashStore(), rank=0, world_size=1)  # type: ignore[attr-defined]
    names = table_names(number, arguments)
    trainer = Trainer(names, arguments.rows, arguments.dimension, arguments.batch)

    def take_turns(mirror: Any) -> list[Turn]:
        together.wait()
        trainer.run(3, mirror)
        turns = [trainer.run(arguments.seconds, mirror) for _ in range(arguments.turns)]
        together.wait()
        return turns

    def mirrored_turns() -> list[Turn]:
        towers = {f"bottom{number}": trainer.model.dense_arch, f"top{number}": trainer.model.over_arch}
        with (
            freshet.Publisher(cluster.origins, f"bench-{number}", tls=cluster.tls) as publisher,
            freshet.torchrec.attach(
                publisher, trainer.sharded, {name: name for name in names} | towers, other_run="replace"
            ) as mirror,
        ):
            mirror.flush(None)
            turns = take_turns(mirror)
            with freshet.Reader(cluster.relays, tls=cluster.tls) as reader:
                trainer.check_served(reader)  # with no flush, so that the marks are checked
        return turns

    try:
        return [mirrored_turns() if half == number else take_turns(None) for half in range(2)]
    except BaseException:
        together.abort()
        raise


def report(halves: list[tuple[list[Turn], list[Turn]]]) -> None:
    """Each half has the mirrored trainer's turns, and the plain one's."""
    means, variances = [], []
    for mirrored, plain in halves:
        logs = [math.log(one.step / other.step) for one, other in zip(mirrored, plain, strict=True)]
        means.append(statistics.mean(logs))
        variances.append(statistics.variance(logs) / len(logs))
        print(
            f"plain {1000 * statistics.mean(turn.step for turn in plain):.1f} ms, "
            f"mirrored {1000 * statistics.mean(turn.step for turn in mirrored):.1f} ms, "
            f"at most {max(turn.most_behind for turn in mirrored):.2f} s behind"
        )
    ratio = math.exp(statistics.mean(means))
    print(f"ratio {ratio:.3f} ± {ratio * math.sqrt(sum(variances)):.3f} (two standard errors)")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option, default in {"tables": 26, "rows": 100_000, "dimension": 64, "batch": 2048, "turns": 12}.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--seconds", type=float, default=2, help="of each turn")
    arguments = parser.parse_args()
    names = table_names(0, arguments) + table_names(1, arguments)
    tables = [{"name": name, "format": "fp16", "dimension": arguments.dimension} for name in names]
    tables += [{"name": name, "format": "fp32", "dense": True} for name in ("bottom0", "top0", "bottom1", "top1")]
    quarters = [part.tolist() for part in np.array_split(sorted(os.sched_getaffinity(0)), 4)]
    os.sched_setaffinity(0, quarters[2] + quarters[3])
    spawn = multiprocessing.get_context("spawn")
    with spawn.Manager() as manager, Cluster(tables, tls=True) as cluster, ProcessPoolExecutor(2, spawn) as processes:
        addresses = Addresses(cluster.origin_addresses, cluster.relay_addresses, cluster.credentials("trainer"))
        together = manager.Barrier(2)
        running = [processes.submit(train, each, quarters[each], addresses, together, arguments) for each in range(2)]
        first, second = (trainer.result() for trainer in running)
    report([(first[0], second[0]), (second[1], first[1])])


if __name__ == "__main__":
    main()
