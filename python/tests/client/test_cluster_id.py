"""A client stays with the cluster that it began with."""

import shutil

import numpy as np
import pytest

from freshet import FreshetError, Publisher, Reader
from freshet.local import Cluster

TABLES = [{"name": "users", "format": "fp32", "dimension": 2}]
IDS, WEIGHTS = np.arange(3), np.ones((3, 2))


def test_clients_do_not_slip_into_a_cluster_that_is_made_anew(eventually):
    with (
        Cluster(TABLES) as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
        Reader(cluster.relay_addresses, timeout=3) as reader,
    ):
        publisher.publish("users", IDS, WEIGHTS)
        for process in cluster.processes():
            process.kill()
            shutil.rmtree(cluster.folder / process.name)
        for process in cluster.processes():
            process.start()
        cluster.init()
        cluster.wait_until_ready()

        publisher.timeout = 3
        with pytest.raises(TimeoutError):
            publisher.publish("users", IDS, WEIGHTS)
        with pytest.raises((FreshetError, TimeoutError), match="made anew"):
            reader.lookup("users", IDS)
        with Reader(cluster.relay_addresses, timeout=60) as newer:
            eventually(lambda: not newer.lookup("users", IDS).found.any())
