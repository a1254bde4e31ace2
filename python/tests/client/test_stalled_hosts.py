"""Lookups of dense layers beside a host that is paused."""

import os
import signal

import numpy as np
import pytest

from freshet import Reader, UnansweredError
from freshet.local import Cluster

TABLES = [{"name": "users", "format": "fp16", "dimension": 8}, {"name": "tower", "format": "fp32", "dense": True}]


def test_a_lookup_of_a_layer_leaves_a_stalled_host_in_time():
    with Cluster(TABLES, copies=2) as cluster, Reader(cluster.relay_addresses, hedge=0.1, timeout=4) as reader:
        cluster.hosts[0].running.send_signal(signal.SIGSTOP)
        for host in reader._routes.hosts():  # So the paused one is asked first.
            host.avoid_until = 0 if host.node.address == cluster.hosts[0].address else float("inf")
        assert reader.lookup("tower", [0]).answered.all()


def test_a_stalled_shard_costs_a_lookup_only_its_own_rows():
    with Cluster(TABLES, shards=2) as cluster, Reader(cluster.relay_addresses, timeout=3) as reader:

        def shard_of(table, ids):
            return reader.table(table).partitions(np.asarray(ids, np.uint64), 24) // 12

        stalled, ids = int(shard_of("tower", [0])[0]), np.arange(150_000)
        cluster.hosts[stalled].running.send_signal(signal.SIGSTOP)
        os.waitpid(cluster.hosts[stalled].running.pid, os.WUNTRACED)
        with pytest.raises(UnansweredError) as raised:
            reader.lookup_many({"tower": [0], "users": ids})
        assert np.array_equal(raised.value.tables["users"].answered, shard_of("users", ids) != stalled)
