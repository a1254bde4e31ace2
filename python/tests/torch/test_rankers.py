"""A ranker is copied, saved, compiled and exported like any model, and its dense layers refresh themselves."""

import collections
import contextlib
import contextvars
import copy
import functools
import gc
import io
import subprocess
import sys
import threading
import types
import weakref

import pytest
import torch
from torch import nn

import freshet
import freshet.torch

IDS = torch.tensor([[1, 2, 0], [3, 3, 9]])


class Model(nn.Module):
    def __init__(self, reader=None):
        super().__init__()
        self.users, self.items = nn.Embedding(10, 8), nn.EmbeddingBag(10, 8, padding_idx=0)
        self.tower = nn.Sequential(nn.Linear(8, 4), nn.ReLU(), nn.Linear(4, 1))
        if reader:
            self.users = freshet.torch.stand_in(reader, "users", self.users)
            self.items = freshet.torch.stand_in(reader, "items", self.items)

    def forward(self, ids):
        constant = self.users(torch.zeros(1, dtype=torch.long))
        return self.tower(self.users(ids).sum(1) + self.items(ids) + constant)


@pytest.fixture
def retrain(publisher):
    def retrain():
        trained = Model()
        freshet.torch.attach(publisher, [], dict(trained.named_children())).close()
        return trained

    return retrain


def saved_and_loaded(model):
    file = io.BytesIO()
    torch.save(model, file)
    return torch.load(io.BytesIO(file.getvalue()), weights_only=False)


def exported(model):
    return torch.export.export(model, (IDS,), dynamic_shapes=[{0: torch.export.Dim("batch")}])


@pytest.fixture
def ranker_of(reader, eventually):
    def ranker_of(model):
        """Waits until a host has the tower."""
        made = []
        eventually(lambda: made.append(freshet.torch.Ranker(reader, model, {"tower": model.tower}, every=0.1)))
        return made.pop()

    return ranker_of


@pytest.mark.parametrize("how", ["plain", "copied", "pickled", "exported", "compiled", "one graph"])
def test_a_ranker_follows_its_trainer(reader, eventually, retrain, ranker_of, how):
    graphs = []

    def backend(graph, inputs):
        graphs.append(graph)
        return torch._dynamo.lookup_backend("aot_eager")(graph, inputs)

    retrain()
    model = Model(reader).eval()
    ranker = ranker_of(exported(model).module() if how == "exported" else model)
    torch.compiler.reset()
    if how == "compiled":
        ranker = torch.compile(ranker, backend=backend)
    elif how == "one graph":
        ranker.compile(backend=backend, fullgraph=True)
    ranker = {"copied": copy.deepcopy, "pickled": saved_and_loaded}.get(how, lambda same: same)(ranker)
    ids = torch.cat([IDS, IDS.flip(1)])
    for _ in range(3):
        trained = retrain()
        with torch.no_grad():
            eventually(lambda: torch.equal(ranker(ids), trained(ids)))  # noqa: B023
            with ranker._refresher.lock:  # The first call after a refresh is not compiled, so none may come between.
                assert [torch.equal(ranker(ids), trained(ids)) for _ in range(2)] == [True, True]
    assert len(graphs) == (how in ("compiled", "one graph"))


def test_another_process_serves_from_a_pickle_and_from_an_export(reader, eventually, retrain, tmp_path):
    model = Model(reader)
    torch.save(model.items, tmp_path / "items.pt")
    torch.export.save(exported(model.items), tmp_path / "items.pt2")
    trained = retrain()
    eventually(lambda: torch.equal(model.items(IDS), trained.items(IDS)))
    torch.save(trained.items(IDS), tmp_path / "want.pt")
    program = f"""
import time, torch, freshet.torch
for items in torch.load("items.pt", weights_only=False), torch.export.load("items.pt2").module():
    while not torch.equal(items(torch.tensor({IDS.tolist()})), torch.load("want.pt")):
        time.sleep(0.05)
"""
    subprocess.run([sys.executable, "-c", program], cwd=tmp_path, check=True, timeout=150)


def test_a_loaded_model_reads_through_the_reader_that_its_process_names(cluster, reader):
    loaded = saved_and_loaded(Model(reader))
    with freshet.Reader(cluster.relay_addresses) as other:
        freshet.torch.serve_from(other)
    try:
        with pytest.raises(freshet.FreshetError, match="closed"):
            loaded(IDS)
        Model(reader)(IDS)
    finally:
        freshet.torch.serve_from(None)


class Pausing(Model):
    def forward(self, meanwhile):
        before = self.tower[0].weight.clone()
        meanwhile()
        return before, self.tower[0].weight


def test_a_request_keeps_its_layers_through_a_refresh(reader, eventually, retrain, ranker_of):
    old = retrain()
    ranker = ranker_of(Pausing(reader))
    eventually(lambda: torch.equal(ranker.model.tower[0].weight, old.tower[0].weight))

    def refresh():
        new = retrain()
        eventually(lambda: torch.equal(ranker.model.tower[0].weight, new.tower[0].weight))

    assert all(torch.equal(seen, old.tower[0].weight) for seen in ranker(refresh))


def test_what_would_freeze_dense_layers_is_refused_and_a_dropped_ranker_stops(reader, eventually, retrain, ranker_of):
    retrain()
    model = Model(reader)
    before = set(threading.enumerate())
    ranker = ranker_of(model)
    [thread] = [thread for thread in set(threading.enumerate()) - before if thread.name == "freshet-ranker"]
    del ranker
    eventually(lambda: gc.collect() >= 0 and not thread.is_alive())
    with pytest.raises(RuntimeError, match="export its model"):
        torch.export.export(ranker_of(model), (IDS,))
    with pytest.raises(ValueError, match="compile the Ranker"):
        ranker_of(torch.compile(model))
    with pytest.raises(ValueError, match="'tower' is no module of the model"):
        freshet.torch.Ranker(reader, model, {"tower": Model().tower})


def test_calls_raise_once_refreshes_have_kept_failing(publisher, reader, eventually, retrain, ranker_of, monkeypatch):
    trained = retrain()
    ranker = ranker_of(Model(reader))
    eventually(lambda: torch.equal(ranker(IDS), trained(IDS)))
    publisher.publish("tower", [0], [[1.0, 2.0]])
    monkeypatch.setattr("freshet.torch.ranker._GRACE", 0)
    with pytest.raises(ValueError, match="'tower' has 2 weights"):
        eventually(lambda: ranker(IDS) is None)
    monkeypatch.setattr("freshet.torch.ranker._GRACE", 1e9)
    trained = retrain()
    eventually(lambda: torch.equal(ranker(IDS), trained(IDS)))


@pytest.mark.parametrize("wrap", [torch.no_grad(), torch.compile], ids=["decorated", "compiled"])
@pytest.mark.parametrize("path", ["", "tower.0", "users"])
def test_a_model_whose_copies_would_call_the_original_is_refused(reader, retrain, ranker_of, wrap, path):
    retrain()
    model = Model(reader)
    model.tower[1].forward = wrap(model.tower[1].forward)  # It has no weights, so it may be shared.
    ranker_of(model)
    part = model.get_submodule(path)
    part.forward = wrap(part.forward)
    with pytest.raises(ValueError, match=rf"'{path}\.?forward' is tied to the model"):
        ranker_of(model)


tower = None


def score(features):
    return tower(features)


class Holder:
    def __init__(self, model):
        self.model = model


@pytest.mark.parametrize("way", ["global", "function", "closure", "object", "weight", "weak reference"])
def test_a_model_that_reaches_its_layers_past_self_is_refused(reader, retrain, ranker_of, monkeypatch, way):
    retrain()
    model = Model(reader)
    holder, weight = Holder(model), model.tower[0].weight
    monkeypatch.setitem(globals(), "tower", model.tower)
    ranker_of(model)  # self.tower is not the global variable of that name.
    forward = {
        "global": lambda self, ids: [tower(self.items(each)) for each in ids],
        "function": lambda self, ids: score(self.items(ids)),
        "closure": lambda self, ids: model.tower(self.items(ids)),
        "object": lambda self, ids: self.tower(holder.model.items(ids)),
        "weight": lambda self, ids: self.items(ids) @ weight.T,
        "weak reference": lambda self, ids, whole=weakref.ref(model): whole().tower(self.items(ids)),  # noqa: B008
    }[way]
    model.__class__ = type("Tied", (Model,), {"forward": forward})
    with pytest.raises(ValueError, match="'forward' is tied to the model"):
        ranker_of(model)


def import_inside(self, ids):
    from served_models import tower

    return tower(self.items(ids))


def import_module_inside(self, ids):
    import served_models as served

    return served.tower(self.items(ids))


@pytest.mark.parametrize(
    "way", ["cache", "proxy", "deque", "read-only", "thread", "context", "import", "import module", "state dict"]
)
def test_layers_are_found_wherever_a_program_keeps_them(reader, retrain, ranker_of, monkeypatch, way):
    retrain()
    model = Model(reader)
    served, local, variable = types.ModuleType("served_models"), threading.local(), contextvars.ContextVar("model")
    served.tower = local.tower = model.tower
    variable.set(model)
    monkeypatch.setitem(sys.modules, "served_models", served)
    get_model, proxy, recent = functools.cache(lambda: model), weakref.proxy(model), collections.deque([model])
    by_name, state = types.MappingProxyType({"main": model}), model.tower.state_dict()
    forward = {
        "cache": lambda self, ids: get_model().tower(self.items(ids)),
        "proxy": lambda self, ids: proxy.tower(self.items(ids)),
        "deque": lambda self, ids: recent[-1].tower(self.items(ids)),
        "read-only": lambda self, ids: by_name["main"].tower(self.items(ids)),
        "thread": lambda self, ids: local.tower(self.items(ids)),
        "context": lambda self, ids: variable.get().tower(self.items(ids)),
        "import": import_inside,
        "import module": import_module_inside,
        "state dict": lambda self, ids: torch.func.functional_call(self.tower, state, self.items(ids)),
    }[way]
    model.__class__ = type("Tied", (Model,), {"forward": forward})
    with pytest.raises(ValueError, match="'forward' is tied to the model"):
        ranker_of(model)


@pytest.mark.parametrize("kept_as", ["attribute", "list", "buffer"])
def test_a_model_that_keeps_a_view_of_a_weight_is_refused(reader, retrain, ranker_of, kept_as):
    """In the trainer the view follows its weight. In a copy it would not."""
    retrain()
    model = Model(reader)
    view = model.tower[0].weight.detach().T
    if kept_as == "buffer":
        model.register_buffer("transposed", view, persistent=False)
    else:
        model.transposed = view if kept_as == "attribute" else [view]
    with pytest.raises(ValueError, match="'transposed' is tied to the model"):
        ranker_of(model)


def test_a_model_that_only_seems_tied_is_served(reader, publisher, eventually):
    """A GRU keeps a list of its weights, and these share one buffer, as cuDNN would have them."""

    class Recurrent(nn.Module):
        def __init__(self):
            super().__init__()
            self.tower = nn.GRU(3, 2)
            weights = list(self.tower.parameters())
            nn.utils.vector_to_parameters(nn.utils.parameters_to_vector(weights), weights)
            self.graph, self.recent = torch.eye(2).to_sparse(), collections.deque([torch.empty(0)])

        @torch.no_grad()
        def forward(self, features):
            import math

            return self.tower(features)[0] * math.pi

    trained = Recurrent()
    freshet.torch.attach(publisher, [], {"tower": trained.tower}).close()

    def scores_as_trained():
        with contextlib.suppress(ValueError):  # Some host may still have the last test's tower.
            model = Recurrent()
            ranker = freshet.torch.Ranker(reader, model, {"tower": model.tower}, fixed=[model.graph])
            return torch.equal(ranker(IDS.float()), trained(IDS.float()))
        return False

    eventually(scores_as_trained)
