"""A table's ttl waits for a mirror that has died beside others, and for no other."""

import contextlib
import json
import re
import subprocess
import sys

import grpc
import numpy as np
import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster
from freshet.node import Node

TABLE = {"format": "fp32", "dimension": 4, "ttl": "6s", "max_expiry_share": 1}


@pytest.fixture(scope="module")
def cluster():
    tables = [TABLE | {"name": name} for name in ("died", "closed", "restarted", "yardstick", "flushed", "ended")]
    with Cluster(tables) as cluster:
        yield cluster


class Worker:
    """An independent trainer of one row of each of some tables."""

    def __init__(self, stack, cluster, name, row, tables):
        self.publisher = stack.enter_context(Publisher(cluster.origin_addresses, name))
        self.row = torch.tensor([row])
        self.modules = {table: nn.Embedding.from_pretrained(torch.ones(3, 4), freeze=False) for table in tables}
        self.optimizer = optim.SGD([module.weight for module in self.modules.values()], lr=0.001)
        options = {"every": 0.1, "expired_rows": "leave", "other_run": "replace"}
        self.mirror = stack.enter_context(freshet.torch.attach(self.publisher, self.optimizer, self.modules, **options))

    def train(self):
        self.optimizer.zero_grad()
        sum(module(self.row).sum() for module in self.modules.values()).backward()
        self.optimizer.step()


@contextlib.contextmanager
def crashing():
    """The origin hears as little of a block that an error leaves as of a kill."""
    with contextlib.suppress(ZeroDivisionError), contextlib.ExitStack() as stack:
        yield stack
        raise ZeroDivisionError


def run(cluster, *arguments):
    done = subprocess.run(["freshet", *arguments, "--config", cluster.config], capture_output=True, text=True)
    return done.stdout + done.stderr


def test_only_the_rows_of_a_mirror_that_died_beside_another_are_kept(cluster, reader, eventually):
    def has(table):
        return reader.lookup(table, [1]).found[0]

    def train_until(done):
        eventually(lambda: survivor.train() or done())

    tables = ["died", "closed", "restarted", "yardstick"]
    with crashing() as stack:
        earlier = Worker(stack, cluster, "of-the-job-before", 1, ["restarted"])
        eventually(lambda: earlier.train() or bool(re.search(r"restarted +6\.0s +[1-9]", run(cluster, "status"))))
    with contextlib.ExitStack() as stack:
        survivor = Worker(stack, cluster, "survivor", 0, tables)
        with contextlib.ExitStack() as other:
            Worker(other, cluster, "finisher", 1, ["closed"]).train()
        with crashing() as other:
            dying = Worker(other, cluster, "victim", 1, ["died"])
            dying.train()
            dying.mirror.flush()
        eventually(lambda: all(map(has, tables)))
        train_until(lambda: "victim" in run(cluster, "expire", "died"))
        survivor.publisher.publish("yardstick", [1], np.zeros((1, 4), np.float32))
        train_until(lambda: not any(map(has, ["closed", "restarted", "yardstick"])))
        assert has("died")
        assert "died: the clock of its ttl is stopped" in run(cluster, "status")

        assert "no longer waits" in run(cluster, "expire", "died", "--accept-data-loss")
        train_until(lambda: not has("died"))


def test_a_trainer_that_flushes_and_ends_stops_no_clock(cluster, reader, eventually):
    def is_missed():
        return "flusher" in run(cluster, "expire", "flushed")

    with contextlib.ExitStack() as stack:
        survivor = Worker(stack, cluster, "stayer", 0, ["flushed"])
        with crashing() as other:
            ending = Worker(other, cluster, "flusher", 1, ["flushed"])
            eventually(lambda: ending.train() or bool(re.search(r"flushed +6\.0s +[3-9]", run(cluster, "status"))))
            ending.mirror.flush()
            ending.publisher.close()
        eventually(lambda: survivor.train() or is_missed() or not reader.lookup("flushed", [1]).found[0])
        assert not is_missed()


def is_closed(cluster, writer):
    status = subprocess.run(["freshet", "status", "--json", "--config", cluster.config], capture_output=True).stdout
    [mirror] = [each.get("mirror", {}) for each in json.loads(status)["writers"] if each["name"] == writer]
    return mirror.get("state") == "MIRROR_STATE_CLOSED"


@pytest.mark.parametrize("end", ["exit", "error", "handled error", "step", "mark"])
def test_closing_its_publisher_ends_a_mirror_only_on_purpose_and_after_a_flush(cluster, end):
    with crashing() as stack:
        worker = Worker(stack, cluster, end, 1, ["ended"])
        worker.mirror.flush()
        with contextlib.suppress(SystemExit, KeyError), worker.publisher:
            try:
                if "error" in end:
                    raise KeyError
            except KeyError:
                if end == "handled error":
                    sys.exit(1)
                raise
            if end == "step":
                worker.train()
            elif end == "mark":
                worker.mirror.mark("ended")
            sys.exit()
        assert is_closed(cluster, end) == (end == "exit")


def test_a_last_report_is_repeated_until_a_leader_accepts_it(cluster, monkeypatch):
    report, losses = Node.report_mirror, iter(range(2))

    def lose_some(node, request, timeout):
        if request.closed and next(losses, None) is not None:
            raise grpc.FutureCancelledError
        return report(node, request, timeout)

    monkeypatch.setattr(Node, "report_mirror", lose_some)
    with contextlib.ExitStack() as stack:
        Worker(stack, cluster, "unlucky", 1, ["ended"])
    assert is_closed(cluster, "unlucky")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1997: Python does not tell atexit why a program ends")
def test_a_trainer_that_flushes_and_closes_nothing_has_ended_on_purpose(cluster):
    """It stands in for the mirror, since PyTorch takes long to import."""
    program = f"""import freshet.lag_reporter
publisher = freshet.Publisher({cluster.origin_addresses!r}, "careless")
publisher._lag_reporter.add(freshet.lag_reporter.Reported(float, ["ended"], is_flushed=lambda: True))
publisher.publish("ended", [1], [[0.5] * 4])"""
    subprocess.run([sys.executable, "-c", program], check=True)
    assert is_closed(cluster, "careless")
