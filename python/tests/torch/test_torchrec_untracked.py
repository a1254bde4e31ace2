"""Models whose changes TorchRec's tracker does not report to a mirror."""

import contextlib
import os
import subprocess
import sys
import time
from pathlib import Path

import numpy as np
import pytest
import torch

from freshet.local import Cluster

REFUSED = 3


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": name, "format": "fp32", "dimension": 8} for name in ("one", "two")]) as cluster:
        yield cluster


@pytest.mark.parametrize("case", ["control", "managed_collisions", "skipped_batch"])
def test_trained_rows_are_published_or_the_model_is_refused(cluster, reader, eventually, tmp_path, case):
    script = Path(__file__).with_name("torchrec_untracked.py")
    loopback = {**os.environ, "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo0" if sys.platform == "darwin" else "lo"}
    ended = subprocess.run([sys.executable, script, case, tmp_path, *cluster.origin_addresses], env=loopback)
    if ended.returncode == REFUSED and case == "managed_collisions":
        return
    assert ended.returncode == 0
    eventually(lambda: all(reader.lookup(name, range(200)).found.all() for name in ("one", "two")))
    trained, deadline = torch.load(tmp_path / "trained.pt"), time.monotonic() + 15
    while True:
        wrong = {
            name: int(np.count_nonzero((reader.lookup(name, range(len(rows))).weights() != rows.numpy()).any(axis=1)))
            for name, rows in trained.items()
        }
        if not any(wrong.values()) or time.monotonic() > deadline:
            break
        time.sleep(0.2)
    assert wrong == {"one": 0, "two": 0}


def test_two_mirrors_of_one_model_both_hear_of_its_lookups(cluster, tmp_path):
    script = Path(__file__).with_name("torchrec_two_mirrors.py")
    loopback = {**os.environ, "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo0" if sys.platform == "darwin" else "lo"}
    subprocess.run([sys.executable, script, tmp_path, *cluster.origin_addresses], env=loopback, check=True)


def test_the_tracker_keeps_no_lookups_for_a_mirror_that_is_closed(cluster, tmp_path):
    script = Path(__file__).with_name("torchrec_after_close.py")
    loopback = {**os.environ, "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo0" if sys.platform == "darwin" else "lo"}
    subprocess.run([sys.executable, script, tmp_path, *cluster.origin_addresses], env=loopback, check=True)


def test_any_rank_may_mark_a_table_and_a_step_raises_once_one_has_moved(cluster, tmp_path):
    script = Path(__file__).with_name("torchrec_reshard.py")
    loopback = {**os.environ, "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo0" if sys.platform == "darwin" else "lo"}
    loopback["PYTHONHASHSEED"] = "0"  # The ranks of a reshard must go through a set in the same order.
    with contextlib.ExitStack() as stack:
        ranks = []
        for rank in "01":
            command = [sys.executable, script, rank, tmp_path, cluster.relay_addresses[0], *cluster.origin_addresses]
            ranks.append(stack.enter_context(subprocess.Popen(command, env=loopback)))
            stack.callback(ranks[-1].kill)
        assert [rank.wait() for rank in ranks] == [0, 0]


def test_a_step_that_fails_lets_no_half_of_a_tower_out(tmp_path):
    script = Path(__file__).with_name("torchrec_failed_step.py")
    loopback = {**os.environ, "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo0" if sys.platform == "darwin" else "lo"}
    with Cluster([{"name": "halved", "format": "fp32", "dense": True}]) as cluster:
        subprocess.run([sys.executable, script, tmp_path, *cluster.origin_addresses], env=loopback, check=True)


def test_a_model_with_replicas_of_its_shards_is_refused(cluster, tmp_path):
    script = Path(__file__).with_name("torchrec_replicas.py")
    loopback = {**os.environ, "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo0" if sys.platform == "darwin" else "lo"}
    loopback["PYTHONDONTWRITEBYTECODE"] = "1"
    subprocess.run([sys.executable, "-O", script, tmp_path, *cluster.origin_addresses], env=loopback, check=True)
