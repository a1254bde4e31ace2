"""Weights are read only by the trainer's thread, and only where an update is known to be over."""

import concurrent.futures
import contextlib
import copy
import io
import threading
import time

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch._dynamo.testing import CompileCounter
from torch.utils.checkpoint import checkpoint

import freshet.torch
from freshet.local import Cluster
from freshet.torch.moments import running_optimizer

ROWS = 6
IDS = torch.arange(ROWS)


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": "users", "format": "fp32", "dimension": 8}, {"name": "tower", "format": "fp32", "dense": True}]
    with Cluster(tables) as cluster:
        yield cluster


class Model(nn.Module):
    """After n whole updates at a rate of 1, all its weights are n."""

    def __init__(self, sparse=False):
        super().__init__()
        self.users = nn.Embedding.from_pretrained(torch.zeros(ROWS, 8), freeze=False, sparse=sparse)
        self.tower = nn.ParameterList([torch.zeros(4, 4), torch.zeros(4)])

    def forward(self, ids):
        return -self.users(ids).sum() - self.tower[0].sum() - self.tower[1].sum()

    def without_calling_a_module(self, ids):
        return -self.users.weight[ids].sum() - self.tower[0].sum() - self.tower[1].sum()

    def add(self, amount):
        """Then lingers, so that a thread which read the model would have time to."""
        for weight in self.parameters():
            weight.detach().add_(amount)
        time.sleep(0.15)


def attach(publisher, optimizers, model, **options):
    """Also returns, for each table, the set of all weights that have been published."""
    seen = {"users": set(), "tower": set()}

    def note(batch, _):
        seen[batch.table.name].update(freshet.decode(batch.table.format, batch.values).flat)

    modules = {"users": model.users, "tower": model.tower}
    mirror = freshet.torch.attach(
        publisher, optimizers, modules, every=0.01, dense_every=0.01, on_published=note, **options
    )
    mirror.flush()
    return mirror, seen


def both(*values):
    return {"users": set(values), "tower": set(values)}


@pytest.fixture
def impatient(monkeypatch):
    monkeypatch.setattr("freshet.torch.watchdog._PERIOD", 0.05)


def test_no_other_thread_touches_the_model(publisher, eventually):
    """So resize_ and share_memory, which free a weight's memory, can come at any time."""
    model, strangers = Model(), set()
    optimizer = optim.SGD(model.parameters(), lr=1)
    addresses = {weight.data_ptr() for weight in model.parameters()}

    def watch(_, event, function):
        owner = getattr(function, "__self__", None) if event == "c_call" else None
        if isinstance(owner, torch.Tensor) and owner.data_ptr() in addresses:
            strangers.add((threading.current_thread().name, function.__name__))

    threading.setprofile(watch)
    try:
        mirror, seen = attach(publisher, optimizer, model)
    finally:
        threading.setprofile(None)
    with mirror:
        model(IDS).backward()
        optimizer.step()
        model(IDS)
        eventually(lambda: seen == both(0, 1))
    assert strangers == set()


def test_a_weight_may_be_resized_or_shared_at_any_time(publisher, eventually):
    model = Model().requires_grad_(False)
    mirror, seen = attach(publisher, [], model)
    with mirror:
        model.users.weight.resize_(1000, 8).fill_(torch.nan)  # as memory that has no values yet
        time.sleep(0.3)
        model.users.weight.fill_(1)
        model.share_memory()
        mirror.mark("users")
        eventually(lambda: mirror.published == ROWS + 1 + 1000)
    assert seen["users"] == {0, 1}


def compiled_in_place(model, backend):
    model.compile(backend=backend, fullgraph=True)
    return model


FORWARDS = {
    "plain": lambda model, _: model,
    "no_module": lambda model, _: model.without_calling_a_module,
    "eval_mode": lambda model, _: model.eval(),
    "checkpointed": lambda model, _: lambda ids: checkpoint(model, ids, use_reentrant=False),
    "compiled_module": lambda model, backend: torch.compile(model, backend=backend, fullgraph=True),
    "compiled_function": lambda model, backend: torch.compile(lambda ids: model(ids), backend=backend, fullgraph=True),
    "compiled_in_place": compiled_in_place,
}


@pytest.mark.filterwarnings("ignore:Using `torch.compile")
@pytest.mark.parametrize("how", FORWARDS)
def test_an_unchanged_loop_is_published_after_each_update_and_never_within_one(publisher, eventually, how):
    torch.compiler.reset()
    model, compiles = Model(), CompileCounter()
    forward, optimizer = FORWARDS[how](model, compiles), optim.SGD(model.parameters(), lr=0.5)
    mirror, seen = attach(publisher, optimizer, model, edits="publish")
    with mirror:
        for update in range(5):
            optimizer.zero_grad()
            forward(IDS).backward()
            eventually(lambda update=update: seen == both(*range(update + 1)))
            optimizer.step()
            time.sleep(0.15)
            model.add(0.5)
    assert seen == both(*range(6))
    assert compiles.frame_count <= 2


@pytest.mark.parametrize("mode", ["no_grad", "inference_mode", "eval"])
def test_weights_that_are_swapped_in_for_an_evaluation_are_not_published(publisher, eventually, mode):
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=1)
    mirror, seen = attach(publisher, optimizer, model, edits="publish")
    with mirror:
        model(IDS).backward()
        optimizer.step()
        model.add(100)
        with contextlib.nullcontext() if mode == "eval" else getattr(torch, mode)():
            model.train(mode != "eval")(IDS)
        nn.Linear(1, 1)(torch.ones(1))  # Nor does another model's forward pass count.
        copy.deepcopy(model).train()(IDS).backward()
        model.add(-100)
        model.train()(IDS)
        eventually(lambda: seen == both(0, 1))


def test_an_evaluation_that_takes_gradients_is_no_safe_moment(publisher, eventually):
    """As when attributions are computed with a moving average swapped in."""
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=1)
    mirror, seen = attach(publisher, optimizer, model, edits="publish")
    with mirror:
        model(IDS).backward()
        optimizer.step()
        model.add(100)
        model.eval()(IDS).backward()
        time.sleep(0.15)
        model.add(-100)
        model.train().without_calling_a_module(IDS).backward()
        eventually(lambda: 1 in seen["users"] and 1 in seen["tower"])
    assert seen == both(0, 1)


@pytest.mark.usefixtures("impatient")
def test_modules_may_be_called_one_by_one_while_a_listed_optimizer_waits_for_its_phase(publisher):
    model = Model()
    model.tower = nn.Sequential(model.tower)
    model.tower.forward = lambda: -sum(weight.sum() for weight in model.tower.parameters())
    warm_up, later = optim.SGD(model.parameters(), lr=1), optim.Adam(model.parameters())
    mirror, seen = attach(publisher, [warm_up, later], model)
    with mirror:
        for _ in range(30):
            model.zero_grad()
            (model.tower() - model.users(IDS).sum()).backward()
            warm_up.step()
            time.sleep(0.01)
    assert {0, 30} <= seen["users"] | seen["tower"] <= set(range(31))


class Sharpness:
    """Like SAM, it takes a second gradient at weights that it has moved for now. PyTorch calls no hook for it."""

    def __init__(self, model):
        self.model, self.inner = model, optim.SGD(model.parameters(), lr=1)
        self.param_groups = self.inner.param_groups

    def step(self):
        self.inner.step()
        self.model.add(0.25)
        self.model(IDS).backward()
        self.model.add(-0.25)


@pytest.mark.parametrize("listed", ["wrapper", "inner"])
@pytest.mark.parametrize("in_a_block", [False, True])
def test_an_optimizer_that_runs_the_model_needs_a_block(publisher, listed, in_a_block):
    model = Model()
    optimizer = Sharpness(model)
    mirror, seen = attach(publisher, optimizer if listed == "wrapper" else optimizer.inner, model)
    refusal = pytest.raises(ValueError, match=r"Sharpness runs the model.*mirror\.step")
    with contextlib.nullcontext() if in_a_block else refusal, mirror:
        for _ in range(2):
            model.zero_grad()
            model(IDS).backward()
            with mirror.step() if in_a_block else contextlib.nullcontext():
                optimizer.step()
    assert seen == (both(0, 1, 2) if in_a_block else both(0))


@pytest.mark.parametrize("make", [optim.SGD, optim.LBFGS])
def test_pytorchs_optimizers_may_be_given_a_closure(publisher, eventually, make):
    """As Lightning does. LBFGS calls it again at each point of its search."""
    model, wholes = Model(), {0}
    optimizer = make(model.parameters(), lr=0.001)

    def closure():
        optimizer.zero_grad()
        loss = (model(IDS) + 100) ** 2
        loss.backward()
        time.sleep(0.02)
        return loss

    mirror, seen = attach(publisher, optimizer, model)
    with mirror:
        for _ in range(3):
            optimizer.step(closure)
            eventually(lambda: seen["users"] | seen["tower"] == wholes)
            wholes.update(*(weight.flatten().tolist() for weight in model.parameters()))


@pytest.mark.usefixtures("impatient")
@pytest.mark.parametrize("how", ["by_hand", "no_forward_pass", "marks_of_another_table"])
def test_weights_that_keep_changing_with_no_safe_moment_raise(publisher, how):
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=1)
    model(IDS).backward()
    mirror, seen = attach(publisher, optimizer, model)

    def train():
        for _ in range(200):
            if how == "no_forward_pass":
                optimizer.step()
            else:
                model(IDS).backward() if how == "by_hand" else mirror.mark("users")
                model.tower[0].data += 1
            time.sleep(0.01)

    with pytest.raises(ValueError, match=r"table '\w+' keeps changing.*mirror\.step"), mirror:
        train()
    assert seen == both(0)


@pytest.mark.usefixtures("impatient")
def test_weights_that_change_with_no_optimizer_and_no_gradient_raise(publisher):
    model = Model().eval()
    mirror, seen = attach(publisher, [], model)

    @torch.no_grad()
    def solve():
        for _ in range(200):
            model.users.weight.data.copy_(model.users(IDS) + 1)
            time.sleep(0.01)

    with pytest.raises(ValueError, match=r"table 'users' keeps changing.*mirror\.step"), mirror:
        solve()
    assert seen == both(0)


@pytest.mark.usefixtures("impatient")
def test_a_moving_average_of_a_model_whose_optimizer_is_not_listed_raises(publisher):
    model, average = Model(), Model()
    optimizer = optim.SGD(model.parameters(), lr=1)
    mirror, seen = attach(publisher, [], average)

    def train():
        for _ in range(200):
            model(IDS).backward()
            optimizer.step()
            average.users.weight.data.lerp_(model.users.weight.data, 0.1)
            time.sleep(0.01)

    with pytest.raises(ValueError, match="table 'users' keeps changing"), mirror:
        train()
    assert seen == both(0)


@pytest.mark.usefixtures("impatient")
def test_one_long_step_of_lbfgs_raises_nothing(publisher):
    model = Model()
    optimizer = optim.LBFGS(model.parameters(), lr=0.01)

    def closure():
        optimizer.zero_grad()
        loss = (model(IDS) + 100) ** 2
        loss.backward()
        time.sleep(0.02)
        return loss

    mirror, seen = attach(publisher, optimizer, model)
    with mirror:
        optimizer.step(closure)
    assert seen["users"] == {0, *model.users.weight.flatten().tolist()}


@pytest.mark.usefixtures("impatient")
def test_a_long_accumulation_of_gradients_raises_nothing(publisher):
    model = Model()
    optimizer = optim.SGD(model.parameters(), lr=1)
    mirror, seen = attach(publisher, optimizer, model)
    with mirror:
        for _ in range(2):
            optimizer.zero_grad()
            for _ in range(40):
                model(IDS).backward()
                time.sleep(0.01)
            optimizer.step()
    assert {0, 80} <= seen["users"] <= {0, 40, 80}


def test_a_trainer_that_goes_idle_is_behind_by_only_its_last_step_and_is_told(
    publisher, eventually, monkeypatch, caplog
):
    monkeypatch.setattr("freshet.sender._WARN_AFTER", 0.5)
    model = Model(sparse=True)
    optimizer = optim.SGD(model.parameters(), lr=1)
    mirror, seen = attach(publisher, optimizer, model)
    with mirror:
        for _ in range(50):
            optimizer.zero_grad()
            model(IDS).backward()
            optimizer.step()
        eventually(lambda: "call mirror.flush()" in caplog.text and max(seen["users"]) == max(seen["tower"]) == 49)
    assert max(seen["users"]) == max(seen["tower"]) == 50


@pytest.mark.filterwarnings("error")
def test_a_model_that_is_saved_between_two_steps_holds_nothing_of_the_mirror(publisher):
    users, saved = nn.Embedding(ROWS, 8), io.BytesIO()
    optimizer = optim.SGD(users.parameters())
    with freshet.torch.attach(publisher, optimizer, {"users": users}):
        optimizer.step()
        torch.save((users, optimizer), saved)
    assert b"freshet" not in saved.getvalue()
    assert not users.weight._backward_hooks
    assert not nn.modules.module._global_forward_pre_hooks


@pytest.mark.parametrize("sparse", [True, False])
def test_copies_take_bounded_memory_while_nothing_is_published_and_no_row_is_lost(
    publisher, eventually, monkeypatch, sparse
):
    rows, capacity = 20_000, 40_000
    monkeypatch.setattr("freshet.sender.CAPACITY", capacity)
    monkeypatch.setattr("freshet.mirror._SWEEP_PERIOD", 1e9)
    users = nn.Embedding.from_pretrained(torch.zeros(rows, 8), freeze=False, sparse=sparse)
    optimizer, origin, flowing = optim.SGD(users.parameters(), lr=1), np.full((rows, 8), -1.0), threading.Event()

    def note(batch, _):
        flowing.wait()
        weights = freshet.decode(batch.table.format, batch.values)
        assert (weights > origin[batch.ids]).all()
        origin[batch.ids] = weights

    def train(among):
        with mirror.step():
            optimizer.zero_grad()
            (-users(torch.randint(among, (100,))).sum()).backward()
            optimizer.step()
        assert 0 <= mirror._sender.room() <= capacity

    flowing.set()
    with freshet.torch.attach(publisher, optimizer, {"users": users}, every=0.01, on_published=note) as mirror:
        eventually(lambda: not origin.any())  # with no safe moment after attach, and room for a fifth of the rows
        flowing.clear()
        for _ in range(500):
            train(rows)
        flowing.set()
        optimizer.param_groups[0]["lr"] = 0
        eventually(lambda: train(10) or np.array_equal(origin, users.weight.detach()))


def test_deferred_rows_on_both_sides_of_the_cursor_stay_within_their_room(publisher):
    users = nn.Embedding(1000, 8, sparse=True)
    with freshet.torch.attach(publisher, [], {"users": users}) as mirror:
        mirror.flush()
        (source,) = mirror._embeddings
        source._deferred, source._deferred_cursor = torch.ones(1000, dtype=torch.bool), 990
        assert 0 < sum(copy.size for copy in source.copy_deferred(1500)) <= 1500


def test_copies_of_popular_rows_merge_between_rounds(publisher, eventually, monkeypatch):
    monkeypatch.setattr("freshet.sender.CAPACITY", 100_000)
    users, batches = Model(sparse=True).users, []
    optimizer = optim.SGD(users.parameters(), lr=1)
    mirror = freshet.torch.attach(
        publisher, optimizer, {"users": users}, every=3600, on_published=lambda batch, _: batches.append(batch)
    )
    mirror.flush()
    with contextlib.suppress(KeyboardInterrupt), mirror:  # Ctrl-C publishes only what has been copied.
        for _ in range(500):
            with mirror.step():
                optimizer.zero_grad()
                (-users(IDS).sum()).backward()
                optimizer.step()
            eventually(lambda: mirror._sender.room() > 50_000)
        raise KeyboardInterrupt
    assert [set(freshet.decode(batch.table.format, batch.values).flat) for batch in batches] == [{0}, {500}]


def test_a_trainer_that_seldom_steps_publishes_all_of_a_large_table_each_time(publisher, eventually, monkeypatch):
    monkeypatch.setattr("freshet.sender.CAPACITY", 4000)
    users = nn.Embedding(1000, 8)
    with freshet.torch.attach(publisher, [], {"users": users}, every=0.01) as mirror:
        mirror.flush()
        mirror._safe_at -= 600
        with mirror.step():
            users.weight.data += 1
        eventually(lambda: mirror.published == 2000)


def test_a_changed_integer_buffer_is_refused_by_its_name(publisher):
    tower = nn.Linear(3, 3)
    tower.register_buffer("order", torch.arange(3))
    mirror = freshet.torch.attach(publisher, [], {"tower": tower})
    tower.order.data[0] = 7
    with pytest.raises(ValueError, match=r"table 'tower'.*\(order\)"):
        mirror.close()


@pytest.mark.parametrize(
    ("optimizers", "modules", "message"),
    [
        ([], {"tower": torch.zeros(3)}, "'tower' is dense, and was given a Tensor"),
        ([], {"tower": None}, "'tower' is dense, and was given a NoneType"),
        ([], {"users": nn.Linear(8, 8)}, "'users' is not dense, and was given a Linear"),
        ([], Model(), "modules is a Model"),
        (None, {"users": nn.Embedding(4, 8)}, "NoneType among the optimizers"),
        (Model(), {"users": nn.Embedding(4, 8)}, "Model among the optimizers"),
    ],
)
def test_a_wrong_argument_is_named(publisher, optimizers, modules, message):
    with pytest.raises(TypeError, match=message):
        freshet.torch.attach(publisher, optimizers, modules)


def test_an_optimizer_is_found_from_the_thread_that_runs_its_backward_pass():
    """On a GPU, autograd has threads of its own."""

    class Waiting(optim.SGD):
        def step(self):
            with concurrent.futures.ThreadPoolExecutor() as pool:
                return pool.submit(running_optimizer, threading.get_ident()).result()

    assert Waiting(Model().parameters()).step() == "Waiting"
    assert running_optimizer(threading.get_ident()) is None


def test_the_hooks_stand_still_while_another_thread_compiles(publisher):
    model, compiling = Model(), threading.Event()
    optimizer, other = optim.SGD(model.parameters()), nn.Linear(1, 1)

    def backend(graph, _):
        hooks = list(nn.modules.module._global_forward_pre_hooks)
        compiling.set()
        time.sleep(0.5)
        assert list(nn.modules.module._global_forward_pre_hooks) == hooks
        return graph.forward

    with attach(publisher, optimizer, model)[0], concurrent.futures.ThreadPoolExecutor() as pool:
        called = pool.submit(torch.compile(lambda x: other(x), backend=backend), torch.ones(1))
        assert compiling.wait(60)
        optimizer.step()
        called.result()
