"""Trainers that are not written in PyTorch publish arrays of their own, and have no mirror."""

import subprocess

import ml_dtypes
import numpy as np
import pytest

from freshet import FreshetError, Publisher, Reader
from freshet.local import Cluster

IDS = np.arange(100)


@pytest.mark.parametrize("table", ["bf16", "fp32"])
def test_the_bfloat16_of_jax_and_tensorflow_is_served_exactly(publisher, reader, eventually, table):
    weights = np.random.default_rng(1).standard_normal((len(IDS), 8)).astype(ml_dtypes.bfloat16)
    publisher.publish(table, IDS, weights)
    eventually(lambda: np.array_equal(reader.lookup(table, IDS).weights(), weights.astype(np.float32)))


def test_bulk_publishes_fill_a_release(eventually):
    with Cluster([{"name": "users", "format": "fp32", "dimension": 8}]) as cluster:

        def release(*arguments):
            subprocess.run(["freshet", "release", *arguments, "--config", cluster.config], check=True)

        weights = np.random.default_rng(1).standard_normal((len(IDS), 8), np.float32)
        release("create", "v2")
        with Publisher(cluster.origin_addresses, "keras", release="v2") as publisher:
            with pytest.raises(FreshetError, match="bulk=True"):
                publisher.publish("users", IDS, weights)
            for half in np.split(IDS, 2):
                publisher.publish("users", half, weights[half], bulk=True)
        release("complete", "v2")
        release("promote", "v2", "--when-ready")
        with Reader(cluster.relay_addresses) as reader:
            eventually(lambda: np.array_equal(reader.live().lookup("users", IDS).weights(), weights))
