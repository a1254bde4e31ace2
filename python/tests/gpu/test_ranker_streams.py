"""A Ranker on an NVIDIA GPU, whose calls return long before their kernels have read the weights."""

import pytest
import torch
from torch import nn

import freshet.torch


class Tower(nn.Module):
    def __init__(self, value=0.0):
        super().__init__()
        self.weights = nn.ParameterList(torch.full((256, 256), value) for _ in range(8))
        self.register_buffer("scale", torch.ones(()))

    def forward(self, cycles=0, stream=None):
        with torch.cuda.stream(stream):
            torch.cuda._sleep(cycles)
            return torch.stack([weight.mean() for weight in self.weights]) * self.scale


@pytest.mark.parametrize("moved", ["model", "ranker"])
@pytest.mark.parametrize("chosen_by", ["caller", "model"])
def test_weights_outlive_the_kernels_that_read_them(publisher, reader, eventually, chosen_by, moved):
    def publish(value):
        freshet.torch.attach(publisher, [], {"tower": Tower(value)}, other_run="replace").close()
        eventually(lambda: all(value in reader.lookup("tower", [0]).weights()[0] for _ in range(20)))

    def make_features():
        return [torch.full((256, 256), -0.5, device="cuda") for _ in range(256)]

    publish(2.0)
    model, stream = Tower().to("cuda" if moved == "model" else "cpu"), torch.cuda.Stream()
    ranker = freshet.torch.Ranker(reader, model, {"tower": model}, every=3600).cuda()
    for value in 2.0, 3.0, 4.0:  # The first round loads kernels and allocates memory, which waits for the GPU.
        publish(value + 1)
        with torch.no_grad(), torch.cuda.stream(stream if chosen_by == "caller" else None):
            scores = ranker(2_000_000_000, stream if chosen_by == "model" else None)
        for _ in range(2):
            ranker.refresh()
            make_features()
        torch.cuda.synchronize()
        assert scores.tolist() == [value] * 8


def test_a_call_that_spans_refreshes_keeps_its_weights_and_then_frees_them(publisher, reader, eventually):
    class Pausing(Tower):
        def forward(self, meanwhile):
            meanwhile()
            return super().forward(2_000_000_000)

    def replace(value):
        freshet.torch.attach(publisher, [], {"tower": Tower(value)}, other_run="replace").close()
        eventually(lambda: ranker.refresh() or bool(ranker.model.weights[0][0, 0] == value))

    freshet.torch.attach(publisher, [], {"tower": Tower()}, other_run="replace").close()
    model, stream, made, allocated = Pausing().cuda(), torch.cuda.Stream(), [], []
    eventually(lambda: made.append(freshet.torch.Ranker(reader, model, {"tower": model}, every=3600)))
    [ranker] = made
    replace(10.0)
    for value in 10.0, 11.0, 12.0:

        def meanwhile(value=value):
            with torch.cuda.stream(torch.cuda.default_stream()):
                replace(value + 1)

        with torch.no_grad(), torch.cuda.stream(stream):
            scores = ranker(meanwhile)
        ranker.refresh()
        features = [torch.full((256, 256), -0.5, device="cuda") for _ in range(256)]
        torch.cuda.synchronize()
        assert scores.tolist() == [value] * 8
        del features
        allocated.append(torch.cuda.memory_allocated())
    assert allocated[-1] <= allocated[0]
