"""The mirror on an NVIDIA GPU. CI has none, so run this yourself: `make test-gpu`.

Every update adds exactly 1 to all the weights of a model. So a batch that a mirror publishes is right only if all its
weights are one whole number. Each update keeps the GPU busy for long after the host has queued it.
"""

import contextlib
import threading

import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet.local import Cluster
from freshet.torch.copies import RowsCopy

ROWS = 4096


@pytest.fixture
def cluster():
    """Each test has its own, since a mirror publishes nothing if an earlier test has left the origin its weights."""
    tables = [{"name": "users", "format": "fp32", "dimension": 8}, {"name": "tower", "format": "fp32", "dense": True}]
    with Cluster(tables) as cluster:
        yield cluster


class Trainer(nn.Module):
    def __init__(self, *, sparse=False):
        super().__init__()
        self.users = nn.Embedding.from_pretrained(torch.zeros(ROWS, 8), freeze=False, sparse=sparse)
        self.tower = nn.ParameterList(torch.zeros(64, 64) for _ in range(4))
        self.cuda()
        self.ids = torch.arange(ROWS, device="cuda")
        self.optimizer = optim.SGD(self.parameters(), lr=0.5)
        self.loss = self.__call__
        self.seen = {"users": [], "tower": []}
        torch.cuda.synchronize()

    def forward(self):
        return -self.users(self.ids).sum() - sum(weight.sum() for weight in self.tower)

    def update(self):
        self.optimizer.zero_grad()
        self.loss().backward()
        self.optimizer.step()
        torch.cuda._sleep(10_000_000)  # cycles, with half of the update made
        for weight in self.parameters():
            weight.data += 0.5

    def capture(self, meanwhile=lambda: None):
        graph = torch.cuda.CUDAGraph()
        with torch.cuda.graph(graph):
            meanwhile()
            self.update()
        return graph

    def attach(self, publisher, edits="publish"):
        def note(batch, _):
            self.seen[batch.table.name].append(set(freshet.decode(batch.table.format, batch.values).flat))

        modules = {"users": self.users, "tower": self.tower}
        options = {"every": 0.01, "dense_every": 0.01, "on_published": note, "other_run": "replace"}
        return freshet.torch.attach(publisher, self.optimizer, modules, edits=edits, **options)

    def has_published(self, updates):
        for batches in self.seen.values():
            assert [values for values in batches if len(values) > 1 or min(values) % 1] == []
        return all(batches[-1:] == [{updates}] for batches in self.seen.values())


@pytest.mark.parametrize("sparse", [False, True])
@pytest.mark.parametrize("stream", ["default", "side"])
def test_copies_follow_the_trainers_stream(publisher, sparse, stream):
    """The mirror is closed on the default stream, with the last updates still queued on the other."""
    trainer = Trainer(sparse=sparse)
    with trainer.attach(publisher), torch.cuda.stream(torch.cuda.Stream() if stream == "side" else None):
        for _ in range(200):
            trainer.update()
    assert trainer.has_published(200)
    assert min(map(len, trainer.seen.values())) > 3


@pytest.mark.parametrize("sparse", [False, True])
def test_a_step_in_a_block_does_not_wait_for_the_gpu(publisher, sparse):
    trainer = Trainer(sparse=sparse)
    with trainer.attach(publisher) as mirror:
        for _ in range(20):
            with mirror.step():
                trainer.update()
        torch.cuda._sleep(4_000_000_000)
        busy = torch.cuda.current_stream().record_event()
        for _ in range(3):
            with mirror.step():
                trainer.update()
        assert not busy.query()
    assert trainer.has_published(23)


@pytest.mark.parametrize("sparse", [False, True])
@pytest.mark.parametrize("is_edited", [False, True])
def test_only_an_edit_raises_though_it_is_still_queued_on_a_side_stream(publisher, sparse, is_edited):
    """The edit is through an alias from before attach, so only its values show it."""
    trainer = Trainer(sparse=sparse)
    trainer.optimizer.param_groups[0]["lr"], alias = 1, trainer.users.weight.data
    refusal = pytest.raises(ValueError, match="edited between") if is_edited else contextlib.nullcontext()
    with refusal, trainer.attach(publisher, edits="refuse"), torch.cuda.stream(torch.cuda.Stream()):
        for _ in range(20):
            trainer.optimizer.zero_grad()
            trainer.loss().backward()
            trainer.optimizer.step()
            torch.cuda._sleep(10_000_000)
            alias[7, 3] += 0.5 * is_edited
    assert trainer.has_published(20) != is_edited


@pytest.mark.parametrize("mode", ["default", "reduce-overhead"])
def test_a_compiled_model(publisher, eventually, mode):
    trainer = Trainer()
    trainer.loss = torch.compile(lambda: trainer(), mode=mode, fullgraph=True)
    with trainer.attach(publisher):
        for _ in range(50):
            trainer.update()
        eventually(lambda: trainer.has_published(49))
    assert trainer.has_published(50)


def test_a_graph_can_be_captured_while_the_mirror_reads_its_copies(publisher, eventually, monkeypatch):
    trainer, capturing, read = Trainer(), threading.Event(), RowsCopy.read
    with trainer.attach(publisher) as mirror, torch.cuda.stream(torch.cuda.Stream()):
        mirror.flush()
        monkeypatch.setattr(RowsCopy, "read", lambda copy: capturing.wait() and read(copy))
        with mirror.step():
            trainer.update()
        graph = trainer.capture(lambda: (capturing.set(), eventually(lambda: trainer.has_published(1))))
        for _ in range(50):
            with mirror.step():
                graph.replay()
        eventually(lambda: trainer.has_published(51))


@pytest.mark.parametrize("for_long", [False, True])
def test_bare_replays_are_published_by_close_and_raise_if_they_go_on(publisher, monkeypatch, for_long):
    if for_long:
        monkeypatch.setattr("freshet.torch.watchdog._PERIOD", 0)
    trainer = Trainer()
    graph = trainer.capture()
    refusal = pytest.raises(ValueError, match="CUDA graph") if for_long else contextlib.nullcontext()
    with refusal, trainer.attach(publisher), torch.cuda.stream(torch.cuda.Stream()):
        for _ in range(50):
            graph.replay()
    assert for_long or trainer.has_published(50)
