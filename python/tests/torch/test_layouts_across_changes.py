"""Towers across an upgrade or a salvage. Each test shows a bug that is open."""

import signal
import subprocess

import numpy as np
import pytest
from torch import nn

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster
from freshet.torch.layout import LAYOUT_ID, Layout, seals_id, seals_in


def dense(*names):
    return [{"name": name, "format": "fp32", "dense": True} for name in names]


@pytest.fixture(scope="module")
def cluster():
    with Cluster(dense("resized", "frozen", "salvaged")) as cluster:
        yield cluster


class NoCheckError(Exception):
    """Only this counts as the expected failure."""


class NoSealError(Exception):
    """Likewise."""


def expect_a_seal(publisher, name, module):
    table = publisher.table(name)
    weights, seals = (publisher._read(table, id, lambda: True) for id in (0, seals_id(table, publisher._partitions)))
    if Layout(module).seal(weights.view(np.uint8)) not in seals_in(seals):
        raise NoSealError


@pytest.mark.xfail(strict=True, raises=NoCheckError, reason="journal/bug-old-ranker-after-a-resize.md")
def test_an_earlier_releases_ranker_refuses_another_shape_after_a_resize(publisher):
    for rows in (4, 8):
        freshet.torch.attach(publisher, [], {"resized": nn.Linear(8, rows, bias=False)}).close()
    theirs = publisher._read(publisher.table("resized"), LAYOUT_ID, lambda: True) > 0.5
    ours = Layout(nn.Linear(4, 16, bias=False))._bits()
    if not np.array_equal(theirs[:64], ours[:64]) or np.array_equal(theirs, ours):  # that release's whole check
        raise NoCheckError


@pytest.mark.xfail(strict=True, raises=NoSealError, reason="journal/bug-towers-left-without-a-seal.md")
def test_a_mirror_seals_the_tower_that_the_cluster_already_has(publisher):
    tower = nn.Linear(8, 4, bias=False)
    publisher.publish("frozen", [0], tower.weight.detach().ravel())  # as an earlier release's mirror
    freshet.torch.attach(publisher, [], {"frozen": tower}, initial=False).close()
    expect_a_seal(publisher, "frozen", tower)


@pytest.mark.xfail(strict=True, raises=NoSealError, reason="journal/bug-towers-left-without-a-seal.md")
def test_a_salvaged_tower_is_sealed_in_a_cluster_with_other_partitions(
    cluster, publisher, reader, eventually, tmp_path
):
    tower = nn.Linear(8, 4, bias=False)
    freshet.torch.attach(publisher, [], {"salvaged": tower}).close()
    eventually(lambda: freshet.torch.load_dense(reader, "salvaged", nn.Linear(8, 4, bias=False)))
    (host,) = cluster.hosts
    host.running.send_signal(signal.SIGTERM)
    host.running.wait()
    salvage = ["salvage", tmp_path / "saved", "--partial", "--data", cluster.folder / host.name]
    subprocess.run(["freshet", *salvage, "--config", cluster.config], check=True)
    with Cluster(dense("resized", "frozen", "salvaged"), settings={"partitions": 1, "groups": 1}) as other:
        subprocess.run(
            ["freshet", "import", tmp_path / "saved", "--doubtful=take", "--config", other.config], check=True
        )
        with Publisher(other.origin_addresses, "trainer") as theirs:
            expect_a_seal(theirs, "salvaged", tower)
