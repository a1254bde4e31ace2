"""A mirror that has nothing new to publish must still learn of a fence."""

import shutil
import subprocess

import pytest
import torch
from torch import nn

import freshet.torch
from freshet import FencedError, Publisher
from freshet.local import Cluster


@pytest.mark.parametrize("table", ["users", "tower"])
def test_an_idle_trainer_that_was_replaced_fails_its_flush(cluster, publisher, table):
    mirror = freshet.torch.attach(publisher, [], {table: nn.Embedding(4, 8)})
    mirror.flush()
    mirror.flush()
    Publisher(cluster.origin_addresses, "trainer").close()
    for action in mirror.flush, mirror.close:
        with pytest.raises(FencedError):
            action()


def test_no_flush_succeeds_after_an_override_has_lost_the_last_rows(eventually):
    users = nn.Embedding.from_pretrained(torch.zeros(50, 4))
    with (
        Cluster([{"name": "users", "format": "fp32", "dimension": 4}]) as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
    ):
        mirror = freshet.torch.attach(publisher, [], {"users": users})
        mirror.flush()
        cluster.origins[2].kill()
        users.weight.data += 1
        mirror.flush()
        for origin in cluster.origins[:2]:
            origin.kill()
            shutil.rmtree(cluster.folder / origin.name)
        for origin in cluster.origins:
            origin.start()
        override = ["freshet", "override", "--accept-data-loss", "--config", cluster.config]
        eventually(lambda: subprocess.run(override).returncode == 0)
        with pytest.raises(FencedError):
            mirror.close()
