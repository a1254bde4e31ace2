"""A mirror publishes no row that it finds right. A later salvage must not take such rows for ones that nobody wants."""

import shutil
import signal
import subprocess

import numpy as np
import pytest
import torch
from torch import nn

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster


# With an empty backup the mirror reads no row. It finds right only that the 30 ids which its model lacks are absent.
@pytest.mark.parametrize(("rows", "backed_up"), [(50, 50), (20, 0)])
def test_a_merge_replaces_no_row_that_a_mirror_found_right_on_a_backup(eventually, tmp_path, rows, backed_up):
    users, ids = nn.Embedding.from_pretrained(torch.ones(rows, 4)), np.arange(50, dtype=np.uint64)
    with Cluster([{"name": "users", "format": "fp32", "dimension": 4}], copies=1) as cluster:

        def run(*arguments):
            return subprocess.run(["freshet", *arguments, "--config", cluster.config], capture_output=True, text=True)

        def attach():
            with (
                Publisher(cluster.origin_addresses, "trainer", timeout=60) as publisher,
                freshet.torch.attach(publisher, [], {"users": users}) as mirror,
            ):
                mirror.flush()
                return mirror.published

        def weights_at_the_origin():
            with Publisher(cluster.origin_addresses, "checker", timeout=60) as publisher:
                held = publisher._origin(lambda: True).read(publisher.table("users"), ids)
            return set(np.frombuffer(b"".join(held), np.float32))

        def restart(nodes, source, target):
            for node in nodes:
                node.kill()
            for node in nodes:
                shutil.rmtree(target / node.name, ignore_errors=True)
                shutil.copytree(source / node.name, target / node.name)
            for node in nodes:
                node.start()

        if backed_up:
            assert attach() == backed_up
        (host,), restored = cluster.hosts, cluster.origins + cluster.relays
        restart(restored, cluster.folder, tmp_path)
        with Publisher(cluster.origin_addresses, "lost", timeout=60) as publisher:
            publisher.publish("users", ids, np.full((50, 4), 2, np.float32))
        with freshet.Reader(cluster.relay_addresses) as reader:
            eventually(lambda: reader.lookup("users", ids).weights().min() == 2)
        eventually(lambda: run("verify").returncode == 0)
        host.running.send_signal(signal.SIGTERM)
        host.running.wait()
        assert run("salvage", tmp_path / "saved", "--partial", "--data", cluster.folder / host.name).returncode == 0

        # Only the host is ahead, and it is away, so nothing shows that this is a backup.
        restart(restored, tmp_path, cluster.folder)
        eventually(lambda: run("resume").returncode == 0)
        assert attach() == rows - backed_up
        merge = run("import", tmp_path / "saved", "--doubtful=merge")
        assert weights_at_the_origin() == {1}
        assert merge.returncode != 0
        assert f"{50 - rows + backed_up} rows were left as the origin has them" in merge.stderr
        assert run("import", tmp_path / "saved", "--doubtful=merge", "--unproven=take").returncode == 0
        assert weights_at_the_origin() == ({2} if backed_up else {1, 2})
