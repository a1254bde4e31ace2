"""The adapter, against real TorchRec in two processes and a real cluster."""

import numpy as np
import pytest
import torch
from torch import nn

import freshet.torch
from freshet import Format, Grid
from freshet.local import Cluster

NAMES = ["by_row", "by_table", "copied", "first_sharer", "second_sharer", "by_column"]
#: One whose changes the tracker reports, and one whose rows are compared.
ROUNDED, GRID = ["by_row", "second_sharer"], Grid(2**-9)


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": name, "format": "fp32", "dimension": 8} for name in [*NAMES, "first", "second"]]
    for table in tables:
        if table["name"] in ROUNDED:
            table["precision"] = GRID.step
    tables += [{"name": name, "format": "fp32", "dimension": 12} for name in ("spread", "on_one_rank")]
    with Cluster([*tables, {"name": "tower", "format": "fp32", "dense": True}]) as cluster:
        yield cluster


def test_tables_that_are_sharded_by_column_are_published_as_whole_rows_of_one_step(cluster, run_two_ranks, tmp_path):
    run_two_ranks("torchrec_by_column.py", tmp_path, *cluster.origin_addresses)


@pytest.mark.parametrize("topic", ["order", "means", "weights", "optimizers"])
def test_a_sharded_collection_is_served_as_it_was_trained_or_is_refused(cluster, run_two_ranks, tmp_path, topic):
    run_two_ranks("torchrec_accepted.py", topic, tmp_path, cluster.relay_addresses[0], *cluster.origin_addresses)


def test_a_flush_of_columns_on_only_one_rank_ends_with_its_timeout(cluster, run_two_ranks, tmp_path):
    run_two_ranks("torchrec_accepted.py", "alone", tmp_path, cluster.relay_addresses[0], *cluster.origin_addresses)


def test_a_mirror_on_one_replica_lets_the_trainer_make_more_groups(cluster, run_two_ranks, tmp_path):
    run_two_ranks("torchrec_accepted.py", "replicas", tmp_path, cluster.relay_addresses[0])


@pytest.mark.parametrize(
    ("kind", "tables"), [("pooled", NAMES), ("sequence", ["by_row", "by_table", "first_sharer", "by_column"])]
)
def test_hosts_serve_the_newest_rows_of_every_shard(cluster, run_two_ranks, reader, eventually, tmp_path, kind, tables):
    run_two_ranks("torchrec_rank.py", kind, tmp_path, *cluster.origin_addresses)
    trained, tower = torch.load(tmp_path / "0.pt"), nn.Linear(8, 1)

    def check():
        for name in tables:
            ids, grid = range(len(trained[name])), GRID if name in ROUNDED else Grid()
            assert np.array_equal(reader.lookup(name, ids).values, grid.encode(Format.FP32, ids, trained[name])), name
        freshet.torch.load_dense(reader, "tower", tower)
        assert torch.equal(tower.weight, trained["tower"]["weight"])

    eventually(check)
