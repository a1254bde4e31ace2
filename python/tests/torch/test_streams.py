"""The order of a mirror's copies, against a model of CUDA's streams. python/tests/gpu has the tests on a real GPU.

The tensors are on the CPU, and only say that they are not. Each stream keeps the set of operations that it is sure to
come after, and the model notes every copy or transfer that is not sure to come after what it reads.
"""

import ctypes
import threading
from unittest import mock

import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet.torch import streams


class Stream:
    device = 0

    def __init__(self, device=0, priority=0):
        self.after = set()

    def wait_stream(self, other):
        self.after |= other.after

    def synchronize(self):
        Cuda.local.finished |= self.after


class Event:
    def __init__(self, blocking):
        self.after = set()

    def record(self, stream):
        self.after = set(stream.after)

    synchronize = Stream.synchronize


class Local(threading.local):
    stream = Stream()  # the default one

    def __init__(self):
        self.finished = set()  # what this thread has waited for


class Cuda:
    """Stands in for torch.cuda."""

    Stream, Event, local = Stream, Event, Local()
    is_initialized = staticmethod(lambda: True)
    is_current_stream_capturing = staticmethod(lambda: False)
    current_stream = staticmethod(lambda _: Cuda.local.stream)
    set_stream = staticmethod(lambda stream: setattr(Cuda.local, "stream", stream))


@pytest.mark.parametrize("sparse", [True, False])
def test_each_copy_follows_the_steps_and_each_transfer_its_copy(publisher, monkeypatch, sparse):
    steps, checked, unordered = set(), [], []

    def check(what, needed):
        checked.append(what)
        if not needed <= Cuda.local.stream.after | Cuda.local.finished:
            unordered.append(what)

    def copying(method):
        def copy(*arguments):
            check("copy", steps)
            made = method(*arguments)
            made.operation = object()
            Cuda.local.stream.after.add(made.operation)
            return made

        return copy

    model = nn.Sequential(nn.Embedding(50, 8, sparse=sparse), nn.Linear(8, 1))
    optimizer = optim.SGD(model.parameters(), foreach=False)
    monkeypatch.setattr(streams, "torch", mock.Mock(wraps=torch, cuda=Cuda))
    monkeypatch.setattr(streams, "ctypes", mock.Mock(wraps=ctypes, CDLL=mock.Mock()))
    monkeypatch.setattr(torch.Tensor, "is_cuda", True)
    monkeypatch.setattr(torch.Tensor, "clone", copying(torch.Tensor.clone))
    monkeypatch.setattr(torch.Tensor, "index_select", copying(torch.Tensor.index_select))
    transfer = lambda tensor: (hasattr(tensor, "operation") and check("transfer", {tensor.operation})) or tensor  # noqa: E731
    monkeypatch.setattr(torch.Tensor, "cpu", transfer)
    with freshet.torch.attach(publisher, optimizer, {"users": model[0], "tower": model[1]}, every=0, dense_every=0):
        Cuda.set_stream(Stream())
        for _ in range(20):
            model(torch.arange(4)).sum().backward()
            optimizer.step()
            steps.add(object())
            Cuda.local.stream.after |= steps
        Cuda.set_stream(Local.stream)  # The mirror is closed on the default stream.
    assert set(checked) == {"copy", "transfer"}
    assert unordered == []
