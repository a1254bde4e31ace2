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


def solve_for(items):
    for ids in torch.arange(100).split(2):
        items.weight[ids] = items(ids) + 0.001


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


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16])
@pytest.mark.parametrize("norm_type", [1, 2])
def test_an_evaluation_under_max_norm_does_not_raise_after_updates_in_blocks(publisher, dtype, norm_type):
    items = nn.Embedding(100, 8, max_norm=0.1, norm_type=norm_type, dtype=dtype)
    with freshet.torch.attach(publisher, [], {"items": items}) as mirror:
        with mirror.step():
            train_rows(items)
        for ids in torch.arange(100).repeat(3).split(2):
            items(ids)


@pytest.mark.parametrize("max_norm", [0.1, 100])
def test_rows_that_are_solved_for_under_max_norm_raise_with_no_backward_pass(publisher, max_norm):
    items = nn.Embedding(100, 8, max_norm=max_norm).requires_grad_(False)
    with pytest.raises(ValueError, match="keeps changing"), freshet.torch.attach(publisher, [], {"items": items}):
        solve_for(items)
