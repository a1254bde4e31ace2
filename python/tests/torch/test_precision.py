"""A model that is mirrored to tables with a grid."""

import json

import numpy as np
import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet import Format, Grid, Publisher
from freshet.local import Cluster

ROWS, STEP = 200, 2**-6


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": name, "format": "bf16", "dimension": 8, "precision": STEP} for name in ("users", "changing")]
    with Cluster(tables) as cluster:
        yield cluster


def step(module, optimizer, rows):
    module.zero_grad()
    module(torch.as_tensor(rows)).sum().backward()
    optimizer.step()


@pytest.mark.filterwarnings("ignore:Sparse invariant checks")
@pytest.mark.parametrize(("sparse", "make_optimizer"), [(True, optim.SGD), (False, optim.Adam)])
def test_a_row_that_creeps_is_rounded_from_its_true_weights(publisher, reader, eventually, sparse, make_optimizer):
    """Each step is far below the grid's and bf16's, so a row crosses a midpoint with no change to its bf16 value."""
    torch.manual_seed(1)
    users = nn.Embedding(ROWS, 8, sparse=sparse)
    optimizer = make_optimizer(users.parameters(), lr=STEP / 50)
    told, batches = np.zeros((ROWS, 16), np.uint8), []

    def on_published(batch, _):
        told[batch.ids] = batch.values
        batches.append(batch)

    with freshet.torch.attach(publisher, optimizer, {"users": users}, every=3600, on_published=on_published) as mirror:
        mirror.flush()
        first = told.copy()
        for _ in range(60):
            step(users, optimizer, range(ROWS))
            mirror.flush()
            assert np.array_equal(told, Grid(STEP).encode(Format.BF16, range(ROWS), users.weight))
    assert (told != first).any(axis=1).all()
    assert [batch.bulk for batch in batches] == [True] + 60 * [False]
    eventually(lambda: np.array_equal(reader.lookup("users", range(ROWS)).values, told))


def test_a_row_that_moved_is_sent_though_it_rounds_as_before(cluster, publisher, reader, eventually):
    users = nn.Embedding.from_pretrained(torch.ones(ROWS, 8), freeze=False)
    optimizer = optim.SGD(users.parameters(), lr=1e-6)
    with freshet.torch.attach(publisher, optimizer, {"users": users}) as mirror:
        mirror.flush()
        with Publisher(cluster.origin_addresses, "other") as other:
            theirs = other.publish("users", [7], torch.zeros(1, 8))
        step(users, optimizer, [7])
    assert mirror.published == ROWS + 1
    eventually(lambda: reader.lookup("users", [7]).versions > theirs)
    assert (reader.lookup("users", [7]).weights() == 1).all()


def test_a_change_of_grid_does_not_publish_cold_rows_again(cluster, publisher, eventually):
    users = nn.Embedding(ROWS, 8)
    optimizer = optim.SGD(users.parameters(), lr=0.1)
    with freshet.torch.attach(publisher, optimizer, {"changing": users}) as mirror:
        mirror.flush()
        for steps, (precision, grid) in enumerate([("2^-3", Grid(2**-3)), ("exact", Grid()), (STEP, Grid(STEP))], 1):
            settings = json.loads(cluster.config.read_text())
            settings["tables"][1]["precision"] = precision
            cluster.config.write_text(json.dumps(settings))
            eventually(lambda: publisher.grid("changing") == grid)  # noqa: B023
            step(users, optimizer, [7])
            mirror.flush()
            assert mirror.published == ROWS + steps
