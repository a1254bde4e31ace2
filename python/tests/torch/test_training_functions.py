"""Only an optimizer's own step is taken for one, whatever the trainer calls its functions."""

import contextlib
import functools
import types

import pytest
import torch
from torch import nn, optim

import freshet.torch


def train_step(optimizer, model):
    optimizer.zero_grad()
    model(torch.ones(2, 4)).sum().backward()
    optimizer.step()


def step(optimizer, model):
    train_step(optimizer, model)


class Trainer:
    def __init__(self, optimizer):
        self.optimizer = optimizer

    def param_groups(self):
        return self.optimizer.param_groups

    def step(self, model):
        train_step(self.optimizer, model)


@pytest.mark.parametrize("in_block", [False, True])
@pytest.mark.parametrize("train", [train_step, step, lambda optimizer, model: Trainer(optimizer).step(model)])
def test_a_function_that_trains_is_no_optimizers_step(publisher, eventually, train, in_block):
    model = nn.Linear(4, 1)
    optimizer = optim.Adam(model.parameters())
    with freshet.torch.attach(publisher, optimizer, {"tower": model}, every=0, dense_every=0) as mirror:

        def steps_are_published():
            for _ in range(2):
                with mirror.step() if in_block else contextlib.nullcontext():
                    train(optimizer, model)
            return mirror.published > 2

        eventually(steps_are_published)


@pytest.mark.parametrize("bind", [types.MethodType, functools.partial])
def test_a_step_that_is_patched_in_and_runs_the_model_is_refused(publisher, bind):
    def sharp_step(optimizer):
        model(torch.ones(2, 4)).sum().backward()
        plain_step()

    model = nn.Linear(4, 1)
    optimizer = optim.Adam(model.parameters())
    plain_step, optimizer.step = optimizer.step, bind(sharp_step, optimizer)
    mirror = freshet.torch.attach(publisher, optimizer, {"tower": model})
    optimizer.step()
    with pytest.raises(ValueError, match="inside its step"), mirror:
        optimizer.step()
