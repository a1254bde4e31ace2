"""Runs the README's trainer and ranker, from the two files named, with the model that its prose takes for granted."""

import runpy
import sys
import time

import freshet
import torch


class Model(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.users = torch.nn.EmbeddingBag(100, 128, mode="sum", sparse=True)
        self.tower = torch.nn.Linear(128, 1)

    def forward(self, bags):
        return self.tower(self.users(bags))


def train(model, optimizer):
    for _ in range(10):
        optimizer.zero_grad()
        model(torch.randint(100, (8, 3))).square().mean().backward()
        optimizer.step()


model = Model()
optimizer = torch.optim.SGD(model.parameters(), lr=0.01)
runpy.run_path(sys.argv[1], {"model": model, "optimizer": optimizer, "train": train})

every_row = torch.arange(100).reshape(-1, 1)
scores = Model()(every_row)
while not torch.allclose(scores, model(every_row), atol=0.01):  # the rows are served as fp16
    time.sleep(0.1)
    try:
        scores = runpy.run_path(sys.argv[2], {"freshet": freshet, "model": Model(), "user_ids": every_row})["scores"]
    except freshet.FreshetError as error:
        if "no weights of table" not in str(error):  # which only says that they are on their way
            raise
