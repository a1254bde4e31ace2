"""In the middle of a mirror's first publish, the origin has only a part of the model."""

import json
import subprocess
import time
from datetime import UTC, datetime

import torch
from torch import nn

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster


class WithShortHistory(Cluster):
    """Each second is a restore point."""

    def _configure(self, *given):
        super()._configure(*given)
        config = json.loads(self.config.read_text())
        config["origin"]["history"] = "59s"
        self.config.write_text(json.dumps(config))


def restore_point():
    time.sleep(1.1)
    point = datetime.now(UTC).isoformat(timespec="seconds")
    time.sleep(0.1)
    return point


def test_no_rollback_goes_back_into_a_first_publish_unasked():
    modules = {name: nn.Embedding.from_pretrained(torch.ones(50, 4)) for name in ("users", "items")}
    tables, points = [{"name": name, "format": "fp32", "dimension": 4} for name in modules], []
    with (
        WithShortHistory(tables) as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
    ):

        def roll_back(point):
            command = ["freshet", "rollback", "--to", point, "--config", cluster.config]
            return subprocess.run(command, capture_output=True, text=True)

        with freshet.torch.attach(publisher, [], modules, on_published=lambda *_: points.append(restore_point())):
            pass
        whole = restore_point()
        publisher.delete("users", [1])
        assert "still being filled" in roll_back(points[0]).stderr
        assert roll_back(whole).returncode == 0


def test_the_training_of_a_release_until_its_switch_is_no_first_publish():
    items = nn.Embedding(50, 4)
    with WithShortHistory([{"name": "items", "format": "fp32", "dimension": 4}]) as cluster:

        def run(*arguments):
            subprocess.run(["freshet", *arguments, "--config", cluster.config], check=True)

        def train():
            with mirror.step():
                items.weight.data += 1
            mirror.flush()

        run("release", "create", "v2")
        with (
            Publisher(cluster.origin_addresses, "trainer", release="v2") as publisher,
            freshet.torch.attach(publisher, [], {"items": items}) as mirror,
        ):
            train()
            run("release", "complete", "v2")
            train()
            before_the_switch = restore_point()
            train()
            run("release", "promote", "v2", "--when-ready")
            train()
        run("rollback", "--release", "v2", "--to", before_the_switch)
