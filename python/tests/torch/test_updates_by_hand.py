"""With no optimizer, the mirror must notice training also in tensors that a mere call may change."""

import pytest
import torch
from torch import nn

import freshet.torch


@pytest.fixture(autouse=True)
def _watch_at_once(monkeypatch):
    monkeypatch.setattr("freshet.torch.watchdog._PERIOD", 0)


class Bandit(nn.Module):
    def __init__(self):
        super().__init__()
        self.register_buffer("rates", torch.zeros(10))

    def forward(self, ids):
        return self.rates[ids]


def train_rows(items):
    for _ in range(50):
        items.zero_grad()
        items(torch.arange(10)).square().sum().backward()
        items.weight.data -= 0.01 * items.weight.grad


def train_bandit(bandit):
    for _ in range(50):
        bandit.rates += 0.01 * (1 - bandit(torch.arange(10)))


@pytest.mark.parametrize("table", ["items", "tower"])
def test_updates_by_hand_raise_under_max_norm_and_in_a_buffer(publisher, table):
    module, train = (nn.Embedding(10, 8, max_norm=5), train_rows) if table == "items" else (Bandit(), train_bandit)
    with pytest.raises(ValueError, match="keeps changing"), freshet.torch.attach(publisher, [], {table: module}):
        train(module)


def test_calls_that_only_rescale_rows_and_gather_statistics_do_not(publisher):
    items, tower = nn.Embedding(100, 8, max_norm=0.1), nn.BatchNorm1d(8)
    with freshet.torch.attach(publisher, [], {"items": items, "tower": tower}):
        for ids in torch.arange(100).split(2):
            tower(items(ids))
