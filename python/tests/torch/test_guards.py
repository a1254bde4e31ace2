"""What a Publisher and a mirror do when a table's guards refuse their rows."""

import pickle

import numpy as np
import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet import GuardError
from freshet.local import Cluster


@pytest.fixture(scope="module")
def cluster():
    tables = [
        {"name": "users", "format": "fp32", "dimension": 4, "max_norm": 10, "max_move": 1},
        {"name": "tower", "format": "fp32", "dense": True, "max_norm": 3, "max_move": 1},
    ]
    with Cluster(tables) as cluster:
        yield cluster


def test_a_publisher_is_told_the_row_and_the_figure_and_can_go_on(publisher):
    publisher.publish("users", [7], [[1.0, 0, 0, 0]])
    with pytest.raises(GuardError, match=r'^table "users": row 7 would move by 4, over') as raised:
        publisher.publish("users", [7], [[5.0, 0, 0, 0]])
    error = pickle.loads(pickle.dumps(raised.value))
    assert (error.table, error.id, error.setting, error.figure, error.limit) == ("users", 7, "max_move", 4, 1)
    publisher.publish("users", [7], [[2.0, 0, 0, 0]])


def test_a_mirror_stops_and_hosts_keep_the_last_good_model(publisher, reader, eventually):
    torch.manual_seed(1)
    users, tower = nn.Embedding(100, 4), nn.Linear(4, 1)
    optimizer = optim.SGD([*users.parameters(), *tower.parameters()], lr=1e-3)

    def step():
        optimizer.zero_grad()
        tower(users(torch.arange(100))).sum().backward()
        optimizer.step()

    # The tower's layout and seals have norms over its limit, and are no weights.
    mirror = freshet.torch.attach(publisher, optimizer, {"users": users, "tower": tower})
    step()
    mirror.flush()
    good = users.weight.detach().numpy().copy()

    optimizer.param_groups[0]["lr"] = 1e4
    step()
    for call in (mirror.flush, step, mirror.close):
        with pytest.raises(GuardError, match="max_norm"):
            call()
    eventually(lambda: np.array_equal(reader.lookup("users", range(100)).values.view(np.float32), good))
