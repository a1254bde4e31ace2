"""Times libfreshet beside the Go reader, in turns, on a local cluster of four shards with TLS. Every row is checked.

make build libfreshet .venv/.test && .venv/bin/python bench/library/run.py
"""

import statistics
import subprocess
import time

import numpy as np

from freshet import Publisher, Reader
from freshet.local import Cluster

ROWS, ROUNDS = 100_000, 5
FLAGS = "$(PKG_CONFIG_PATH=$PWD/out/libfreshet/lib/pkgconfig pkg-config --cflags --libs freshet)"
WAYS = {"Go": ("out/timing-go", ""), "lookup": ("out/timing-c", "lookup"), "start, wait": ("out/timing-c", "start")}

subprocess.run(f"c++ -O2 -std=c++17 bench/library/c/timing.cc {FLAGS} -o out/timing-c", shell=True, check=True)
subprocess.run(["go", "build", "-o", "out/timing-go", "./bench/library"], check=True)
with Cluster([{"name": "items", "format": "fp32", "dimension": 64}], shards=4, tls=True) as cluster:
    ids = np.arange(ROWS)
    with Publisher(cluster.origin_addresses, "trainer", tls=cluster.credentials("trainer")) as publisher:
        publisher.publish("items", ids, np.repeat(ids.astype(np.float32)[:, None], 64, axis=1))
    with Reader(cluster.relay_addresses, tls=cluster.credentials("reader"), timeout=60) as reader:
        while not reader.lookup("items", ids).found.all():
            time.sleep(0.5)
    region = [",".join(cluster.relay_addresses), str(cluster.credentials("reader"))]
    print("ids, way: median, 99th percentile and the caller's CPU, in microseconds; then each round's median")
    for count, lookups in (10, 3000), (500, 1500), (13_000, 200):
        runs: dict[str, list[list[int]]] = {name: [] for name in WAYS}
        for _ in range(ROUNDS):
            for name, (program, way) in WAYS.items():
                printed = subprocess.check_output([program, *region, str(count), str(lookups), way])
                runs[name].append(list(map(int, printed.split())))
        for name, figures in runs.items():
            medians = [statistics.median(column) for column in zip(*figures, strict=True)]
            print(f"{count}, {name}:", *medians, [each[0] for each in figures], flush=True)
