"""A rollback stops a mirror, and gives rankers a tower that they can load."""

import contextlib
import copy
import json
import signal
import subprocess
import time

import numpy as np
import pytest
import torch
from safetensors.torch import save_file
from torch import nn

import freshet.torch
from freshet import Publisher, Reader, RolledBackError
from freshet.local import Cluster

TABLES = [
    {"name": "users", "format": "fp32", "dimension": 4, "precision": 2**-10},
    {"name": "tower", "format": "fp32", "dense": True},
]
#: The seconds between the restore points of a history of 4 minutes.
PERIOD = 6


def reconfigure(cluster, change):
    config = json.loads(cluster.config.read_text())
    change(config)
    cluster.config.write_text(json.dumps(config))
    for origin in cluster.origins:
        origin.running.send_signal(signal.SIGHUP)


def rollback(cluster, *arguments):
    return subprocess.run(["freshet", "rollback", "--config", cluster.config, *arguments], check=False).returncode == 0


def next_restore_point():
    point = ((time.time() + 1) // PERIOD + 1) * PERIOD  # The nodes get a second more to take the new setting.
    time.sleep(max(point - time.time(), 0))
    return time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(point))


def test_a_rollback_stops_the_mirror_and_restores_a_tower_and_rows_of_an_earlier_grid(eventually):
    modules = {"users": nn.Embedding(8, 4), "tower": nn.Linear(4, 4)}
    good_tower, served_tower = modules["tower"].weight.detach().clone(), nn.Linear(4, 4)
    with (
        Cluster(TABLES) as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
        Reader(cluster.relay_addresses) as reader,
    ):
        reconfigure(cluster, lambda config: config["origin"].update(history="4m"))
        mirror = freshet.torch.attach(publisher, [], modules)
        mirror.flush()

        def users():
            return reader.lookup("users", range(8)).values.tobytes()

        def serves_tower(weight):
            freshet.torch.load_dense(reader, "tower", served_tower)
            return served_tower.weight.equal(weight)

        eventually(lambda: reader.lookup("users", range(8)).found.all())
        good_users, point = users(), next_restore_point()
        reconfigure(cluster, lambda config: config["tables"][0].update(precision=0.5))
        with torch.no_grad():
            for module in modules.values():
                module.weight += 100
        mirror.flush()
        eventually(lambda: users() != good_users and serves_tower(modules["tower"].weight))

        assert rollback(cluster, "--to", point)
        eventually(lambda: users() == good_users and serves_tower(good_tower))
        with pytest.raises(RolledBackError, match="--resume-writers"):
            mirror.close()  # It has nothing new to publish, and must still not say that the cluster has its weights.
        with Publisher(cluster.origin_addresses, "restarted") as restarted, pytest.raises(RolledBackError):
            freshet.torch.attach(restarted, [], modules, other_run="replace").close()

        assert rollback(cluster, "--resume-writers")
        with pytest.raises(RolledBackError, match="start the trainer again"):
            publisher.delete("users", [0])
        with Publisher(cluster.origin_addresses, "trainer") as successor:
            successor.delete("users", [0])


def test_an_export_of_a_moment_and_a_salvage_have_the_options_of_their_rows(tmp_path):
    tables = [{"name": "videos", "format": "fp32", "dimension": 4}]

    def run(cluster, *arguments):
        subprocess.run(["freshet", *arguments, "--config", cluster.config], check=True)

    def imported_mode(cluster, path):
        run(cluster, "import", path)
        with Publisher(cluster.origin_addresses, "checker") as checker:
            options = checker._origin(lambda: True).list_receipts(["videos"])["videos"].options
        return freshet.torch.record.unpack(options)["mode"] if options else None

    with Cluster(tables) as cluster, Publisher(cluster.origin_addresses, "trainer") as publisher:
        reconfigure(cluster, lambda config: config["origin"].update(history="4m"))
        freshet.torch.attach(publisher, [], {"videos": nn.EmbeddingBag(8, 4, mode="sum")}).close()
        summing = next_restore_point()
        save_file({"videos.weight": torch.ones(8, 4)}, tmp_path / "model.safetensors")
        assert imported_mode(cluster, tmp_path / "model.safetensors") is None
        run(cluster, "export", tmp_path / "moment", "--at", summing)
        assert imported_mode(cluster, tmp_path / "moment") == "sum"
        for origin in cluster.origins:
            origin.kill()
        run(
            cluster,
            "salvage",
            tmp_path / "saved",
            *(f"--data={cluster.folder / each.name}" for each in cluster.origins),
        )
    with Cluster(tables) as cluster:
        assert imported_mode(cluster, tmp_path / "saved") == "sum"


def train_bag(publisher, mode, rows):
    bag = nn.EmbeddingBag.from_pretrained(torch.full((rows, 4), rows / 8), mode=mode)
    freshet.torch.attach(publisher, [], {"videos": bag}, other_run="replace").close()


@pytest.fixture
def videos():
    with (
        Cluster([{"name": "videos", "format": "fp32", "dimension": 4}]) as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
    ):
        reconfigure(cluster, lambda config: config["origin"].update(history="59s"))
        yield cluster, publisher


def test_a_rollback_brings_back_the_options_of_its_rows(videos, eventually):
    cluster, publisher = videos
    train_bag(publisher, "sum", 8)
    smaller = next_restore_point()
    train_bag(publisher, "sum", 16)
    assert rollback(cluster, "--to", smaller)
    table = publisher.table("videos").name
    options = publisher._origin(lambda: True).list_receipts([table])[table].options
    assert freshet.torch.record.unpack(options)["num_embeddings"] == 8
    with Reader(cluster.relay_addresses) as reader:

        def sums():
            with contextlib.suppress(ValueError):  # until the region has heard of the receipt
                bag = freshet.torch.stand_in(reader, "videos", nn.EmbeddingBag(8, 4, mode="sum"))
                return bag(torch.arange(8)[None]).eq(8).all()
            return False

        eventually(sums)


def test_neither_a_rollback_nor_an_export_brings_rows_with_other_options(videos, tmp_path):
    """The import of a checkpoint, which has no options, is the only way to others."""

    def run(command, *arguments):
        arguments = ["freshet", command, "--config", cluster.config, *arguments]
        return subprocess.run(arguments, check=False, capture_output=True, text=True)

    cluster, publisher = videos
    train_bag(publisher, "sum", 8)
    assert not run("export", tmp_path / "summing").returncode
    summing = next_restore_point()
    save_file({"videos.weight": torch.zeros(8, 4)}, tmp_path / "model.safetensors")
    assert not run("import", tmp_path / "model.safetensors").returncode
    train_bag(publisher, "mean", 16)
    for refused in run("import", tmp_path / "summing"), run("rollback", "--to", summing, "--force"):
        assert 'trained with mode="sum" in place of "mean"' in refused.stderr
        assert refused.returncode
    rows = publisher._origin(lambda: True).read(publisher.table("videos"), np.arange(16, dtype=np.uint64))
    assert b"".join(rows) == np.full((16, 4), 2, np.float32).tobytes()


def test_a_rollback_into_a_run_accepts_its_checkpoints_and_no_seed_or_later_run():
    def seeded(seed):
        torch.manual_seed(seed)
        return nn.Embedding(500, 8)

    def train(items, **options):
        with (
            Publisher(cluster.origin_addresses, "trainer") as publisher,
            freshet.torch.attach(publisher, [], {"items": items}, **options),
            torch.no_grad(),
        ):
            items.weight += torch.randn(500, 8) / 2
        return nn.Embedding.from_pretrained(items.weight.detach().clone())

    def go_back():
        assert rollback(cluster, "--to", in_the_first_run)
        assert rollback(cluster, "--resume-writers")

    with Cluster([{"name": "items", "format": "fp32", "dimension": 8}]) as cluster:
        reconfigure(cluster, lambda config: config["origin"].update(history="4m"))
        copied = train(seeded(1))
        earlier = copy.deepcopy(copied)
        in_the_first_run = next_restore_point()
        copied = train(copied)
        go_back()
        train(copied)  # It is from after the restore point, but of the same run.
        undone = train(seeded(2), other_run="replace")
        go_back()
        for wrong in seeded(1), undone:
            with pytest.raises(ValueError, match="restarts without its checkpoint"):
                train(wrong)
        train(earlier)
