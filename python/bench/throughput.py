"""Measures how many rows a second one Python process publishes to a cluster on this machine, and looks up.

Rows start as float32, are acknowledged by two origin nodes, and are checked when they come back.
"""

import argparse
import collections
import statistics
import time
from collections.abc import Callable

import numpy as np

from freshet import Format, Publisher, Reader, Receipt, decode
from freshet.local import Cluster

#: How many batches are submitted ahead of the one that is waited for.
AHEAD = 8


def timed(what: str, rows: int, work: Callable[[], None]) -> None:
    start, cpu = time.perf_counter(), time.process_time()
    work()
    seconds, cpu = time.perf_counter() - start, time.process_time() - cpu
    print(f"{what:14}{rows / seconds:12,.0f} rows/s  {cpu / rows * 1e6:.2f} µs of this process's CPU a row")


def measure(cluster: Cluster, format: Format, options: argparse.Namespace) -> None:
    table, random = format.name.lower(), np.random.default_rng(1)
    batches = random.integers(2**64, size=(options.rows // options.batch, options.batch), dtype=np.uint64)
    weights = random.standard_normal((options.batch, options.dimension), np.float32)
    took = []

    def publish() -> None:
        receipts: collections.deque[Receipt] = collections.deque()
        for ids in batches:
            receipts.append(publisher.submit(table, ids, weights))
            if len(receipts) > AHEAD:
                receipts.popleft().wait()
        for receipt in receipts:
            receipt.wait()

    def look_up() -> None:
        for ids in batches:
            if not np.array_equal(reader.lookup(table, ids).weights(), served):
                raise SystemExit("a lookup returned other rows than were published")

    away = cluster.relays if options.origin_only else []
    for relay in away:
        relay.kill()
    with Publisher(cluster.origin_addresses, "bench", tls=cluster.credentials("trainer")) as publisher:
        served = decode(format, publisher.grid(table).encode(format, batches[0], weights))
        timed(f"{table} publish", batches.size, publish)
    for relay in away:
        relay.start()
    cluster.wait_until_ready()
    with Reader(cluster.relay_addresses, tls=cluster.credentials("reader"), timeout=60) as reader:
        while not reader.lookup(table, batches.ravel()).found.all():
            time.sleep(0.5)
        timed(f"{table} lookup", batches.size, look_up)
        for ids in np.array_split(batches.ravel()[:100_000], 1000):
            start = time.perf_counter()
            reader.lookup(table, ids).weights()
            took.append(time.perf_counter() - start)
    print(f"{table} lookup of 100 rows: median {statistics.median(took) * 1e3:.2f} ms")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--batch", type=int, default=20_000)
    parser.add_argument("--dimension", type=int, default=128)
    parser.add_argument("--formats", nargs="+", default=["fp16", "bf16", "int8", "fp32"])
    parser.add_argument("--precision", default="exact", help="exact, or a step such as 2^-10, which int8 cannot have")
    # --tls measures what a real cluster pays, and --origin-only keeps the region's CPU out of the figure. Both are
    # off by default, for the simplest run. Turn the first on to size a trainer, and the second on a small machine.
    # They gain no speed that was measured. See journal/the-python-client.md.
    parser.add_argument("--tls", action="store_true")
    parser.add_argument("--origin-only", action="store_true", help="feed the region only after the publishing")
    options = parser.parse_args()
    for name in options.formats:
        tables = [{"name": name, "format": name, "dimension": options.dimension, "precision": options.precision}]
        with Cluster(tables, budget="10Gbps", shards=2, tls=options.tls) as cluster:
            measure(cluster, Format[name.upper()], options)


if __name__ == "__main__":
    main()
