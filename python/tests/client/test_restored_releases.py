"""An export is restored into a new cluster."""

import subprocess

import numpy as np
import pytest

from freshet import FreshetError, Publisher, Reader
from freshet.local import Cluster, _command

TABLES = [{"name": "items", "format": "fp32", "dimension": 4}]


def run(cluster, *command):
    assert subprocess.run([_command(), *command, "--config", cluster.config], check=False).returncode == 0


def check_base_is_gone(cluster):
    with Reader(cluster.relay_addresses) as reader:
        assert reader.in_release("v2").lookup("items", [1]).found[0]
        with pytest.raises(FreshetError, match="retired"):
            reader.in_release("base").lookup("items", [1])


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="2103")
def test_a_retired_first_release_is_refused_after_a_restore(tmp_path, eventually):
    with Cluster(TABLES) as old:
        run(old, "release", "create", "v2")
        with Publisher(old.origin_addresses, "trainer", release="v2") as publisher:
            publisher.publish("items", [1], np.ones((1, 4), np.float32), bulk=True)
        run(old, "release", "complete", "v2")
        run(old, "release", "promote", "v2", "--when-ready")
        eventually(lambda: run(old, "release", "retire", "base", "--force"))
        run(old, "export", tmp_path / "export")
    with Cluster(TABLES) as new:
        run(new, "release", "create", "v2")
        run(new, "import", tmp_path / "export")
        eventually(lambda: check_base_is_gone(new))
