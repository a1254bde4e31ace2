"""A mirror that has nothing new to publish must still learn of a fence."""

import json
import shutil
import signal
import subprocess

import pytest
import torch
from torch import nn

import freshet.torch
from freshet import FencedError, FreshetError, Publisher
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
        subprocess.run(["freshet", "reopen", "--config", cluster.config], check=True)
        with pytest.raises(FencedError):
            mirror.close()


def test_a_retired_table_that_does_not_change_fails_no_flush_and_hides_no_fence(eventually):
    modules = {name: nn.Embedding.from_pretrained(torch.zeros(4, 4)) for name in ("frozen", "users")}
    with (
        Cluster([{"name": name, "format": "fp32", "dimension": 4} for name in modules]) as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
    ):
        mirror = freshet.torch.attach(publisher, [], modules)
        mirror.flush()
        config = json.loads(cluster.config.read_text())
        config["tables"][0]["retired"] = True
        cluster.config.write_text(json.dumps(config))
        for origin in cluster.origins:
            origin.running.send_signal(signal.SIGHUP)

        def is_retired():
            try:
                publisher.delete("frozen", [4])
            except FreshetError as error:
                return "retired" in str(error)
            return False

        eventually(is_retired)
        modules["users"].weight.data += 1
        mirror.flush()
        assert mirror.published == 12
        Publisher(cluster.origin_addresses, "trainer").close()
        with pytest.raises(FencedError):
            mirror.close()
