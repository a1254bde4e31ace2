"""In the middle of a mirror's first publish, the origin has only a part of the model."""

import json
import subprocess
import threading
import time
from datetime import UTC, datetime
from unittest.mock import Mock

import numpy as np
import torch
from torch import nn

import freshet.torch
from freshet import Publisher
from freshet.load import Load
from freshet.local import Cluster
from freshet.v1.bulk_pb2 import ReserveResponse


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
    origin, batch = Mock(), Mock(values=np.zeros((50, 4)), bulk=True)
    batch.table.name, batch.table.release = "items@v2", "v2"
    load = Load(origin, "trainer", threading.Event(), lambda: 50)
    load.note_empty("items@v2", 50)
    for live in False, True:
        origin.reserve.return_value = ReserveResponse(rows=50, live=live)
        load.reserve(batch, 50)
        load.end_round("v2", had_all_rows=True, attaching=False)
    [last] = origin.reserve.call_args.args
    assert last.finished
    assert not last.HasField("filled_in")
