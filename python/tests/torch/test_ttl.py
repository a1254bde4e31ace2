"""What a mirror does with a table whose rows expire."""

import contextlib

import numpy as np
import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet import Publisher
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


class TestARestart:
    @pytest.fixture
    def publisher(self, cluster):
        """With attach's own defaults, on a table that has no rows yet."""
        with Publisher(cluster.origin_addresses, "trainer") as publisher:
            publisher.delete("users", range(100))
            yield publisher

    def held_after(self, publisher, users, **options):
        freshet.torch.attach(publisher, [], {"users": users}, **options).close()
        return sorted(id for ids in publisher._origin(lambda: True).list_ids(publisher.table("users")) for id in ids)

    def test_a_restarted_mirror_leaves_expired_rows_out(self, publisher, reader, eventually):
        users = nn.Embedding(100, 4)
        assert len(self.held_after(publisher, users)) == 100
        eventually(lambda: reader.lookup("users", range(100)).found.all())
        row = users.weight[:1].detach()
        eventually(
            lambda: publisher.publish("users", [0], row).all() and reader.lookup("users", range(100)).found.sum() == 1
        )
        assert self.held_after(publisher, users, expired_rows="leave") == [0]
        assert self.held_after(publisher, users, expired_rows="leave", initial=False) == [0]
        with freshet.torch.attach(publisher, [], {"users": users}, expired_rows="leave"):
            users.weight.data[7] += 1
        assert self.held_after(publisher, users, expired_rows="leave") == [0, 7]
        assert len(self.held_after(publisher, users)) == 100

    @pytest.mark.parametrize("since", ["published", "unpublished", "trained with no mirror", "never published"])
    def test_only_from_a_checkpoint_whose_rows_were_all_published(self, publisher, since):
        users, restarted = nn.Embedding(100, 4), nn.Embedding(100, 4)
        optimizer = optim.SGD(users.parameters(), lr=1)
        options = {"expired_rows": "leave", "initial": since != "never published"}
        with (
            contextlib.suppress(ZeroDivisionError),
            freshet.torch.attach(publisher, optimizer, {"users": users}, **options) as mirror,
        ):
            if since != "never published":
                mirror.flush()
            with mirror.step() if since == "never published" else contextlib.nullcontext():
                users(torch.tensor([7, 8])).sum().backward()
                optimizer.step()
            restarted.load_state_dict(users.state_dict())
            if since == "never published":
                assert mirror._sender.wait(mirror._sender.ask_for_round(), lambda: 60)
            elif since != "unpublished":
                mirror.flush()
            users.weight.data[9] += 1
            raise ZeroDivisionError
        publisher.delete("users", [7])  # which no mirror can tell from an expiry
        restarted.weight.data[7] += since == "trained with no mirror"
        held = self.held_after(publisher, restarted, expired_rows="leave")
        assert held == [id for id in range(100) if id != 7 or since != "published"]
