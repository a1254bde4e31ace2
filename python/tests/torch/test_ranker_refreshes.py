"""Nothing that a call leaves behind, or reaches outside its own copy, makes a Ranker score with old weights."""

import copy
import os
import re
import signal
import subprocess
import time
import weakref
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn

import freshet
import freshet.torch
from freshet.local import Cluster

X = torch.randn(5, 4, generator=torch.Generator().manual_seed(0))
REPLACED = "has read a weight that the Ranker has replaced"


@pytest.fixture
def cluster():
    with Cluster([{"name": "tower", "format": "fp32", "dense": True}]) as cluster:
        yield cluster


@pytest.fixture
def publish(publisher, reader, eventually):
    def publish(tower):
        """Returns it once the only host has it."""
        versions = []
        freshet.torch.attach(publisher, [], {"tower": tower}, on_published=lambda _, new: versions.extend(new)).close()
        eventually(lambda: freshet.torch.load_dense(reader, "tower", copy.deepcopy(tower)) == versions[-1])
        return tower.eval()

    return publish


class Caching(nn.Linear):
    def __init__(self):
        super().__init__(4, 1)
        self.cached = None

    def forward(self, x):
        if self.cached is None:
            self.cached = self.weight.detach().sum()
        return super().forward(x) + self.cached


class CachingInBuffers(nn.Linear):
    def __init__(self):
        super().__init__(4, 1)
        self.register_buffer("cached", torch.zeros(()), persistent=False)

    def forward(self, x):
        if not self.cached:
            self.cached.copy_(self.weight.detach().sum())
        return super().forward(x) + self.cached


class KeepingItsGraph(Caching):
    def forward(self, x):
        self.last = nn.Linear.forward(self, x)
        return self.last


class DroppingInTrain(Caching):
    def train(self, mode=True):
        if mode:
            self.cached = None
        return super().train(mode)


class DroppingInLoad(Caching):
    def _load_from_state_dict(self, *arguments):
        self.cached = None
        return super()._load_from_state_dict(*arguments)


def dropping_in_a_hook():
    tower = Caching()
    tower.register_load_state_dict_pre_hook(lambda module, *_: setattr(module, "cached", None))
    return tower


class StrippingAPrefix(DroppingInLoad):
    def load_state_dict(self, state):
        return super().load_state_dict({name[len("module.") :]: value for name, value in state.items()})


def spectral_norm():
    return nn.utils.spectral_norm(nn.Linear(4, 1))


@pytest.mark.parametrize("make", [Caching, CachingInBuffers, KeepingItsGraph, spectral_norm])
def test_what_a_call_leaves_in_the_model_ends_with_its_weights(reader, publish, make):
    publish(make())
    model = make().eval()
    ranker = freshet.torch.Ranker(reader, model, {"tower": model}, every=3600)
    for call in ranker, lambda x: ranker.model(x):
        call(X)
        trained, copied = publish(make()), copy.deepcopy(ranker)
        ranker.refresh()
        assert torch.equal(ranker(X), trained(X))
        assert torch.equal(copied(X), trained(X))


@pytest.mark.parametrize("make", [DroppingInTrain, DroppingInLoad, StrippingAPrefix, dropping_in_a_hook])
def test_a_model_that_was_warmed_up_drops_its_cache(reader, publish, make):
    trained, model = publish(make()), make().eval()
    model(X)
    assert torch.equal(freshet.torch.Ranker(reader, model, {"tower": model})(X), trained(X))


class Merging(nn.Linear):
    """As LoRA's layers do, it adds its update to its weight for as long as it is in eval mode."""

    def __init__(self):
        super().__init__(4, 4)
        self.update, self.merged = nn.Parameter(torch.randn(4, 4)), False

    def train(self, mode=True):
        if mode == self.merged:
            self.weight.data += -self.update if mode else self.update
            self.merged = not mode
        return super().train(mode)

    def forward(self, x):
        return super().forward(x) + (0 if self.merged else x @ self.update.T)


class MergingItsTower(nn.Sequential):
    """It notes the merge in a list, as PEFT's layers do."""

    def __init__(self):
        super().__init__(nn.Linear(4, 1))
        self.merged = []

    def train(self, mode):
        if mode == bool(self.merged):
            self[0].bias.data += -1 if mode else 1
            self.merged[:] = [] if mode else ["default"]
        return super().train(mode)


def test_a_tower_is_loaded_in_the_mode_in_which_it_was_copied(reader, publish):
    for tower_of in (lambda model: model), (lambda model: model[0]):
        trained, model = MergingItsTower().eval(), MergingItsTower().eval()
        scores = trained(X)
        publish(tower_of(trained))
        assert torch.equal(trained(X), scores)
        assert torch.allclose(freshet.torch.Ranker(reader, model, {"tower": tower_of(model)})(X), scores, atol=1e-5)


def test_an_export_keeps_the_mode_of_its_tower(cluster, publish, eventually, tmp_path):
    trained, loaded = publish(Merging().eval()), Merging().eval()
    subprocess.run(["freshet", "export", tmp_path, "--config", cluster.config], check=True)
    exported = b"".join(file.read_bytes() for file in tmp_path.rglob("*.safetensors"))
    assert re.search(rb'"freshet.layout.tower.0": ?"[0-9a-f]+"', exported), "earlier versions must find the layout"
    with Cluster([{"name": "tower", "format": "fp32", "dense": True}]) as new:
        subprocess.run(["freshet", "import", tmp_path, "--config", new.config], check=True)
        with freshet.Reader(new.relay_addresses) as reader:
            eventually(lambda: freshet.torch.load_dense(reader, "tower", loaded))
    assert torch.allclose(loaded(X), trained(X), atol=1e-4)


def test_what_eval_does_to_weights_is_done_once_to_each(reader, publish):
    outside, trained = Merging(), publish(Merging())
    models = [nn.Sequential(copy.deepcopy(outside), Merging()).train(mode) for mode in (False, True)]
    rankers = [freshet.torch.Ranker(reader, each, {"tower": each[1]}, fixed=[each[0]], every=3600) for each in models]
    for is_training in True, False, False:
        for ranker in rankers:
            ranker.eval().refresh()
            assert torch.allclose(ranker(X), trained(outside(X)), atol=1e-4)
        trained = publish(Merging().train(is_training))
    loaded = Merging().eval()
    freshet.torch.load_dense(reader, "tower", loaded)
    assert torch.allclose(loaded(X), trained(X), atol=1e-4)
    rankers[0].double().refresh()
    assert torch.allclose(rankers[0](X.double()).float(), trained(outside(X)), atol=1e-4)
    assert all(torch.allclose(model[0](X), outside(X), atol=1e-4) for model in models)


@pytest.mark.parametrize("target", ["ranker", "model"])
def test_a_mode_and_a_type_that_are_set_later_outlast_refreshes(reader, publish, target):
    def make():
        return nn.Sequential(nn.BatchNorm1d(4), nn.Dropout(), nn.Linear(4, 1))

    publish(make())
    model = make()
    ranker = freshet.torch.Ranker(reader, model, {"tower": model}, every=3600)
    (ranker if target == "ranker" else ranker.model).eval().double()
    trained = publish(make()).double()
    ranker.refresh()
    assert torch.equal(ranker(X.double()), trained(X.double()))


def test_a_refresh_that_is_under_way_undoes_no_eval(reader, publish, monkeypatch):
    model = publish(nn.Linear(4, 1)).train()
    ranker = freshet.torch.Ranker(reader, model, {"tower": model}, every=3600)
    publish(nn.Linear(4, 1))
    with ThreadPoolExecutor() as pool:
        monkeypatch.setattr("freshet.torch.ranker.wait_for_gpus", lambda _: (pool.submit(ranker.eval), time.sleep(0.2)))
        ranker.refresh()
    assert not ranker.model.training


def test_replaced_weights_are_freed_only_after_a_wait_for_their_device(reader, publish, monkeypatch):
    """The tensors are on the CPU, and only say that they are not. python/tests/gpu has the tests on a real GPU."""
    queued, freed_early, weights = [], [], []

    class Queuing(nn.Linear):
        def forward(self, meanwhile):
            meanwhile()
            queued.append(id(self.weight))
            weights.append(weakref.ref(self.weight, lambda _, key=queued[-1]: freed_early.append(key in queued)))

    def replace():
        publish(nn.Linear(4, 1))
        with monkeypatch.context() as patch:
            patch.setattr(torch.Tensor, "is_cuda", True)
            patch.setattr(torch.cuda, "synchronize", lambda _: queued.clear())
            ranker.refresh()

    publish(nn.Linear(4, 1))
    model = Queuing(4, 1)
    ranker = freshet.torch.Ranker(reader, model, {"tower": model}, every=3600)
    for meanwhile in (lambda: None), replace:
        ranker(meanwhile)
        replace()
    assert freed_early == [False, False]


class ByName(nn.Sequential):
    def forward(self, x, role="serving"):
        return globals()[f"{role}_tower"](x)


class WeightByName(nn.Sequential):
    def forward(self, x, role="serving"):
        return x @ globals()[f"{role}_tower"].weight.T


class WeightsByName(nn.Sequential):
    def forward(self, x, role="serving"):
        return nn.functional.linear(x, *globals()[f"{role}_tower"].parameters())


class BareWeight(nn.Sequential):
    def forward(self, x, role="serving"):
        return x @ globals()[f"{role}_weight"].T


@pytest.mark.parametrize("take", [lambda weight: weight, torch.detach], ids=["itself", "view"])
def test_a_weight_that_a_later_global_holds_raises(reader, publish, monkeypatch, take):
    model = BareWeight(publish(nn.Linear(4, 1)))
    ranker = freshet.torch.Ranker(reader, model, {"tower": model[0]})
    monkeypatch.setitem(globals(), "serving_weight", take(model[0].weight))
    for _ in range(2):
        with pytest.raises(ValueError, match=REPLACED):
            ranker(X)


@pytest.mark.parametrize("take", [lambda weight: weight, torch.detach], ids=["itself", "view"])
def test_a_weight_that_a_global_gets_after_a_call_raises(reader, publish, monkeypatch, take):
    model = BareWeight(publish(nn.Linear(4, 1)))
    ranker = freshet.torch.Ranker(reader, model, {"tower": model[0]}, every=3600)
    monkeypatch.setitem(globals(), "serving_weight", torch.ones(1, 4))
    ranker(X)
    monkeypatch.setitem(globals(), "serving_weight", take(model[0].weight))
    with pytest.raises(ValueError, match=REPLACED):
        ranker(X)


kept_weights = []


class KeepsItsWeight(nn.Sequential):
    def forward(self, x):
        if not kept_weights:
            kept_weights.append(self[0].weight.detach())
        return x @ kept_weights[0].T


def test_a_list_of_old_weights_that_a_global_gets_raises(reader, publish, monkeypatch):
    model = KeepsItsWeight(publish(nn.Linear(4, 1)))
    ranker, weights = freshet.torch.Ranker(reader, model, {"tower": model[0]}, every=3600), [model[0].weight]
    monkeypatch.setitem(globals(), "kept_weights", [])
    ranker(X)
    monkeypatch.setitem(globals(), "kept_weights", weights)
    with pytest.raises(ValueError, match=REPLACED):
        ranker(X)
    kept_weights.clear()
    assert torch.equal(ranker(X), X @ model[0].weight.T)


def test_a_weight_that_a_call_has_cached_in_a_global_raises_once_it_is_replaced(reader, publish, monkeypatch):
    model = KeepsItsWeight(publish(nn.Linear(4, 1)))
    ranker = freshet.torch.Ranker(reader, model, {"tower": model[0]}, every=3600)
    monkeypatch.setitem(globals(), "kept_weights", [])
    ranker(X)
    publish(nn.Linear(4, 1))
    ranker.refresh()
    with pytest.raises(ValueError, match=REPLACED):
        ranker(X)


@pytest.mark.parametrize("kind", [ByName, WeightByName, WeightsByName])
def test_a_call_that_reaches_the_original_raises(reader, publish, monkeypatch, kind):
    publish(nn.Linear(4, 1))
    model = kind(nn.Linear(4, 1))
    ranker = freshet.torch.Ranker(reader, model, {"tower": model[0]})
    monkeypatch.setitem(globals(), "serving_tower", model[0])
    with pytest.raises(ValueError, match="reach all layers through self"):
        ranker(X)
    assert torch.equal(torch.compile(model[0], backend="eager", fullgraph=True)(X), model[0](X))
    assert torch.equal(model(X), X @ model[0].weight.T if kind is WeightByName else model[0](X))
    ranker.compile(backend="eager")  # The compiler may meet the error itself, and wrap it.
    with pytest.raises((ValueError, torch._dynamo.exc.TorchDynamoException), match="reach all layers through self"):
        ranker(X)


def test_the_original_can_be_cast_by_swapping_its_parameters(reader, publish):
    model = nn.Sequential(publish(nn.Linear(4, 1)))
    original = copy.deepcopy(model)
    ranker = freshet.torch.Ranker(reader, original, {"tower": original[0]}, every=3600)
    ranker(X)
    torch.__future__.set_swap_module_params_on_conversion(True)
    try:
        original.double()
    finally:
        torch.__future__.set_swap_module_params_on_conversion(False)
    assert torch.equal(ranker(X), model(X))


def test_a_parameter_that_no_table_carries_is_refused_unless_it_is_fixed(reader, publish):
    publish(nn.Linear(4, 1))
    model = nn.Sequential(nn.Linear(4, 1), nn.PReLU())
    for requires_grad in False, True:
        with pytest.raises(ValueError, match=r"no table carries the parameters \['1.weight'\]"):
            freshet.torch.Ranker(reader, model.requires_grad_(requires_grad), {"tower": model[0]})
    for fixed in model[1], model[1].weight:
        freshet.torch.Ranker(reader, model, {"tower": model[0]}, fixed=[fixed])
    model.append(nn.BatchNorm1d(1, affine=False))
    with pytest.raises(ValueError, match=r"no table carries the buffers \['2.running_mean', '2.running_var'"):
        freshet.torch.Ranker(reader, model, {"tower": model[0]}, fixed=[model[1]])
    freshet.torch.Ranker(reader, model, {"tower": model[0]}, fixed=[model[1], model[2]])


def test_a_load_under_autocast_serves_at_once(reader, publish):
    trained, served = publish(nn.Linear(4, 1)), nn.Linear(4, 1)
    with torch.no_grad(), torch.autocast("cpu"):
        served(X)
        freshet.torch.load_dense(reader, "tower", served)
        assert torch.equal(served(X), trained(X))


def test_freezing_is_refused(reader, publish):
    model = publish(nn.Linear(4, 1))
    ranker = freshet.torch.Ranker(reader, model, {"tower": model})
    with pytest.raises(ValueError, match="freezing"):
        ranker.compile(options={"freezing": True})
    with torch._inductor.config.patch(freezing=True), pytest.raises(ValueError, match="freezing"):
        ranker.compile(fullgraph=True)


def test_calls_do_not_wait_out_each_others_timeouts(cluster, publish, monkeypatch):
    model, timeout = publish(nn.Linear(4, 1)), 3

    def time_a_call(_):
        start = time.monotonic()
        with pytest.raises(freshet.FreshetError):
            ranker(X)
        return time.monotonic() - start

    with freshet.Reader(cluster.relay_addresses, timeout=timeout) as reader:
        ranker = freshet.torch.Ranker(reader, model, {"tower": model}, every=0.1)
        monkeypatch.setattr("freshet.torch.ranker._GRACE", 0)
        os.kill(cluster.hosts[0].running.pid, signal.SIGSTOP)
        try:
            time.sleep(0.5)
            with ThreadPoolExecutor(16) as threads:
                assert max(threads.map(time_a_call, range(16))) < 4 * timeout
        finally:
            os.kill(cluster.hosts[0].running.pid, signal.SIGCONT)


class Siamese(nn.Module):
    def __init__(self):
        super().__init__()
        self.left = self.right = nn.Linear(4, 1)

    def forward(self, x):
        return self.left(x) * self.right(-x)


class WithAPlainTensor(nn.Linear):
    def __init__(self):
        super().__init__(4, 1)
        self.scale = torch.arange(4.0)

    def forward(self, x):
        return super().forward(x * self.scale)


@pytest.mark.parametrize("make", [Siamese, WithAPlainTensor])
def test_a_loaded_export_is_served(reader, publish, tmp_path, make):
    trained = publish(make())
    torch.export.save(torch.export.export(make(), (X,)), tmp_path / "model.pt2")
    model = torch.export.load(tmp_path / "model.pt2").module()
    ranker = freshet.torch.Ranker(reader, model, {"tower": model}, every=3600)
    assert torch.equal(ranker(X), trained(X))
    trained = publish(make())
    ranker.refresh()
    assert torch.equal(ranker(X), trained(X))


class Around(nn.Module):
    """Keeps two results of its tower: one until it hears of a load, and one in a buffer."""

    def __init__(self, tower):
        super().__init__()
        self.tower, self.until_loaded = tower, tower.bias.item()
        self.register_buffer("cached", torch.zeros(()), persistent=False)

    def _load_from_state_dict(self, *arguments):
        self.until_loaded = None
        return super()._load_from_state_dict(*arguments)

    def forward(self):
        if not self.cached:
            self.cached.copy_(self.tower.bias.item())
        return self.until_loaded or self.tower.bias.item(), self.cached.item()


def test_the_module_around_a_tower_keeps_no_results_of_old_weights(reader, publish):
    trained, model = publish(nn.Linear(4, 1)), Around(nn.Linear(4, 1))
    ranker = freshet.torch.Ranker(reader, model, {"tower": model.tower}, every=3600)
    assert ranker() == Around(trained)()
    trained = publish(nn.Linear(4, 1))
    ranker.refresh()
    assert ranker() == Around(trained)()


def test_a_copy_may_take_longer_than_one_lookup_to_load(cluster, publish, monkeypatch):
    model = publish(nn.Linear(4, 1))
    with freshet.Reader(cluster.relay_addresses, timeout=3) as reader:
        copied = copy.deepcopy(freshet.torch.Ranker(reader, model, {"tower": model}, every=3600))
        monkeypatch.setattr("freshet.torch.ranker.wait_for_gpus", lambda _: time.sleep(3.1))
        assert torch.equal(copied(X), model(X))


def test_a_model_that_sizes_its_embedding_by_a_checkpoint_is_served(reader, publish):
    class Resizing(nn.Sequential):
        def _load_from_state_dict(self, state, *_):
            self.items = nn.Embedding(*state["items.weight"].shape)

    trained, model = publish(nn.Linear(4, 1)), Resizing(nn.Linear(4, 1))
    assert torch.equal(freshet.torch.Ranker(reader, model, {"tower": model[0]})(X), trained(X))
