"""A reader can ask for a dense layer only if it has changed."""

import time

import numpy as np
import pytest

from freshet import Publisher, Reader
from freshet.local import Cluster

TABLES = [{"name": "users", "format": "fp16", "dimension": 8}, {"name": "tower", "format": "fp32", "dense": True}]


def test_a_layer_is_sent_only_if_it_has_changed():
    weights = np.arange(1000, dtype=np.float32)
    with Cluster(TABLES) as cluster, Reader(cluster.relay_addresses) as reader:
        assert not reader.lookup_layer_after("tower", 0, 2**64 - 1).found[0]
        with Publisher(cluster.origin_addresses, "trainer") as publisher:
            publisher.publish("tower", [0], weights)
        end = time.monotonic() + 60
        while not (first := reader.lookup_layer_after("tower", 0, 0)).found[0] and time.monotonic() < end:
            time.sleep(0.01)
        version = first.versions[0]
        assert np.array_equal(reader.lookup_layer_after("tower", 0, version - 1).weights()[0], weights)
        same = reader.lookup_layer_after("tower", 0, version)
        assert (same.found[0], same.versions[0], same.values.size) == (True, version, 0)
        with pytest.raises(ValueError, match="not dense"):
            reader.lookup_layer_after("users", 0, 0)
        with pytest.raises(ValueError, match="earlier answer"):
            reader.lookup_layer_after("tower", 0, -1)
