"""Every tensor of a Ranker's model is in a tower or is listed as fixed, and all copies share what is listed."""

import copy
import pickle
import threading

import pytest
import torch
from torch import nn

import freshet
import freshet.torch
from freshet.local import Cluster

X = torch.randn(5, 4, generator=torch.Generator().manual_seed(0))


@pytest.fixture(scope="module")
def served():
    """A reader, and the only tower that its region has."""
    with (
        Cluster([{"name": "tower", "format": "fp32", "dense": True}]) as cluster,
        freshet.Publisher(cluster.origin_addresses, "trainer") as publisher,
        freshet.Reader(cluster.relay_addresses) as reader,
    ):
        trained = nn.Linear(4, 4)
        freshet.torch.attach(publisher, [], {"tower": trained}).close()
        yield reader, trained


@pytest.fixture
def trained(served, eventually):
    eventually(lambda: freshet.torch.load_dense(served[0], "tower", nn.Linear(4, 4)))
    with torch.no_grad():
        yield served[1]


@pytest.fixture
def ranker_of(served, trained):
    def ranker_of(model, *fixed):
        return freshet.torch.Ranker(served[0], model.eval(), {"tower": model[0]}, fixed=fixed, every=3600)

    return ranker_of


class Penalty(nn.Module):
    def __init__(self, kind):
        super().__init__()
        if kind == "attribute":
            self.penalty = torch.zeros(4)
        elif kind == "parameter":
            self.penalty = nn.Parameter(torch.zeros(4), requires_grad=False)
        else:
            self.register_buffer("penalty", torch.zeros(4), persistent=kind == "buffer")

    def forward(self, x):
        return x + self.penalty


class WithOwnTrain(nn.Sequential):
    def train(self, mode=True):
        return super().train(mode)


class Merging(nn.Linear):
    """Like LoRA, it adds to its weight in eval mode."""

    def __init__(self):
        super().__init__(4, 4)
        self.is_merged = False

    def train(self, mode=True):
        if self.is_merged == mode:
            self.weight.data += -1 if mode else 1
            self.is_merged = not mode
        return super().train(mode)


@pytest.mark.parametrize(
    ("layer", "message"),
    [
        (nn.Linear(4, 4), r"parameters \['1.weight', '1.bias'\]"),
        (nn.BatchNorm1d(4), r"parameters \['1.weight', '1.bias'\]"),
        (nn.BatchNorm1d(4, affine=False), r"buffers \['1.running_mean', '1.running_var', '1.num_batches_tracked'\]"),
    ],
)
def test_a_frozen_layer_outside_the_towers_is_refused_unless_it_is_listed(ranker_of, trained, layer, message):
    model = nn.Sequential(nn.Linear(4, 4), layer.requires_grad_(False))
    with pytest.raises(ValueError, match=f"no table carries the {message}"):
        ranker_of(model)
    assert torch.equal(ranker_of(model, layer)(X), layer(trained(X)))


def test_listing_a_layers_parameters_does_not_list_its_statistics(ranker_of):
    model = nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4))
    with pytest.raises(ValueError, match=r"no table carries the buffers \['1.running_mean'"):
        ranker_of(model, *model[1].parameters())


@pytest.mark.parametrize("listed", ["tensor", "module", "model"])
@pytest.mark.parametrize("around", [nn.Sequential, WithOwnTrain])
@pytest.mark.parametrize("kind", ["attribute", "parameter", "buffer", "not persistent"])
def test_a_change_in_place_to_what_is_listed_is_served_at_once(ranker_of, trained, kind, around, listed):
    model = around(nn.Linear(4, 4), Penalty(kind))
    ranker = ranker_of(model, {"tensor": model[1].penalty, "module": model[1], "model": model}[listed])
    for penalty in 1, 2, 3:
        model[1].penalty.fill_(penalty)
        assert torch.equal(ranker(X), trained(X) + penalty)
        ranker.refresh()


def test_a_listed_tensor_that_was_made_in_inference_mode_is_shared(ranker_of, trained):
    with torch.inference_mode():
        model = WithOwnTrain(nn.Linear(4, 4), Penalty("buffer"))
        ranker = ranker_of(model, model[1])
        model[1].penalty.fill_(1)
        assert torch.equal(ranker(X), trained(X) + 1)


def test_a_listed_buffer_that_was_cast_follows_at_each_refresh(ranker_of, trained):
    model = nn.Sequential(nn.Linear(4, 4), Penalty("buffer"))
    ranker = ranker_of(model, model[1]).double()
    for penalty in 1, 2:
        model[1].penalty.fill_(penalty)
        ranker.refresh()
        assert torch.equal(ranker(X.double()), copy.deepcopy(trained).double()(X.double()) + penalty)


@pytest.mark.parametrize("around", [nn.Sequential, WithOwnTrain])
@pytest.mark.parametrize("kind", ["parameter", "buffer"])
def test_a_listed_tensor_that_was_cast_can_be_changed_through_either_model(ranker_of, trained, kind, around):
    model = around(nn.Linear(4, 4), Penalty(kind))
    ranker, scores = ranker_of(model, model[1]).double(), copy.deepcopy(trained).double()(X.double())
    for penalty, through_ranker in enumerate([True, True, False, True], 1):
        (ranker.model if through_ranker else model)[1].penalty.fill_(penalty)
        for _ in range(2):
            ranker.refresh()
            assert torch.equal(ranker(X.double()), scores + penalty)
        assert torch.equal(copy.deepcopy(ranker)(X.double()), scores + penalty)


@pytest.mark.parametrize("around", [nn.Sequential, WithOwnTrain])
@pytest.mark.parametrize(
    "cast",
    [
        lambda ranker: ranker.double().float(),
        lambda ranker: copy.deepcopy(ranker.double()),
        lambda ranker: pickle.loads(pickle.dumps(ranker.double())),
        torch.inference_mode()(lambda ranker: ranker.double()),
        lambda ranker: ranker.model.double() and ranker,
        lambda ranker: ranker.model.double().float() and ranker,
        lambda ranker: [part.double() for part in ranker.model] and ranker,
    ],
    ids=["and back", "copy", "pickle", "inference mode", "of the model alone", "of that and back", "of its parts"],
)
def test_a_change_of_a_listed_buffer_outlasts_a_refresh_after_any_cast(ranker_of, trained, cast, around):
    model = around(nn.Linear(4, 4), Penalty("buffer"))
    ranker = cast(ranker_of(model, model[1]))
    dtype = ranker.model[1].penalty.dtype
    with torch.inference_mode():
        ranker.model[1].penalty[:2] = ranker.model[1].penalty[2:] = 7
    for _ in range(2):
        ranker.refresh()
        assert torch.allclose(ranker(X.to(dtype)).float(), trained(X) + 7, atol=1e-5)


class CastsInEachCall(nn.Sequential):
    def forward(self, x):
        return self[1].to(self.dtype)(self[0](x).to(self.dtype)).float()


@pytest.mark.parametrize("dtype", [torch.float32, torch.float64])
@pytest.mark.parametrize("how", ["eager", "compiled", "exported"])
def test_a_call_may_cast_a_listed_module(ranker_of, trained, dtype, how):
    """As one does that moves a frozen encoder to the device of its input."""
    model = CastsInEachCall(nn.Linear(4, 4), Penalty("buffer"))
    model.dtype = dtype
    ranker = ranker_of(model, model[1])
    if how == "compiled":
        ranker.compile(backend="eager", fullgraph=True)
    for _ in range(2):
        call = torch.export.export(ranker.model, (X,), strict=True).module() if how == "exported" else ranker
        assert all(torch.equal(call(X), trained(X)) for _ in range(3))
        ranker.refresh()


def test_a_listed_layer_that_merges_its_weights_is_merged_only_once(ranker_of, trained):
    model = nn.Sequential(nn.Linear(4, 4), Merging())
    expected = copy.deepcopy(model[1]).eval()(trained(X))
    ranker = ranker_of(model, model[1])
    for each in ranker, ranker, copy.deepcopy(ranker), pickle.loads(pickle.dumps(ranker)):
        each.refresh()
        assert torch.equal(each(X), expected)


class Adapted(nn.Module):
    """As in LoRA, the adapter starts as zeros, so that merging it changes nothing until it has been trained."""

    def __init__(self):
        super().__init__()
        self.adapter, self.base, self.is_merged = nn.Linear(4, 4), nn.Linear(4, 4), False
        nn.init.zeros_(self.adapter.weight)

    def train(self, mode=True):
        if self.is_merged == mode:
            self.base.weight.data += (-1 if mode else 1) * self.adapter.weight.data
            self.is_merged = not mode
        return super().train(mode)

    def forward(self, x):
        return self.base(x) + (self.adapter.bias if self.is_merged else self.adapter(x))


@pytest.mark.parametrize("starts_in_eval", [True, False])
def test_a_listed_weight_gets_a_merge_that_changed_nothing_in_the_untrained_model(served, trained, starts_in_eval):
    model = Adapted().train(not starts_in_eval)
    expected = model.base(X) + trained(X)
    ranker = freshet.torch.Ranker(served[0], model, {"tower": model.adapter}, fixed=[model.base], every=3600).eval()
    for each in ranker, ranker, copy.deepcopy(ranker):
        assert torch.allclose(each(X), expected, atol=1e-5)
        each.refresh()


def test_an_adapter_that_was_published_in_eval_mode_is_merged_into_a_listed_weight(eventually):
    with (
        Cluster([{"name": "tower", "format": "fp32", "dense": True}]) as cluster,
        freshet.Publisher(cluster.origin_addresses, "trainer") as publisher,
        freshet.Reader(cluster.relay_addresses) as reader,
        torch.no_grad(),
    ):
        adapter, model = nn.Linear(4, 4).eval(), Adapted()
        expected = model.base(X) + adapter(X)
        freshet.torch.attach(publisher, [], {"tower": adapter}).close()
        eventually(lambda: freshet.torch.load_dense(reader, "tower", nn.Linear(4, 4)))
        ranker = freshet.torch.Ranker(reader, model.eval(), {"tower": model.adapter}, fixed=[model.base], every=3600)
        assert torch.allclose(ranker(X), expected, atol=1e-5)


def test_any_listed_object_is_shared(ranker_of):
    model = nn.Sequential(nn.Linear(4, 4))
    model.lock, model.vocabulary = threading.Lock(), {"a": 1}
    ranker = ranker_of(model, model.lock, model.vocabulary)
    ranker.refresh()
    assert ranker.model.lock is model.lock
    assert ranker.model.vocabulary is model.vocabulary


def test_a_listed_object_that_leads_to_a_tower_is_refused(ranker_of):
    model = nn.Sequential(nn.Linear(4, 4))
    model.by_name = {"tower": model[0]}
    with pytest.raises(ValueError, match="'by_name' is tied to the model"):
        ranker_of(model, model.by_name)


def test_what_calls_keep_in_a_listed_module_is_dropped(ranker_of):
    class Keeping(nn.PReLU):
        kept = None

        def forward(self, x):
            self.kept = x if self.kept is None else self.kept
            return self.kept

    model = nn.Sequential(nn.Linear(4, 4), Keeping())
    ranker = ranker_of(model, model[1])
    first = ranker(X)
    ranker.refresh()
    assert not torch.equal(ranker(2 * X), first)


@pytest.mark.parametrize("hold", [lambda layer: {"click": layer}, lambda layer: [layer]], ids=["dict", "list"])
def test_a_layer_in_a_plain_container_is_refused_unless_it_is_listed(ranker_of, hold):
    model, head = nn.Sequential(nn.Linear(4, 4)), nn.Linear(4, 1)
    model[0].heads = hold(head)
    with pytest.raises(ValueError, match=r"no table carries the layers in \['0.heads'\]"):
        ranker_of(model)
    for listed in head, model[0].heads, model:
        ranker_of(model, listed)


@pytest.mark.filterwarnings("ignore")
def test_a_quantized_layer_must_be_listed(ranker_of, trained):
    head = torch.ao.quantization.quantize_dynamic(nn.Sequential(nn.Linear(4, 1)))
    model = nn.Sequential(nn.Linear(4, 4), head)
    with pytest.raises(ValueError, match="no table carries the quantized layers"):
        ranker_of(model)
    assert torch.equal(ranker_of(model, head)(X), head(trained(X)))
