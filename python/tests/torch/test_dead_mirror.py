"""A table's ttl waits for a mirror that has died beside others, and for no other."""

import contextlib
import re
import subprocess

import numpy as np
import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster

TABLE = {"format": "fp32", "dimension": 4, "ttl": "6s", "max_expiry_share": 1}


@pytest.fixture(scope="module")
def cluster():
    tables = [TABLE | {"name": name} for name in ("died", "closed", "restarted", "yardstick", "flushed")]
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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a mirror's close says that it has ended on purpose")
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
