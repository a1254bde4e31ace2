"""A Ranker keeps no tower past the time that the host's answer was good for."""

import signal
import time

import pytest
import torch
from torch import nn

import freshet
import freshet.torch
from freshet.local import Cluster

X = torch.ones(4)
BOUND = 6


def test_a_ranker_serves_on_under_a_short_bound_and_raises_at_it_in_a_cut(eventually):
    """Its grace of 10 s is longer than the bound, and it is asked to refresh only once an hour."""
    tables = [{"name": "tower", "format": "fp32", "dense": True}]
    with (
        Cluster(tables, settings={"staleness": {"target": "2s", "bound": f"{BOUND}s"}}) as cluster,
        freshet.Publisher(cluster.origin_addresses, "trainer") as publisher,
        freshet.Reader(cluster.relay_addresses, timeout=2) as reader,
    ):
        trained, model, made = nn.Linear(4, 1), nn.Linear(4, 1), []
        freshet.torch.attach(publisher, [], {"tower": trained}).close()
        eventually(lambda: made.append(freshet.torch.Ranker(reader, model, {"tower": model}, every=3600)))
        time.sleep(BOUND)
        eventually(lambda: torch.equal(made[0](X), trained(X)))
        for origin in cluster.origins:
            origin.running.send_signal(signal.SIGSTOP)
        try:
            time.sleep(BOUND)
            with pytest.raises(freshet.FreshetError):
                made[0](X)
        finally:
            for origin in cluster.origins:
                origin.running.send_signal(signal.SIGCONT)
        eventually(lambda: torch.equal(made[0](X), trained(X)))
