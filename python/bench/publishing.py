"""Measures how many rows a second one Python publisher gets onto two disks, with no region, and what they cost it.

Rows start as float32. Ids are drawn from a table by Zipf's law, and every weight moves between two writes of a row.
The origin has the later three quarters of this process's cores. Some rows are checked in a region afterwards.
"""

import argparse
import collections
import contextlib
import itertools
import os
import time
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from freshet import Publisher, Reader, Receipt, decode
from freshet.local import Cluster

#: How many batches are submitted ahead of the one that is waited for.
AHEAD = 8


def draw_ids(random: np.random.Generator, options: argparse.Namespace) -> NDArray[np.uint64]:
    drawn = np.unique((options.table_rows ** random.random(6 * options.batch)).astype(np.uint64))
    return random.permutation(drawn)[: options.batch]


def origin_cpu_seconds(cluster: Cluster) -> float:
    stats = [Path(f"/proc/{node.running.pid}/stat").read_text().split() for node in cluster.origins if node.running]
    return sum(int(stat[13]) + int(stat[14]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def measure(cluster: Cluster, publisher: Publisher, table: str, options: argparse.Namespace) -> None:
    random = np.random.default_rng(1)
    all_ids = [draw_ids(random, options) for _ in range(41)]
    start = random.standard_normal((options.batch, options.dimension), np.float32)
    all_weights = [start + random.standard_normal(start.shape, np.float32) / 10 for _ in range(3)]
    receipts: collections.deque[Receipt] = collections.deque()
    rows = 0
    began, cpu, origin_cpu = time.perf_counter(), time.process_time(), origin_cpu_seconds(cluster)
    for ids, weights in zip(itertools.cycle(all_ids), itertools.cycle(all_weights)):
        receipts.append(publisher.submit(table, ids, weights))
        rows += len(ids)
        if len(receipts) > AHEAD:
            receipts.popleft().wait()
        if time.perf_counter() - began > options.seconds:
            break
    for receipt in receipts:
        receipt.wait()
    print(
        f"{table:6}{rows / (time.perf_counter() - began):11,.0f} rows/s. µs of CPU a row: "
        f"publisher {(time.process_time() - cpu) / rows * 1e6:.2f}, "
        f"origin {(origin_cpu_seconds(cluster) - origin_cpu) / rows * 1e6:.2f}. Last step {receipts[-1].grid.step:g}"
    )

    for relay in cluster.relays:
        relay.start()
    cluster.wait_until_ready()
    assert receipts[-1].values is not None
    published, deadline = decode(publisher.table(table).format, receipts[-1].values), time.monotonic() + 120
    with Reader(cluster.relay_addresses, tls=cluster.credentials("reader"), timeout=60) as reader:
        while not np.array_equal(reader.lookup(table, ids).weights(), published):
            if time.monotonic() > deadline:
                raise SystemExit("the region does not have the last batch")
            time.sleep(0.2)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for option, default in {"table-rows": 2_000_000, "batch": 20_000, "dimension": 128, "groups": 6}.items():
        parser.add_argument(f"--{option}", type=int, default=default)
    parser.add_argument("--format", default="fp16")
    parser.add_argument("--precisions", nargs="+", default=["exact", "auto"], help="or a step, such as 2^-10")
    parser.add_argument("--seconds", type=float, default=10)
    options = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    own = max(len(cores) // 4, 1)
    for precision in options.precisions:
        name = precision if precision.isalpha() else "fixed"
        tables = [{"name": name, "format": options.format, "dimension": options.dimension, "precision": precision}]
        settings = {"groups": options.groups, "partitions": 4 * options.groups}
        os.sched_setaffinity(0, cores[own:])
        with Cluster(tables, settings=settings, tls=True) as cluster:
            for thread in os.listdir("/proc/self/task"):  # gRPC has started some.
                with contextlib.suppress(ProcessLookupError):
                    os.sched_setaffinity(int(thread), cores[:own])
            for relay in cluster.relays:
                relay.kill()
            with Publisher(cluster.origin_addresses, "bench", tls=cluster.credentials("trainer")) as publisher:
                measure(cluster, publisher, name, options)


if __name__ == "__main__":
    main()
