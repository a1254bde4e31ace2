"""A call that reads a replaced weight raises, and a call that cannot is not traced."""

import contextlib
import copy
import functools
import gc
import importlib
import itertools
import sys
import threading
import types
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch
from torch import nn
from torch._dynamo import eval_frame
from torch.utils.flop_counter import FlopCounterMode

import freshet.torch
from freshet.local import Cluster
from freshet.torch import tracing

X = torch.randn(3, 5, 4, generator=torch.Generator().manual_seed(0))
REPLACED = "that the Ranker has replaced"


@pytest.fixture
def cluster():
    with Cluster([{"name": name, "format": "fp32", "dense": True} for name in ("tower", "head")]) as cluster:
        yield cluster


@pytest.fixture
def publish(publisher, reader, eventually):
    def publish(tower, table="tower"):
        """Returns it once the only host has it."""
        versions = []
        freshet.torch.attach(publisher, [], {table: tower}, on_published=lambda _, new: versions.extend(new)).close()
        eventually(lambda: freshet.torch.load_dense(reader, table, copy.deepcopy(tower)) == versions[-1])
        return tower.eval()

    return publish


@pytest.fixture
def traced(monkeypatch):
    """Has an entry for each call that was traced."""
    calls, real = [], freshet.torch.Ranker._call_traced
    monkeypatch.setattr(freshet.torch.Ranker, "_call_traced", lambda *given: calls.append(None) or real(*given))
    return calls


def ranker_of(reader, model, **options):
    return freshet.torch.Ranker(reader, model.eval(), {"tower": model}, every=3600, **options)


#: What a model keeps outside itself, and how it scores with that.
CACHES = {
    "weight": (lambda tower: tower.weight, lambda kept: X @ kept.T),
    "view": (lambda tower: tower.weight.detach().T, lambda kept: X @ kept),
    "array": (lambda tower: tower.weight.detach().numpy(), lambda kept: X @ torch.from_numpy(kept).T),
    "state_dict": (lambda tower: tower.state_dict(), lambda kept: nn.functional.linear(X, **kept)),
    "layer": (lambda tower: tower, lambda kept: nn.Linear.forward(kept, X)),
    "result": (lambda tower: (2 * tower.weight + tower.bias).detach().T.clone(), lambda kept: X @ kept),
}


@pytest.mark.parametrize("mode", [contextlib.nullcontext, torch.inference_mode])
def test_whatever_a_call_caches_outside_the_model_raises_once_its_weights_are_replaced(reader, publish, mode):
    class Caching(nn.Linear):
        def forward(self, kept, keep, score):
            if not kept:
                kept.append(keep(self))
            return score(kept[0])

    publish(nn.Linear(4, 1))
    cases = [(ranker_of(reader, Caching(4, 1)), [], *cache) for cache in CACHES.values()]
    with mode():
        for ranker, *arguments in 2 * cases:
            ranker(*arguments)
    trained = publish(nn.Linear(4, 1))
    for ranker, kept, keep, score in cases:
        ranker.refresh()
        with mode():
            for _ in range(2):
                with pytest.raises(ValueError, match=REPLACED):
                    ranker(kept, keep, score)
            assert torch.equal(ranker([], keep, score), score(keep(trained)))


@pytest.mark.parametrize("how", ["ranker.compile", "torch.compile"])
def test_a_compiled_call_that_reads_a_replaced_weight_raises(reader, publish, how):
    class Given(nn.Linear):
        def forward(self, weight):
            return X @ weight.T

    publish(nn.Linear(4, 1))
    ranker = called = ranker_of(reader, Given(4, 1))
    if how == "torch.compile":
        called = torch.compile(ranker, backend="aot_eager")
    else:
        ranker.compile(backend="aot_eager", fullgraph=True)
    kept = ranker.model.weight
    for _ in range(2):  # The second is compiled.
        called(kept)
    publish(nn.Linear(4, 1))
    ranker.refresh()
    with pytest.raises(ValueError, match=REPLACED):
        called(kept)


@pytest.mark.parametrize("how", ["ranker.compile", "torch.compile"])
def test_what_the_first_call_of_a_compiled_ranker_caches_outside_the_model_raises(reader, publish, how):
    class Caching(nn.Linear):
        def forward(self, kept):
            if not kept:
                kept.append(self.weight.detach().T.clone())
            return X @ kept[0]

    publish(nn.Linear(4, 1))
    ranker = called = ranker_of(reader, Caching(4, 1))
    if how == "torch.compile":
        called = torch.compile(ranker, backend="aot_eager")
    else:
        ranker.compile(backend="aot_eager", fullgraph=True)
    kept = []
    for _ in range(2):
        called(kept)
    publish(nn.Linear(4, 1))
    ranker.refresh()
    with pytest.raises(ValueError, match=REPLACED):
        called(kept)


def opaque(graph, _):
    """A backend that, like Inductor, shows no operator to a dispatch mode."""

    def run(*inputs):
        with torch.utils._python_dispatch._disable_current_modes():
            return graph(*inputs)

    return run


@pytest.fixture(params=["with its switch", "as PyTorch 2.11"])
def any_pytorch(request, monkeypatch):
    """That version cannot run compiled functions as they are written on one thread alone."""
    if request.param == "as PyTorch 2.11":
        monkeypatch.setattr(eval_frame, "_callback_from_stance", eval_frame._callback_from_stance)
        monkeypatch.setattr(tracing, "_uncompiled", functools.cache(tracing._uncompiled.__wrapped__))
        with monkeypatch.context() as meanwhile:
            meanwhile.delattr(eval_frame, "_use_eager_on_nested_compile", raising=False)
            tracing._uncompiled()


@pytest.mark.usefixtures("any_pytorch")
@pytest.mark.parametrize("fullgraph", [False, True])
def test_a_read_inside_a_function_that_the_model_compiles_raises(reader, publish, fullgraph):
    score = torch.compile(lambda weight: (X * weight).sum(-1), backend=opaque, fullgraph=fullgraph)

    class Given(nn.Linear):
        def forward(self, weight):
            return score(weight) + 1  # An answer that no trace has seen being made would be refused by itself.

    publish(nn.Linear(4, 1))
    ranker = ranker_of(reader, Given(4, 1))
    kept = ranker.model.weight
    for _ in range(2):
        ranker(kept)
    publish(nn.Linear(4, 1))
    ranker.refresh()
    with pytest.raises(ValueError, match=REPLACED):
        ranker(kept)


class Ordinary(nn.Module):
    """It has statistics, attention, a buffer that is a view, a recurrent layer, tied weights, and a cycle."""

    def __init__(self):
        super().__init__()
        self.norm, self.recurrent = nn.BatchNorm1d(5), nn.GRU(4, 4, batch_first=True)
        self.attention = nn.TransformerEncoderLayer(4, 2, 8, batch_first=True)
        self.first, self.last = nn.Linear(4, 4), nn.Linear(4, 4)
        self.last.weight = self.first.weight
        self.register_buffer("positions", torch.rand(5, 4).unsqueeze(0))
        self.register_buffer("mask", torch.full((5, 5), -torch.inf).triu(1), persistent=False)
        self.last.register_forward_hook(self.double_it)

    def double_it(self, _layer, _inputs, output):
        return 2 * output

    def forward(self, x):
        return self.last(self.recurrent(self.attention(self.norm(self.first(x + self.positions)), self.mask))[0])


def plain():
    return nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(5), nn.ReLU(), nn.Linear(4, 1))


@pytest.mark.parametrize("how", ["no_grad", "grad", "inference", "autocast", "ranker.compile", "torch.compile"])
def test_only_the_first_call_after_each_refresh_of_an_ordinary_model_is_traced(reader, publish, traced, how):
    """The program keeps the original, as the README's does, and the garbage collector never runs."""
    make = plain if "compile" in how else Ordinary
    publish(make())
    model = make()
    ranker = called = ranker_of(reader, model)
    if how == "torch.compile":
        called = torch.compile(ranker, backend="aot_eager")
    elif how == "ranker.compile":
        ranker.compile(backend="aot_eager", fullgraph=True)
    with contextlib.ExitStack() as stack:
        stack.callback(gc.enable)
        gc.disable()
        for _ in range(3):
            trained = publish(make())
            ranker.refresh()
            mode = torch.inference_mode() if how == "inference" else torch.set_grad_enabled(how == "grad")
            with mode, torch.autocast("cpu", enabled=how == "autocast"):
                for _ in range(2):
                    assert torch.equal(called(X), trained(X))
                model(X)
    assert len(traced) == 3


def test_calls_are_traced_for_just_as_long_as_something_holds_a_replaced_weight(
    reader, publish, traced, monkeypatch, caplog
):
    monkeypatch.setattr("freshet.torch.old_weights._WARN_AFTER", 0)
    trained, model = publish(Ordinary()), Ordinary()
    ranker = ranker_of(reader, model)
    ranker(X)
    for hold in (
        lambda: torch.optim.SGD(model.parameters()),
        model.state_dict,
        lambda: model.positions._base,
        lambda: model.double().first.bias,
    ):
        traced.clear()
        holder = hold()
        for _ in range(2):
            with torch.no_grad():
                assert torch.equal(ranker(X), trained(X))
        del holder
        gc.collect()
        ranker(X)
        assert len(traced) == 2
    assert "calls are traced" in caplog.text


def test_a_tower_that_has_not_changed_is_not_replaced(reader, publish, traced):
    """Both towers lie in one storage, as after loading a mapped file."""
    model = copy.deepcopy(nn.Sequential(publish(nn.Linear(4, 4)), publish(nn.Linear(4, 1), "head")))
    nn.utils.vector_to_parameters(nn.utils.parameters_to_vector(model.parameters()).detach(), model.parameters())
    ranker = freshet.torch.Ranker(reader, model, {"tower": model[0], "head": model[1]}, every=3600)
    ranker(X)
    head = publish(nn.Linear(4, 1), "head")
    ranker.refresh()
    assert torch.equal(ranker(X), head(model[0](X)))
    assert torch.equal(ranker(X), head(model[0](X)))
    assert len(traced) == 2
    held = model[1].weight
    assert torch.equal(ranker(X), head(model[0](X)))
    assert (len(traced), held.shape) == (3, (1, 4))


def test_calls_beside_refreshes_never_raise(reader, publish):
    towers = [publish(Ordinary())]
    ranker, done = ranker_of(reader, Ordinary()), threading.Event()

    def call():
        scores = {}
        while not done.is_set():
            with torch.no_grad():
                scores[ranker(X).sum().item()] = None
        return scores.keys()

    with ThreadPoolExecutor(2) as threads, torch.no_grad():
        callers = [threads.submit(call) for _ in range(2)]
        try:
            for _ in range(4):
                towers.append(publish(Ordinary()))
                ranker.refresh()
        finally:
            done.set()
        assert all(caller.result() <= {tower(X).sum().item() for tower in towers} for caller in callers)


@pytest.mark.filterwarnings("ignore")
@pytest.mark.usefixtures("any_pytorch")
def test_a_traced_call_may_compile_and_use_any_kind_of_tensor(reader, publish):
    from torch.nn.attention.flex_attention import flex_attention

    sine = torch.compile(lambda x: x.sin(), backend="aot_eager", fullgraph=True)

    class Unusual(nn.Linear):
        def forward(self, x):
            x = torch.vmap(super().forward)(x)
            x = torch.cond(x.sum() > 0, torch.cos, torch.tanh, (sine(x),))
            x = flex_attention(x[None], x[None], x[None])[0]
            x = torch.nested.as_nested_tensor([x[0], x[1, :2]], layout=torch.jagged).relu().values()
            return torch.sparse.mm(torch.eye(7).to_sparse(), x)

    trained = publish(Unusual(4, 4))
    ranker = ranker_of(reader, Unusual(4, 4))
    with torch.no_grad():
        for _ in range(2):
            assert torch.equal(ranker(X), trained(X))


class Folding(nn.Linear):
    def __init__(self, kept):
        super().__init__(4, 1)
        self.kept = kept

    def forward(self, x):
        if not self.kept:
            self.kept["folded"] = self.weight.detach().T.clone()
        return x @ self.kept["folded"]


class FoldingInEval(Folding):
    def train(self, mode=True):
        if not mode:
            self.kept["folded"] = self.weight.detach().T.clone()
        return super().train(mode)


def test_a_cache_of_untrained_weights_is_refused_unless_a_load_renews_it(reader, publish):
    trained, model = publish(Folding({})), Folding({})
    model(X)
    with pytest.raises(ValueError, match=r"no table carries the tensors in \['kept'\]"):
        ranker_of(reader, model)
    assert torch.equal(ranker_of(reader, FoldingInEval({}))(X), trained(X))


def test_a_plain_tensor_is_served_if_it_is_fixed(reader, publish):
    publish(nn.Linear(4, 4))
    model = nn.Sequential(nn.Linear(4, 4), Folding({"folded": torch.ones(4, 1)}).requires_grad_(False))
    freshet.torch.Ranker(reader, model, {"tower": model[0]}, fixed=[model[1]])
    model[0].scale = torch.ones(())
    with pytest.raises(ValueError, match=r"\['0.scale'\]"):
        freshet.torch.Ranker(reader, model, {"tower": model[0]}, fixed=[model[1]])
    for fixed in model[0].scale, model[0], model:
        freshet.torch.Ranker(reader, model, {"tower": model[0]}, fixed=[fixed, model[1]])


def test_a_result_that_a_later_call_caches_outside_the_model_raises(reader, publish):
    class Late(nn.Linear):
        def forward(self, kept):
            if kept == []:
                kept.append(self.weight.detach().T.clone())
            return X @ (kept[0] if kept else self.weight.T)

    publish(nn.Linear(4, 1))
    ranker, kept = ranker_of(reader, Late(4, 1)), []
    ranker(None)
    ranker(kept)
    publish(nn.Linear(4, 1))
    ranker.refresh()
    with pytest.raises(ValueError, match=REPLACED):
        ranker(kept)


def fold_into(kept, weight):
    if kept == []:
        kept.append(weight.detach().T.clone())
    return kept[0] if kept else weight.T


def in_a_variable(model, kept):
    weight = model.layer.weight
    if kept == []:
        kept.append(weight.detach().T.clone())
    return X @ (kept[0] if kept else weight.T)


def in_inference_mode(model, kept):
    with torch.inference_mode():
        model.layer.bias.sum()
    return in_a_variable(model, kept)


def in_another_mode(model, kept):
    with FlopCounterMode(display=False) if kept == [] else contextlib.nullcontext():
        return in_a_variable(model, kept)


def through_a_layer(model, kept):
    if kept == []:
        kept.append(model.layer(model.layer.weight).detach())
    return X * (kept[0] if kept else 1)


class Scoring(nn.Module):
    def __init__(self):
        super().__init__()
        self.layer = nn.Linear(4, 1)

    def forward(self, score, *arguments):
        return score(self, *arguments)


def test_what_a_later_call_caches_raises_however_it_has_taken_the_weight(reader, publish):
    scores = [
        in_a_variable,
        in_inference_mode,
        in_another_mode,
        through_a_layer,
        lambda model, kept: X @ fold_into(kept, model.layer.weight),
        lambda model, kept: X @ fold_into(kept, next(model.parameters())),
        lambda model, kept: X @ fold_into(kept, model.state_dict()["layer.weight"]),
        lambda model, kept: X @ fold_into(kept, model.layer._parameters["weight"]),
    ]
    publish(Scoring())
    cases = [(ranker_of(reader, Scoring()), score, []) for score in scores]
    with torch.no_grad():
        for ranker, score, kept in cases:
            for given in None, None, None, kept, kept:
                ranker(score, given)
                assert not torch._C._len_torch_dispatch_stack()
        trained = publish(Scoring())
        for ranker, score, kept in cases:
            ranker.refresh()
            with pytest.raises(ValueError, match=REPLACED):
                ranker(score, kept)
            assert torch.equal(ranker(score, None), trained(score, None))


def test_a_state_that_began_as_a_weight_may_be_passed_back_after_a_refresh(reader, publish):
    def step(model, state):
        return model.layer.weight.clone().add_(state)

    publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    with torch.no_grad():
        state = ranker(step, ranker(step, torch.ones(4)))
        trained = publish(Scoring())
        ranker.refresh()
        assert torch.equal(ranker(step, state), trained(step, state))


@pytest.mark.xfail(strict=True, raises=ValueError, reason="2111")
def test_a_batch_in_which_the_model_has_cast_a_feature_may_be_scored_after_a_refresh(reader, publish):
    def step(model, batch):
        batch["x"] = batch["x"].float()
        return model.layer.weight * batch["x"]

    publish(Scoring())
    ranker, batch = ranker_of(reader, Scoring()), {"x": torch.ones(4, dtype=torch.float64)}
    with torch.no_grad():
        ranker(step, batch)
        trained = publish(Scoring())
        ranker.refresh()
        assert torch.equal(ranker(step, batch), trained(step, batch))


def test_a_result_that_a_later_compiled_call_caches_outside_the_model_raises(reader, publish):
    publish(Scoring())
    ranker, kept = ranker_of(reader, Scoring()), []
    ranker.compile(backend="aot_eager")
    with torch.no_grad():
        for given in None, kept:
            ranker(in_a_variable, given)
        publish(Scoring())
        ranker.refresh()
        with pytest.raises(ValueError, match=REPLACED):
            ranker(in_a_variable, kept)


def caching(fill):
    """Returns a way to score whose cache only a closure holds. The call that is told to fills it."""
    kept = [torch.zeros(1, 4)]

    def score(model, fills=False):
        if fills:
            kept[0] = fill(model.layer, kept[0])
        return model.layer(X) + X @ kept[0].T

    return score


FILLS = {
    "alone": lambda layer, _: layer.weight.clone(),
    "in place": lambda layer, kept: kept.copy_(layer.weight),
    "through data": lambda layer, kept: (kept.data.copy_(layer.weight), kept)[1],
    "with a constant": lambda layer, _: layer.weight @ torch.eye(4),
    "with items": lambda layer, _: layer(X[0, :4]).T,
}


@pytest.mark.parametrize("compiled", [False, True])
@pytest.mark.parametrize("fill", FILLS)
def test_a_cache_outside_the_model_raises_however_it_was_made(reader, publish, fill, compiled):
    publish(Scoring())
    ranker, score = ranker_of(reader, Scoring()), caching(FILLS[fill])
    if compiled:
        ranker.compile(backend="aot_eager")
    with torch.no_grad():
        for fills in False, True, False:
            ranker(score, fills)
        publish(Scoring())
        ranker.refresh()
        for _ in range(2):
            with pytest.raises(ValueError, match=REPLACED):
                ranker(score)


def test_constants_inputs_and_fixed_tensors_outside_the_model_are_served(reader, publish):
    constant, table, masks = torch.ones(1), torch.zeros(1), []

    def score(model, batch=None):
        if not masks:
            masks.append(torch.ones(5, 1).tril_())
        return model.layer(batch.x) * masks[0] + constant + table if batch else None

    publish(Scoring())
    ranker = ranker_of(reader, Scoring(), fixed=[table])
    ranker(score)
    for _ in range(2):
        table += 1
        trained, batch = publish(Scoring()), types.SimpleNamespace(x=X + 1)
        ranker.refresh()
        assert torch.equal(ranker(score, batch), trained(score, batch))


KEPT = {}


class Rare(nn.Linear):
    def cache(self):
        return KEPT

    def forward(self, x, is_rare=False):
        if not is_rare:
            return super().forward(x)
        if "items" not in self.cache():
            self.cache()["items"] = super().forward(X)
        return super().forward(x) * self.cache()["items"]


class RareByName(nn.Linear):
    def forward(self, x, is_rare=False):
        kept = globals()["kept".upper()]
        if is_rare and "items" not in kept:
            kept["items"] = super().forward(X)
        return super().forward(x) * (kept["items"] if is_rare else 1)


@pytest.mark.parametrize("compiled", [False, True])
@pytest.mark.parametrize("kind", [Rare, RareByName])
def test_a_cache_that_the_first_call_after_a_refresh_does_not_read_raises(reader, publish, kind, compiled):
    KEPT.clear()
    publish(nn.Linear(4, 1))
    ranker = ranker_of(reader, kind(4, 1))
    if compiled:
        ranker.compile(backend="aot_eager")
    with torch.no_grad():
        for is_rare in False, True:
            ranker(X, is_rare)
        trained = publish(nn.Linear(4, 1))
        ranker.refresh()
        for _ in range(2):
            assert torch.equal(ranker(X), trained(X))
        with pytest.raises(ValueError, match=REPLACED):
            ranker(X, True)
        KEPT.clear()
        for _ in range(2):
            assert torch.equal(ranker(X, True), trained(X) * trained(X))


def test_a_cache_outside_the_model_that_is_no_tensor_raises(reader, publish):
    kept = []

    def score(model):
        kept[:] = kept or model.layer.weight.tolist()
        return X @ torch.tensor(kept).T

    publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    ranker(score)
    publish(Scoring())
    ranker.refresh()
    with pytest.raises(ValueError, match=REPLACED):
        ranker(score)


def test_a_mask_that_a_function_has_cached_for_a_later_length_is_served(reader, publish):
    mask = functools.lru_cache(lambda length: torch.ones(length, length).tril())

    def score(model, x):
        return mask(len(x)) @ model.layer(x)

    publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    with torch.no_grad():
        for length in 5, 5, 4:
            ranker(score, X[0, :length])
        trained = publish(Scoring())
        ranker.refresh()
        assert torch.equal(ranker(score, X[0, :4]), trained(score, X[0, :4]))


FREQUENCIES, MASKS, LONGEST = torch.rand(1), {}, None


def causal(length, dtype=torch.float32):
    return torch.ones(length, length, dtype=dtype).tril_()


def in_a_dict(x):
    if len(x) not in MASKS:
        MASKS[len(x)] = x.new_ones(len(x), len(x)).tril()
    return MASKS[len(x)]


def in_a_global(x):
    global LONGEST
    if LONGEST is None or len(LONGEST) < len(x):
        LONGEST = causal(len(x))
    return LONGEST[: len(x), : len(x)]


def with_keywords():
    mask = functools.lru_cache(maxsize=2, typed=True)(causal)
    return lambda x: mask(len(x), dtype=x.dtype)


def with_positions():
    mask = functools.cache(causal)
    table = functools.cache(lambda length: ((mask(length) * FREQUENCIES).sin(), mask(length).cos()))
    return lambda x: sum(table(len(x)))


@pytest.mark.parametrize("mode", [torch.no_grad, torch.inference_mode])
@pytest.mark.parametrize("make", [lambda: in_a_dict, lambda: in_a_global, with_keywords, with_positions])
def test_masks_of_later_calls_are_served_and_cost_no_lasting_trace(reader, publish, traced, make, mode):
    global LONGEST
    MASKS.clear()
    LONGEST, mask = None, make()

    def score(model, x):
        return mask(x) @ model.layer(x)

    trained = publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    for lengths in (2, 2, 3, 1, 2, 4), (4, 2, 5, 3), (3, 5, 1):
        with mode():
            for length in lengths:
                assert torch.equal(ranker(score, X[0, :length]), trained(score, X[0, :length]))
            traced.clear()
            ranker(score, X[0, :2])
            assert not traced
        trained = publish(Scoring())
        ranker.refresh()


def test_new_shapes_are_not_traced_if_the_code_has_no_variable_to_fill(reader, publish, traced):
    publish(plain())
    ranker = ranker_of(reader, plain())
    with torch.no_grad():
        for size in 1, 2, 3:
            ranker(X[:size])
    assert len(traced) == 1


def test_a_cached_mask_is_served_while_an_older_call_delays_the_search(reader, publish):
    mask, has_begun, may_end = functools.cache(causal), threading.Event(), threading.Event()

    def score(model, x, waits=False):
        if waits:
            has_begun.set()
            may_end.wait()
        return mask(len(x)) @ model.layer(x).detach()

    publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    for length in 5, 4:
        ranker(score, X[0, :length])
    with ThreadPoolExecutor(1) as threads:
        older = threads.submit(ranker, score, X[0], True)
        try:
            has_begun.wait()
            trained = publish(Scoring())
            ranker.refresh()
            assert torch.equal(ranker(score, X[0, :4]), trained(score, X[0, :4]))
        finally:
            may_end.set()
        older.result()


@pytest.mark.parametrize("how", ["computed", "written", "written in a dict", "through a list"])
def test_a_result_of_weights_that_is_cached_like_a_mask_raises(reader, publish, how):
    now, kept = types.SimpleNamespace(), {}
    folded = functools.cache(lambda length: now.weight[:, :length].clone())
    zeros = functools.cache(lambda length: torch.zeros(1, length))

    def score(model, x):
        length, now.weight = len(x), model.layer.weight
        if how == "computed":
            return folded(length) @ x
        if how == "through a list":
            return kept.setdefault(length, torch.tensor(now.weight[:, :length].tolist())) @ x
        if how == "written in a dict" and length not in kept:
            kept[length] = torch.zeros(1, length)
        cache = zeros(length) if how == "written" else kept[length]
        if x.sum() == 0:
            cache.data.copy_(now.weight[:, :length])
        return cache @ x

    publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    with torch.no_grad():
        for x in torch.ones(4), torch.ones(3), torch.zeros(3):
            ranker(score, x)
        del now.weight
        publish(Scoring())
        ranker.refresh()
        with pytest.raises(ValueError, match=REPLACED + r".* shape \(1, 3\)"):
            ranker(score, torch.ones(3))


def test_a_call_may_read_a_mask_that_a_running_call_has_just_made(reader, publish):
    has_made, may_end = threading.Event(), threading.Event()

    def score(model, x, waits=False):
        mask = in_a_dict(x)
        if waits:
            has_made.set()
            may_end.wait()
        return mask @ model.layer(x).detach()

    MASKS.clear()
    publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    ranker(score, X[0])
    trained = publish(Scoring())
    ranker.refresh()
    with ThreadPoolExecutor(1) as threads:
        maker = threads.submit(ranker, score, X[0, :4], True)
        try:
            has_made.wait()
            assert torch.equal(ranker(score, X[0, :4]), trained(score, X[0, :4]))
        finally:
            may_end.set()
        maker.result()


def test_a_mask_in_a_variable_whose_length_comes_from_the_values_of_an_input_is_served(reader, publish):
    def score(model, length):
        return in_a_dict(X[0, :length]) @ model.layer(X[0, :length])

    MASKS.clear()
    publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    with torch.no_grad():
        for length in torch.tensor([5, 4]):
            ranker(score, length)
        trained = publish(Scoring())
        ranker.refresh()
        assert torch.equal(ranker(score, torch.tensor(4)), trained(score, 4))


def test_a_mask_that_only_an_untraced_call_has_made_is_served(reader, publish):
    def score(model, length):
        return in_a_dict(X[0, :length]) @ model.layer(X[0, :length]) if length else None

    MASKS.clear()
    publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    with torch.no_grad():
        for length in torch.tensor([0, 4]):
            ranker(score, length)
        trained = publish(Scoring())
        ranker.refresh()
        assert torch.equal(ranker(score, torch.tensor(4)), trained(score, 4))


def test_a_mask_in_an_attribute_of_a_global_object_is_served(reader, publish):
    kept = types.SimpleNamespace(by_length={})

    def score(model, x):
        return kept.by_length.setdefault(len(x), causal(len(x))) @ model.layer(x)

    publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    with torch.no_grad():
        for length in 5, 4:
            ranker(score, X[0, :length])
        trained = publish(Scoring())
        ranker.refresh()
        assert torch.equal(ranker(score, X[0, :4]), trained(score, X[0, :4]))


@pytest.mark.parametrize("is_decorated", [False, True])
def test_a_traced_call_may_follow_a_call_that_is_still_under_autocast(reader, publish, is_decorated):
    """All threads share autocast's casts of the weights, until any of them leaves it."""
    has_cast, may_end = threading.Event(), threading.Event()

    def score(model, waits=False):
        scores = model.layer(X).detach()
        if waits:
            has_cast.set()
            may_end.wait()
        return scores

    def call(*arguments):
        with torch.autocast("cpu"):
            return ranker(score, *arguments)

    def casts_outside():
        with torch.autocast("cpu"):
            score(ranker.model, waits=True)

    score = torch.autocast("cpu")(score) if is_decorated else score
    trained, ranker = publish(Scoring()), ranker_of(reader, Scoring())
    call()
    ranker.refresh()
    with ThreadPoolExecutor(1) as threads:
        other = threads.submit(casts_outside)
        try:
            has_cast.wait()
            # Leaving autocast would empty its cache, but a running call keeps the casts that it is using.
            with torch.autocast("cpu"):
                in_use = ranker.model.layer(X.clone().requires_grad_())
                assert torch.equal(call(), trained.layer(X))
            del in_use
        finally:
            may_end.set()
        other.result()


INSTALLED = """
import torch

KEPT = {}


class Layer(torch.nn.Linear):
    def forward(self, x, is_rare=False):
        if is_rare and not KEPT:
            KEPT["items"] = super().forward(torch.ones(4)).detach()
        return super().forward(x) * (KEPT["items"] if is_rare else 1)

    def setting(self, name):
        return globals()[name]
"""


def test_an_installed_layer_that_computes_names_is_not_traced_and_its_cache_raises(
    reader, publish, traced, tmp_path, monkeypatch
):
    def score(model, is_rare):
        return model.layer(X, is_rare).detach()

    (tmp_path / "site-packages").mkdir()
    (tmp_path / "site-packages/installed.py").write_text(INSTALLED)
    monkeypatch.syspath_prepend(tmp_path / "site-packages")
    monkeypatch.setitem(sys.modules, "installed", importlib.import_module("installed"))
    publish(Scoring())
    model = Scoring()
    model.layer = sys.modules["installed"].Layer(4, 1)
    ranker = ranker_of(reader, model)
    for is_rare in False, True:
        ranker(score, is_rare)
    assert len(traced) == 1
    publish(Scoring())
    ranker.refresh()
    ranker(score, False)
    with pytest.raises(ValueError, match=REPLACED):
        ranker(score, True)


STORE = """
KEPT, ELSEWHERE = {}, {}


def cached(make):
    return KEPT.setdefault(0, make())


class Store:
    kept = {}

    def cached(self, make):
        return self.kept.setdefault(0, make())


class Front:
    def cached(self, make):
        return ELSEWHERE.setdefault(0, make())


STORE, FRONT = Store(), Front()
"""
LAYERS = """
from .store import FRONT, STORE, cached


def by_a_function(make):
    return cached(make)


def by_an_object(make):
    return STORE.cached(make)


def by_a_method(make):
    return FRONT.cached(make)
"""
BEYOND_REACH = pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="1780: that search would take seconds"
)


@pytest.mark.parametrize("is_a_number", [False, True])
@pytest.mark.parametrize(
    ("way", "is_large"),
    [
        *itertools.product(["by_a_function", "by_an_object"], [False, True]),
        ("by_a_method", False),
        pytest.param("by_a_method", True, marks=BEYOND_REACH),
    ],
)
def test_a_cache_in_another_file_of_an_installed_package_raises(
    reader, publish, tmp_path, monkeypatch, way, is_large, is_a_number
):
    """Only untraced calls use the tensor. Traced calls use the number, but show nothing of that."""

    def score(model, uses_it):
        bias = model.layer.bias.detach()
        return X * cached(bias.item if is_a_number else bias.clone) if uses_it else None

    package = tmp_path / "site-packages" / f"installed_{way}_{is_large}_{is_a_number}"
    package.mkdir(parents=True)
    (package / "__init__.py").write_text(LAYERS)
    (package / "store.py").write_text(STORE)
    (package / "rest.py").write_text("#" * 2**20 * is_large)
    monkeypatch.syspath_prepend(package.parent)
    cached = getattr(importlib.import_module(package.name), way)
    publish(Scoring())
    ranker = ranker_of(reader, Scoring())
    for uses_it in is_a_number, is_a_number, True:
        ranker(score, torch.tensor(uses_it))
    publish(Scoring())
    ranker.refresh()
    with pytest.raises(ValueError, match=REPLACED):
        [ranker(score, torch.tensor(uses_it)) for uses_it in (False, False, True)]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="1247: only a traced call would show it")
@pytest.mark.parametrize("place", ["a library", "an argument"])
def test_a_cache_that_no_search_reaches_raises(reader, publish, monkeypatch, place):
    def score(model, given, step):
        kept = contextlib.kept if place == "a library" else given
        if step == "fill":
            kept.copy_(model.layer.weight)
        return X @ kept.T if step == "read" else None

    monkeypatch.setattr(contextlib, "kept", torch.zeros(1, 4), raising=False)
    publish(Scoring())
    ranker, given = ranker_of(reader, Scoring()), torch.zeros(1, 4)
    with torch.no_grad():
        for step in "wait", "wait", "fill":
            ranker(score, given, step)
        publish(Scoring())
        ranker.refresh()
        for _ in range(2):
            ranker(score, given, "wait")
        with pytest.raises(ValueError, match=REPLACED):
            ranker(score, given, "read")
