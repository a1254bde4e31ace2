"""Only a new version shows a later salvage that a trainer has published a row since the origin was restored."""

import subprocess

import torch
from torch import nn

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster


def test_unchanged_rows_are_published_again_only_while_a_relay_may_be_ahead(eventually):
    users = nn.Embedding.from_pretrained(torch.ones(50, 4))
    with Cluster([{"name": "users", "format": "fp32", "dimension": 4}]) as cluster:

        def attach():
            with (
                Publisher(cluster.origin_addresses, "trainer", timeout=60) as publisher,
                freshet.torch.attach(publisher, [], {"users": users}) as mirror,
            ):
                mirror.flush()
                return mirror.published

        def restart_origin():
            for origin in cluster.origins:
                origin.kill()
            for origin in cluster.origins:
                origin.start()

        assert attach() == 50
        restart_origin()
        assert attach() == 0
        cluster.relays[0].kill()
        restart_origin()
        eventually(lambda: subprocess.run(["freshet", "resume", "--config", cluster.config]).returncode == 0)
        assert (attach(), attach()) == (50, 0)
