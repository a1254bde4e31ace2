"""A Ranker's refreshes, traces and compilations must not disturb the program's other threads."""

import collections
import gc
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest
import torch
from torch import nn

import freshet.torch
from freshet.local import Cluster

X = torch.ones(3, 4)


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": "tower", "format": "fp32", "dense": True}, {"name": "items", "format": "fp32", "dimension": 4}]
    with Cluster(tables) as cluster:
        yield cluster


class Model(nn.Linear):
    def __init__(self):
        super().__init__(4, 1)

    def forward(self, score, *arguments):
        return score(self, *arguments)


def plain(model, x):
    return nn.functional.linear(x, model.weight, model.bias)


@pytest.fixture
def ranker_of(publisher, reader, eventually):
    def ranker_of(**attributes):
        model = Model().eval()
        vars(model).update(attributes)
        return freshet.torch.Ranker(reader, model, {"tower": model}, every=3600)

    freshet.torch.attach(publisher, [], {"tower": Model(), "items": nn.Embedding(9, 4)}).close()
    eventually(lambda: reader.lookup("items", range(9)).found.all() and ranker_of() is not None)
    with torch.no_grad():
        yield ranker_of


ENTRY_BY_ENTRY = pytest.mark.xfail(strict=True, raises=AssertionError, reason="1253: it may hold more than its entries")


@pytest.mark.parametrize("kind", [dict, list, set, pytest.param(collections.OrderedDict, marks=ENTRY_BY_ENTRY)])
def test_a_refresh_runs_no_python_for_the_entries_of_a_vocabulary(ranker_of, kind):
    def calls_in_a_refresh(size):
        names, calls = {f"item-{number}": number for number in range(size)}, []
        ranker = ranker_of(names=kind(names))
        ranker(plain, X)
        ranker.model.names.clear()
        sys.setprofile(lambda _frame, event, _: event == "call" and calls.append(None))
        try:
            ranker.refresh()
        finally:
            sys.setprofile(None)
        assert ranker.model.names == kind(names)
        return len(calls)

    assert calls_in_a_refresh(31_000) < calls_in_a_refresh(1000) + 10_000


@pytest.mark.parametrize("made_by", ["a running call", "the constructor"])
def test_a_call_may_read_a_cache_in_self_that_another_call_replaces(ranker_of, made_by):
    holds_it, may_end = threading.Event(), threading.Event()

    def hold(model):
        table = model.table = plain(model, X) if made_by == "a running call" else model.table
        holds_it.set()
        may_end.wait()
        return table.sum()

    def grow(model):
        model.table = torch.cat([model.table, model.table])
        return model.table

    ranker = ranker_of(table=torch.arange(3))
    ranker(plain, X)
    ranker.refresh()
    with ThreadPoolExecutor() as threads:
        holder = threads.submit(ranker, hold)
        try:
            holds_it.wait()
            assert len(ranker(grow)) == 6
        finally:
            may_end.set()
        holder.result()


def test_a_traced_call_may_replace_a_cache_that_a_later_untraced_call_has_made(ranker_of):
    has_begun, has_made = threading.Event(), threading.Event()

    def grow(model):
        has_begun.set()
        has_made.wait()
        model.table = torch.cat([model.table, model.table])

    def make(model):
        table = model.table = plain(model, X)
        has_made.set()
        grower.result()
        return table

    ranker = ranker_of()
    ranker(plain, X)
    ranker.refresh()
    with ThreadPoolExecutor() as threads:
        grower = threads.submit(ranker, grow)
        try:
            has_begun.wait()
            ranker(plain, X)
            ranker(make)
        finally:
            has_made.set()


def test_a_call_answers_for_the_old_cache_behind_a_result_of_a_running_call(ranker_of):
    has_made, may_end, kept = threading.Event(), threading.Event(), {}

    def fill(model, x):
        kept["old"] = plain(model, x)

    def derive(_):
        kept["new"] = kept["old"] * 2
        has_made.set()
        may_end.wait()

    ranker = ranker_of()
    ranker(fill, X)
    ranker.refresh()
    with ThreadPoolExecutor() as threads:
        threads.submit(ranker, derive)
        try:
            has_made.wait()
            with pytest.raises(ValueError, match="that the Ranker has replaced"):
                ranker(lambda _: kept["new"] + 1)
        finally:
            may_end.set()


def test_a_first_call_breaks_no_tuple_that_another_thread_is_making(ranker_of):
    ranker, begun, go_on = ranker_of(), threading.Event(), threading.Event()

    def slowly():
        yield X
        begun.set()
        yield go_on.wait()

    def finish_the_tuple(_, event, function):
        if event == "c_return" and function is gc.get_objects:
            go_on.set()
            wait([made])

    with ThreadPoolExecutor() as threads:
        made = threads.submit(tuple, slowly())
        begun.wait()
        sys.setprofile(finish_the_tuple)
        try:
            ranker(plain, X)
        finally:
            sys.setprofile(None)
            go_on.set()
    assert made.result()[1]


def test_a_call_neither_waits_for_a_compilation_nor_repeats_it(ranker_of):
    ranker, compiling, may_end, caches_casts = ranker_of(), threading.Event(), threading.Event(), []

    def backend(graph, _):
        caches_casts.append(torch.is_autocast_cache_enabled())  # That can deadlock with a thread that leaves autocast.
        compiling.set()
        may_end.wait()
        return graph.forward

    def call():
        with torch.no_grad(), torch.autocast("cpu", torch.bfloat16):
            return ranker(plain, X)

    ranker.compile(backend=backend, fullgraph=True)
    expected = call()
    with ThreadPoolExecutor() as threads:
        first = threads.submit(call)
        try:
            assert compiling.wait(60)
            assert torch.equal(threads.submit(call).result(30), expected)
        finally:
            may_end.set()
        assert torch.equal(first.result(), expected)
    assert caches_casts == [False]


@pytest.mark.parametrize("filled_by", ["a method of the model", "an earlier Ranker"])
def test_a_cache_that_was_filled_before_the_first_call_raises(ranker_of, filled_by):
    kept = []

    def score(model, x):
        if not kept:
            kept.append(plain(model, torch.ones(3, 4)))
        return kept[0] + x

    if filled_by == "an earlier Ranker":
        ranker_of()(score, X)
    ranker = ranker_of()
    if filled_by == "a method of the model":
        ranker.model(score, X)
    ranker(score, X)
    ranker.refresh()
    with pytest.raises(ValueError, match="that the Ranker has replaced"):
        ranker(score, X)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="1842: no trace sees these numbers being taken")
def test_numbers_that_were_computed_outside_any_call_raise(ranker_of):
    ranker = ranker_of()
    kept = ranker.model.bias.tolist()

    def score(_, x):
        return x + kept[0]

    ranker(score, X)
    ranker.refresh()
    with pytest.raises(ValueError, match="the Ranker has replaced"):
        ranker(score, X)


def test_an_array_of_rows_outside_the_model_raises(ranker_of, reader):
    kept = []

    def score(model, x):
        if not kept:
            kept.append(model.items(torch.arange(3)).numpy().copy())
        return x.numpy() * kept[0]

    ranker = ranker_of(_modules={"items": freshet.torch.stand_in(reader, "items", nn.Embedding(9, 4))})
    ranker(score, X)
    ranker.refresh()
    with pytest.raises(ValueError, match="has left numbers outside the model"):
        ranker(score, X)
