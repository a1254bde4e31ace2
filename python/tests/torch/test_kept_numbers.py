"""Numbers that a call takes from weights may be used, logged or kept in self, and not be cached outside the model."""

import collections
import contextlib
import copy
import cProfile
import functools
import logging
import math
import sys
import time
import types
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn

import freshet.torch
from freshet.local import Cluster
from freshet.torch import closures

X, ITEMS = (torch.randn(3, 4, generator=torch.Generator().manual_seed(seed)) for seed in (0, 1))
REFUSAL = "has left numbers outside the model"


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": "tower", "format": "fp32", "dense": True}]) as cluster:
        yield cluster


class Model(nn.Linear):
    def __init__(self):
        super().__init__(4, 1)

    def forward(self, score, x):
        return score(self, x)


@pytest.fixture
def retrain(publisher, reader, eventually):
    def retrain():
        trained, versions = Model(), []
        mirror = freshet.torch.attach(publisher, [], {"tower": trained}, on_published=lambda _, v: versions.extend(v))
        mirror.close()
        eventually(lambda: freshet.torch.load_dense(reader, "tower", copy.deepcopy(trained)) == versions[-1])
        return trained

    return retrain


@pytest.fixture
def ranker(reader, retrain):
    retrain()
    model = Model().eval()
    return freshet.torch.Ranker(reader, model, {"tower": model}, every=3600)


def plain(model, x):
    return nn.functional.linear(x, model.weight, model.bias)


#: What is kept, and how it scores.
CACHES = {
    "list": (lambda model: model.weight.tolist(), lambda kept, x: x @ torch.tensor(kept).T),
    "array": (lambda model: model.weight.detach().numpy().copy(), lambda kept, x: x.numpy() @ kept.T),
    "asarray": (lambda model: np.asarray(model.weight.detach()) * 2, lambda kept, x: x.numpy() @ kept.T),
    "function of an item": (lambda model: math.exp(model.bias.item()), lambda kept, x: x * kept),
    "float": (lambda model: float(model.bias.detach()), lambda kept, x: x if kept > 0 else -x),
    "items": (lambda model: np.tanh(plain(model, ITEMS).detach().numpy()), lambda kept, x: x.numpy() * kept),
    "ids": (lambda model: (model.weight[0].argsort() + 1000).tolist(), lambda kept, x: x * torch.tensor(kept)),
    "id": (lambda model: (model.weight.argmax() + 1000).item(), lambda kept, x: x * kept),
    "order": (lambda model: np.argsort(model.weight.detach().numpy()[0]), lambda kept, x: x.numpy()[:, kept]),
    "listed": (lambda model: plain(model, torch.tensor([[1.0] * 4])).tolist(), lambda kept, x: x * kept[0][0]),
    "bytes": (lambda model: model.weight.detach().numpy().tobytes(), lambda kept, x: x * sum(kept)),
    "dlpack": (lambda model: np.from_dlpack(model.weight.detach()).copy(), lambda kept, x: x.numpy() @ kept.T),
    "signs": (lambda model: (model.weight > 0).numpy().copy(), lambda kept, x: x.numpy() * kept),
}


@pytest.mark.parametrize("mode", [contextlib.nullcontext, torch.inference_mode])
@pytest.mark.parametrize("cache", CACHES)
def test_a_cache_of_numbers_raises_until_it_is_emptied(ranker, retrain, cache, mode):
    (keep, use), kept = CACHES[cache], types.SimpleNamespace(value=None)

    def score(model, x):
        if kept.value is None:
            kept.value = keep(model)
        return use(kept.value, x)

    with mode():
        for _ in range(2):
            ranker(score, X)
    trained = retrain()
    ranker.refresh()
    for _ in range(3):
        with mode(), pytest.raises(ValueError, match=REFUSAL):
            ranker(score, X)
    kept.value = None
    with mode():
        assert np.array_equal(ranker(score, X), use(keep(trained), X))


def test_an_array_that_a_call_has_filled_in_place_raises(ranker, retrain):
    kept = np.zeros((1, 4), np.float32)

    def score(model, x):
        if not kept.any():
            kept[:] = model.weight.detach().numpy()
        return x.numpy() @ kept.T

    ranker(score, X)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X)


NORMS, STATS, SETTINGS, WINDOW, LAST = [], {}, {"scale": 1.5}, [], types.SimpleNamespace()


class Histogram:
    def __init__(self):
        self.values = []

    def observe(self, value):
        self.values = [*self.values, value]


HISTOGRAM = Histogram()


class Counted:
    LATENCIES = []  # noqa: RUF012


def logs_its_weights(model, x):
    began = time.monotonic()
    NORMS.append(model.weight.tolist())
    STATS[len(x), began] = model.weight.norm().item()
    LAST.bias = model.bias.item()
    HISTOGRAM.observe(model.bias.item())
    logging.getLogger("model").warning("the bias is %s", model.bias.item())
    Counted.LATENCIES.append(time.monotonic() - began)
    return plain(model, x) * SETTINGS["scale"]


def watches_its_scores(model, x):
    scores = plain(model, x)
    WINDOW.append(scores.mean().item())
    if len(WINDOW) > 100:  # An assert would lead the search into pytest, where it gives up.
        WINDOW.pop(0)
    return scores


def caches_in_itself(model, x):
    if not hasattr(model, "kept"):
        model.kept = model.weight.tolist()
    return x @ torch.tensor(model.kept).T


@functools.cache
def bias_of(model):
    return model.bias.item()


def caches_by_model(model, x):
    return x * bias_of(model)


STARTS, LATENCIES = [], []


def scales_and_keeps_its_starts(model, x):
    scores = plain(model, x) * model.bias.item()
    STARTS.append(time.monotonic_ns())
    if len(STARTS) > 100:
        STARTS.pop(0)
    return scores


def scales_and_watches_its_latency(model, x):
    began = time.monotonic()
    scores = plain(model, x) * model.bias.item()
    LATENCIES.append(time.monotonic() - began)
    if len(LATENCIES) > 100:
        LATENCIES.pop(0)
    return scores


def names_its_scale_and_keeps_its_slowest_call(model, x):
    began, scores = time.monotonic(), plain(model, x)
    scale = float(model.bias.detach().exp())
    scores = scale * scores.relu() + scale / scores
    STATS["slowest"] = max(STATS.get("slowest", 0), time.monotonic() - began)
    return scores


def scales_in_python_and_watches_its_latency(model, x):
    return scales_and_watches_its_latency(model, x * math.exp(model.bias.item()))


def scales_in_python_and_keeps_its_first_start(model, x):
    scores = x * math.exp(model.bias.item())
    STATS["first"] = min(STATS.get("first", math.inf), time.monotonic())
    return scores


COUNTS = collections.Counter()


def scores_in_numpy_and_counts_first_and_later_calls(model, x):
    scores = torch.from_numpy(x.numpy() @ model.weight.detach().numpy().T)
    COUNTS[len(COUNTS) > 0] += 1
    return scores


class Timer:
    def __init__(self):
        self.ends = []

    @contextlib.contextmanager
    def time(self):
        yield
        self.ends.append(time.monotonic())


TIMER = Timer()


def scales_in_python_under_a_timer(model, x):
    with TIMER.time():
        return x * math.exp(model.bias.item())


def scales_in_python_and_logs_its_mean_latency(model, x):
    scores = scales_in_python_and_watches_its_latency(model, x)
    logging.debug("the mean latency is %s", sum(LATENCIES) / len(LATENCIES))
    return scores


AT_LARGE = pytest.mark.xfail(
    strict=True, raises=ValueError, reason="1257: a cache of the weight is kept in the same way"
)


@pytest.mark.parametrize("mode", [contextlib.nullcontext, torch.inference_mode])
@pytest.mark.parametrize(
    "score",
    [
        scales_and_watches_its_latency,
        names_its_scale_and_keeps_its_slowest_call,
        scales_in_python_and_watches_its_latency,
        scales_in_python_and_keeps_its_first_start,
        scores_in_numpy_and_counts_first_and_later_calls,
        scales_in_python_under_a_timer,
        pytest.param(scales_in_python_and_logs_its_mean_latency, marks=AT_LARGE),
    ],
)
def test_a_metric_that_is_read_back_after_a_weight_was_taken_is_served(ranker, retrain, score, mode):
    LATENCIES.clear()
    STATS.clear()
    COUNTS.clear()
    with mode():
        ranker(score, X)
    trained = retrain()
    ranker.refresh()
    with mode():
        assert torch.equal(ranker(score, X), trained(score, X))


def keeps_a_product(model, x, kept):
    kept.setdefault(0, 2 * model.bias.item())


def keeps_what_it_has_used(model, x, kept):
    scale = model.bias.item()
    x = x * scale
    kept.setdefault(0, scale)


def keeps_what_it_has_assigned_on_the_way(model, x, kept):
    x = x * (scale := model.bias.item())
    kept.setdefault(0, scale)


def keeps_a_later_round(model, x, kept):
    scale = model.bias.item()
    kept.setdefault(0, [])
    for each in x, 2:
        x = each * scale
    kept[0] = kept[0] or x


def keeps_a_second_call(model, x, kept):
    def scaled(each):
        return each * model.bias.item()

    kept.setdefault(0, scaled(2))
    scaled(x)


def keeps_what_it_takes_again(model, x, kept):
    kept.setdefault(0, (torch.tensor([2.0]) * model.bias.item()).item())


def keeps_the_larger(model, x, kept):
    kept.setdefault(0, max(model.bias.item(), x.min() - 9))


def keeps_an_earlier_round(model, x, kept):
    kept.setdefault(0, [each * model.bias.item() for each in (0.5, x)][0])  # noqa: RUF015


def keeps_its_scores(model, x, kept):
    x * model.bias.item()
    kept.setdefault(0, plain(model, x).sum().item())


def keeps_what_numpy_has_read(model, x, kept):
    kept.setdefault(0, float(np.sort(torch.arange(1.0, 3.0) * model.bias.item())[0]))


@pytest.mark.parametrize(
    "fill",
    [
        keeps_a_product,
        keeps_what_it_has_used,
        keeps_what_it_has_assigned_on_the_way,
        keeps_a_later_round,
        keeps_a_second_call,
        keeps_what_it_takes_again,
        keeps_the_larger,
        keeps_an_earlier_round,
        keeps_its_scores,
        keeps_what_numpy_has_read,
    ],
)
def test_a_cache_raises_though_each_call_takes_its_number_again_and_runs_an_operator(ranker, retrain, fill):
    kept = {}

    def score(model, x):
        fill(model, x, kept)
        return x * kept[0]

    ranker(score, X)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X)


@pytest.mark.parametrize("is_first", [True, False])
def test_a_cache_raises_though_numpy_has_read_the_weights_by_itself(ranker, retrain, is_first):
    """Neither way names tolist, numpy or asarray. Only one names np."""
    kept, norm = [], np.linalg.norm

    def by_a_function(model, x):
        if not kept:
            kept.append(float(norm(model.weight.detach())))
        return x * kept[0]

    def for_a_later_shape(model, x):
        if len(x) > 1 and not kept:
            kept.append(float(np.linalg.norm(model.weight.detach())))
        return x * sum(kept)

    score = by_a_function if is_first else for_a_later_shape
    for x in X[:1], X:
        ranker(score, x)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X)


#: Each makes a tensor from no other, as a mask is made.
FILLED = {
    "full": lambda model: torch.full((4,), model.bias.item()),
    "scaled": lambda model: torch.arange(4.0) * math.exp(model.bias.item()),
    "list": lambda model: torch.tensor(model.weight.tolist()),
    "array": lambda model: torch.from_numpy(model.weight.detach().numpy().copy()),
    "in place": lambda model: torch.ones(4).mul_(model.bias.item()),
    "chosen": lambda model: torch.ones(4) if model.bias > 0 else torch.zeros(4),
    "scores": lambda model: torch.tensor(plain(model, X).tolist()),
}


@pytest.mark.parametrize("mode", [contextlib.nullcontext, torch.inference_mode])
@pytest.mark.parametrize("how", FILLED)
def test_a_tensor_that_was_made_of_numbers_from_weights_is_no_mask(ranker, retrain, how, mode):
    kept, fill = [], FILLED[how]

    def score(model, x):
        if not kept:
            kept.append(fill(model))
        return x * kept[0]

    with mode():
        ranker(score, X)
    retrain()
    ranker.refresh()
    with mode(), pytest.raises(ValueError, match="a tensor outside the model"):
        ranker(score, X)


def test_a_mask_is_served_though_a_scale_was_used_up_and_the_scores_were_checked_before_it(ranker, retrain):
    kept = []

    def score(model, x):
        scores = plain(model, x) * model.bias.item()
        if not kept:
            kept.append(torch.ones(3, 3).tril())
        return kept[0] @ scores

    def checks_and_scores(model, x):
        return None if plain(model, x).isnan().any() else score(model, x)

    ranker(checks_and_scores, X)
    trained = retrain()
    ranker.refresh()
    assert torch.equal(ranker(checks_and_scores, X), trained(score, X))


@pytest.mark.xfail(strict=True, raises=ValueError, reason="1257: a tensor of that number is made in the same way")
def test_a_mask_is_served_though_a_score_was_logged_before_it(ranker, retrain):
    kept = []

    def score(model, x):
        scores = plain(model, x)
        logging.debug("the mean score is %s", scores.mean().item())
        if not kept:
            kept.append(torch.ones(3, 3).tril())
        return kept[0] @ scores

    ranker(score, X)
    trained = retrain()
    ranker.refresh()
    assert torch.equal(ranker(score, X), trained(score, X))


def test_a_cache_of_a_number_that_an_earlier_call_has_taken_raises(ranker, retrain):
    kept = []

    def score(model, x):
        if not hasattr(model, "scale"):
            model.scale = model.bias.item()
        elif not kept:
            kept.append(model.scale * 2)
        return x * sum(kept)

    for _ in range(2):
        ranker(score, X)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X)


@pytest.mark.parametrize(
    "score", [logs_its_weights, watches_its_scores, caches_in_itself, caches_by_model, scales_and_keeps_its_starts]
)
def test_logs_settings_and_caches_that_end_with_their_weights_are_served(ranker, retrain, score):
    ranker(score, X)
    for scale in 2.7, 3.1:
        trained, SETTINGS["scale"] = retrain(), scale
        ranker.refresh()
        for _ in range(2):
            assert torch.equal(ranker(score, X), trained(score, X))


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="1247: a window of scores is kept in the same way")
def test_a_cache_of_numbers_that_come_from_an_input_too_raises(ranker, retrain):
    kept = {}

    def score(model, x):
        if id(x) not in kept:
            kept[id(x)] = plain(model, x).tolist()
        return kept[id(x)]

    ranker(score, X)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X)


def test_a_cache_of_numbers_that_an_untraced_call_has_filled_raises(ranker, retrain):
    kept = []

    def score(model, x):
        if x.sum() == 0 and not kept:
            kept.append(model.bias.item())
        return x + sum(kept)

    for x in X, X * 0:
        ranker(score, x)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X)


def test_a_cache_of_small_integers_raises(ranker, retrain):
    kept = []

    def score(model, x):
        if not kept:
            kept.extend(model.weight[0].argsort().tolist())
        return x[:, kept]

    ranker(score, X)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X)


def test_a_cache_of_ids_that_only_say_where_to_add_raises(ranker, retrain):
    kept = []

    def score(model, x):
        if len(kept) == 0:
            kept.extend(model.weight[0].topk(2).indices.tolist())
        scores = x[0].clone()
        scores[kept] += 1
        return scores

    ranker(score, X)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X)


ERRORS, CLIENT = [], None


def client():
    global CLIENT
    if CLIENT is None:
        CLIENT = logging.getLogger("alerts")
    return CLIENT


def keeps_its_first_errors(model, x):
    if x.isnan().any() and len(ERRORS) < 10:
        ERRORS.append(x.shape)
    return plain(model, x)


def alerts_through_a_lazy_client(model, x):
    if x.isnan().any():
        client().error("an input is no number")
    return plain(model, x)


@pytest.mark.parametrize("score", [keeps_its_first_errors, alerts_through_a_lazy_client])
def test_an_empty_variable_that_can_be_no_cache_costs_no_lasting_trace(ranker, retrain, monkeypatch, score):
    ranker(score, X)
    trained = retrain()
    ranker.refresh()
    with torch.no_grad():
        for _ in range(2):
            ranker(score, X)
        monkeypatch.delattr(freshet.torch.Ranker, "_call_traced")
        assert torch.equal(ranker(score, X), trained(score, X))


def test_a_cache_in_an_object_that_is_only_called_for_its_effects_raises(ranker, retrain):
    class Scaler:
        scale = None

        def apply(self, model, x):
            if self.scale is None:
                self.scale = model.bias.item()
            x.mul_(self.scale)

    scaler = Scaler()

    def score(model, x):
        scaler.apply(model, x)
        return x

    ranker(score, X.clone())
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X.clone())


class Settings:
    scale = None

    def give(self, model):
        if self.scale is None:
            self.scale = model.bias.item()
        model.scale = self.scale
        return contextlib.nullcontext()


@pytest.mark.parametrize(
    "is_a_block",
    [
        True,
        pytest.param(
            False,
            marks=pytest.mark.xfail(
                strict=True, raises=pytest.fail.Exception, reason="1247: a log is called in the same way"
            ),
        ),
    ],
)
def test_a_cache_in_an_object_that_hands_its_number_to_the_model_raises(ranker, retrain, is_a_block):
    settings = Settings()

    def in_a_block(model, x):
        with settings.give(model):
            return x * model.scale

    def by_a_statement(model, x):
        settings.give(model)
        return x * model.scale

    score = in_a_block if is_a_block else by_a_statement
    ranker(score, X)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X)


def keeps_a_list(model, kept, _):
    kept.setdefault(0, model.weight.tolist())


def keeps_what_self_has(model, kept, _):
    model.scale = model.bias.item()
    kept.setdefault(0, model.scale)


def keeps_a_flag(model, kept, _):
    kept.setdefault(0, bool(model.bias > 0))


def keeps_in_a_later_call(model, kept, label):
    if label == "later":
        kept.setdefault(0, model.bias.item())


@contextlib.contextmanager
def under_a_profile_function():
    sys.setprofile(lambda *_: None)
    try:
        yield
    finally:
        sys.setprofile(None)


def left_open(reason):
    return pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason=f"1247: {reason}")


@pytest.mark.parametrize(
    ("fill", "profiler"),
    [
        (keeps_a_list, cProfile.Profile),
        (keeps_what_self_has, contextlib.nullcontext),
        pytest.param(keeps_a_list, under_a_profile_function, marks=left_open("it cannot be put back")),
        pytest.param(
            keeps_a_flag, contextlib.nullcontext, marks=left_open("a note that a log was written is the same")
        ),
        pytest.param(keeps_in_a_later_call, contextlib.nullcontext, marks=left_open("a setting changes in that way")),
    ],
)
def test_a_cache_that_another_function_fills_raises(ranker, retrain, fill, profiler):
    kept = {}

    def score(model, label):
        fill(model, kept, label)
        return kept.get(0)

    with profiler():
        for label in "first", "later":
            ranker(score, label)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, "first")


BY_NAME = {}


def test_a_cache_that_is_reached_by_a_computed_name_raises(ranker, retrain):
    def score(model, x):
        return x * globals()["by_name".upper()].setdefault(0, model.bias.item())

    ranker(score, X)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match=REFUSAL):
        ranker(score, X)


def test_a_search_does_not_go_through_a_framework():
    """An assert leads into pytest, and from there to most of the process."""

    def asserting(name):
        assert globals()[name]

    functions = [each for each in closures.within_reach([Model(), asserting]) if type(each) is types.FunctionType]
    assert asserting in functions
    assert len(functions) < 500


@pytest.mark.filterwarnings("ignore")
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="1846: no trace sees these being made or read")
@pytest.mark.parametrize("kind", ["sparse", "by another thread"])
def test_a_cache_that_is_no_plain_tensor_or_comes_from_another_thread_raises(ranker, retrain, kind):
    kept = []

    def score(model, x):
        if not kept and kind == "sparse":
            kept.append(model.weight.detach().to_sparse())
        elif not kept:
            with ThreadPoolExecutor() as pool:
                kept.append(pool.submit(model.weight.tolist).result())
        return x @ torch.as_tensor(kept[0]).to_dense().T

    ranker(score, X)
    retrain()
    ranker.refresh()
    with pytest.raises(ValueError, match="the Ranker has replaced"):
        ranker(score, X)
