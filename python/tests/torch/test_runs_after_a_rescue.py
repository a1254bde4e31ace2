"""A restored origin has the backup's record of runs. The regions must hand it that of the rows which it gets back."""

import copy
import shutil
import subprocess

import pytest
import torch
from torch import nn

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster


def seeded(seed, checkpoint=None):
    torch.manual_seed(seed)
    items = nn.Embedding(500, 8)
    if checkpoint:
        items.load_state_dict(checkpoint)
    return items


def test_after_a_rescue_the_live_runs_checkpoint_is_accepted_and_no_other_weights(eventually, tmp_path):
    with Cluster([{"name": "items", "format": "fp32", "dimension": 8}], copies=1) as cluster:

        def run(*arguments):
            return subprocess.run(["freshet", *arguments, "--config", cluster.config], capture_output=True, text=True)

        def succeeds(*arguments):
            done = run(*arguments)
            print(done.stdout, done.stderr)
            return done.returncode == 0 and "being set aside" not in done.stdout + done.stderr

        def train(items, **options):
            with (
                Publisher(cluster.origin_addresses, "trainer", timeout=60) as publisher,
                freshet.torch.attach(publisher, [], {"items": items}, **options),
            ):
                items.weight.data += 0.1
            return copy.deepcopy(items.state_dict())

        def copy_origin(source, target):
            for node in cluster.origins:
                node.kill()
            for node in cluster.origins:
                shutil.rmtree(target / node.name, ignore_errors=True)
                shutil.copytree(source / node.name, target / node.name)
            for node in cluster.origins:
                node.start()

        replaced = train(seeded(1))
        copy_origin(cluster.folder, tmp_path)
        checkpoint = train(seeded(2), other_run="replace")
        last = train(seeded(2, checkpoint))
        with freshet.Reader(cluster.relay_addresses) as reader:
            eventually(lambda: (reader.lookup("items", range(500)).weights() == last["weight"].numpy()).all())
        eventually(lambda: succeeds("verify"))

        copy_origin(tmp_path, cluster.folder)
        eventually(lambda: "origin_behind" in run("status", "--json").stdout.lower())
        eventually(lambda: succeeds("override", "--accept-data-loss"))
        folders = [f"--data={cluster.folder / relay.name / 'set-aside-1'}" for relay in cluster.relays]
        assert succeeds("salvage", tmp_path / "saved", "--partial", *folders)
        assert succeeds("import", tmp_path / "saved")
        assert succeeds("redelete", tmp_path / "saved")
        assert succeeds("reopen")

        for wrong in seeded(2), seeded(1, replaced):
            with pytest.raises(ValueError, match="restarts without its checkpoint"):
                train(wrong)
        train(seeded(2, checkpoint))
