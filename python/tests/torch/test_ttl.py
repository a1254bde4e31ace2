"""What a mirror does with a table whose rows expire."""

import numpy as np
import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet.local import Cluster


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": "users", "format": "bf16", "dimension": 4, "ttl": "4s", "max_expiry_share": 1}]) as cluster:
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
