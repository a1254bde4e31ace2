"""What a mirror does with a table whose rows expire."""

import numpy as np
import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster


@pytest.fixture(scope="module")
def cluster():
    users = {"name": "users", "format": "bf16", "dimension": 4, "ttl": "4s", "max_expiry_share": 1}
    with Cluster([users, users | {"name": "items", "ttl": "30d"}]) as cluster:
        yield cluster


def test_a_trained_row_stays_and_an_expired_one_returns_when_it_is_trained(publisher, reader, eventually):
    users = nn.Embedding.from_pretrained(torch.ones(100, 4), freeze=False)
    optimizer = optim.SGD(users.parameters(), lr=2e-7)  # so that no row's bf16 bytes ever change
    sent = []

    def train(rows):
        optimizer.zero_grad()
        users(torch.as_tensor(rows)).sum().backward()
        optimizer.step()

    def served():
        return np.flatnonzero(reader.lookup("users", range(100)).found).tolist()

    def on_published(batch, _):
        sent.append(batch.ids.tolist())

    with freshet.torch.attach(
        publisher, optimizer, {"users": users}, every=0.1, on_published=on_published, expired_rows="leave"
    ) as mirror:
        mirror.flush()
        eventually(lambda: len(served()) == 100)
        sent.clear()
        eventually(lambda: train([0, 1]) or served() == [0, 1])

        mirror.flush()
        assert {id for ids in sent for id in ids} == {0, 1}
        train([50])
        mirror.flush()
        eventually(lambda: served() == [0, 1, 50])


@pytest.fixture
def trainer(cluster):
    """A publisher under which attach has its own defaults, and the tables have no rows yet."""
    with Publisher(cluster.origin_addresses, "trainer") as trainer:
        trainer.delete("users", range(100))
        yield trainer


def held_after(trainer, module, table="users", **options):
    freshet.torch.attach(trainer, [], {table: module}, **options).close()
    return sorted(id for ids in trainer._origin(lambda: True).list_ids(trainer.table(table)) for id in ids)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1250: nothing records that a row has expired")
def test_a_restarted_mirror_leaves_expired_rows_out(trainer, reader, eventually):
    users = nn.Embedding(100, 4)
    assert len(held_after(trainer, users)) == 100
    eventually(lambda: reader.lookup("users", range(100)).found.all())
    row = users.weight[:1].detach()
    eventually(lambda: trainer.publish("users", [0], row).all() and reader.lookup("users", range(100)).found.sum() == 1)
    assert held_after(trainer, users, expired_rows="leave") == [0]


def test_rows_that_were_deleted_after_its_checkpoint_have_not_expired(trainer):
    """An eviction of raw ids and a rollback delete such rows too."""
    small, large = nn.Embedding(50, 4), nn.Embedding(50, 4)
    with freshet.torch.attach(trainer, [], {"items": large}, expired_rows="leave") as mirror:
        with mirror.step():
            large.weight.data += 1
        small.load_state_dict(large.state_dict())
        with mirror.step():
            large.weight.data = torch.cat([large.weight.data, torch.ones(50, 4)])
    assert len(held_after(trainer, small, "items", expired_rows="leave", extra_rows="delete")) == 50
    assert len(held_after(trainer, large, "items", expired_rows="leave")) == 100
