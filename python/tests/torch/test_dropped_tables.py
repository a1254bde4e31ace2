import json
import signal
import subprocess

import pytest
from torch import nn

import freshet.torch
from freshet import FreshetError, Publisher
from freshet.local import Cluster


def test_a_flush_raises_once_a_table_has_been_dropped(eventually):
    tables = [{"name": name, "format": "fp32", "dimension": 4} for name in ("shops", "items")]
    with Cluster(tables) as cluster, Publisher(cluster.origin_addresses, "trainer") as publisher:
        mirror = freshet.torch.attach(publisher, [], {"shops": nn.Embedding(5, 4), "items": nn.Embedding(5, 4)})
        mirror.flush()
        config = json.loads(cluster.config.read_text())
        config["tables"][0]["retired"] = True
        cluster.config.write_text(json.dumps(config))
        for origin in cluster.origins:
            origin.running.send_signal(signal.SIGHUP)
        drop = ["freshet", "drop", "shops", "--accept-data-loss", "--config", cluster.config]
        eventually(lambda: subprocess.run(drop, check=False).returncode == 0)
        with pytest.raises(FreshetError, match="table 'shops' since attach, or it was dropped"):
            mirror.close()
