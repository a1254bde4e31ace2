"""Known issues of the adapters. Each test is expected to fail until its bug is fixed."""

import contextlib
import time

import numpy as np
import pytest
import torch
from torch import nn

import freshet.torch
from freshet.local import Cluster

X = torch.ones(5, 8)


@pytest.fixture
def cluster():
    users = {"name": "users", "format": "fp32", "dimension": 8, "ttl": "4s", "max_expiry_share": 1}
    with Cluster([users, {"name": "tower", "format": "fp32", "dense": True}]) as cluster:
        yield cluster


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1249: the next test makes the same writes")
def test_noise_that_lasts_into_the_next_pass_is_not_published(publisher):
    first, tower, published = nn.Embedding(5, 8), nn.Linear(8, 1), [0.0]
    optimizer = torch.optim.SGD([*first.parameters(), *tower.parameters()], lr=0.01)

    def note(batch, _):
        if batch.table.dense and batch.ids[0] == 0:
            published.append(float(batch.values.view(np.float32).max()))

    modules, often = {"users": first, "tower": tower}, {"every": 0.05, "dense_every": 0.05}
    with (
        contextlib.suppress(ValueError),
        freshet.torch.attach(publisher, optimizer, modules, on_published=note, **often),
    ):
        for number in range(2000):
            vectors = first(torch.arange(5))
            tower.bias.data += (1000, -1000)[number % 2]
            optimizer.zero_grad()
            tower(vectors).tanh().mean().backward()
            optimizer.step()
            time.sleep(0.013)
            if number % 2 and max(published) > 500:
                break
    assert max(published) < 500


def test_an_edit_inside_a_pass_that_is_meant_to_stay_is_published(publisher, reader, eventually):
    """Until its second pass has begun, this trainer does all that the one above does."""
    first, tower, served = nn.Embedding(5, 8), nn.Linear(8, 1), nn.Linear(8, 1)
    optimizer = torch.optim.SGD([*first.parameters(), *tower.parameters()], lr=0.01)
    with freshet.torch.attach(publisher, optimizer, {"users": first, "tower": tower}, dense_every=0.05):
        vectors = first(torch.arange(5))
        tower.bias.data += 1000
        tower(vectors).tanh().mean().backward()
        optimizer.step()
        first(torch.arange(5))
        eventually(lambda: freshet.torch.load_dense(reader, "tower", served) and served.bias > 500)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1250: it sends what a trainer with idle ids sends")
def test_the_rows_of_a_dead_rank_do_not_expire(publisher, reader, eventually):
    def train(ids):
        return publisher.publish("users", ids, np.ones((len(ids), 8), np.float32)).all()

    def has(id):
        return reader.lookup("users", [id]).found[0]

    idle, of_the_dead_rank = 0, 1
    train([of_the_dead_rank])
    for _ in range(2):  # The second outlasts a group that lags.
        train([idle])
        eventually(lambda: has(idle))
        eventually(lambda: train(range(2, 16)) and not has(idle))
    assert has(of_the_dead_rank)


@pytest.mark.filterwarnings("ignore:.*weight_norm")
def test_a_tower_under_the_old_weight_norm_is_served(publisher, reader, eventually):
    trained, model = (nn.utils.weight_norm(nn.Linear(8, 1)) for _ in range(2))
    freshet.torch.attach(publisher, [], {"tower": trained}).close()
    with torch.no_grad():
        eventually(lambda: torch.equal(freshet.torch.Ranker(reader, model, {"tower": model})(X), trained(X)))
