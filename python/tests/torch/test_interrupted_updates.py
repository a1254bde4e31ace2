"""Signals, and updates that are more than one optimizer's step."""

import asyncio
import contextlib
import time

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.nn.utils import parametrizations, parametrize

import freshet.torch
from freshet.local import Cluster


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": name, "format": "fp32", "dense": True} for name in ("tower", "normed")]
    tables += [{"name": format, "format": format, "dimension": 8} for format in ("fp32", "bf16")]
    with Cluster(tables) as cluster:
        yield cluster


def make_tower():
    """After n whole steps at a rate of 1, all its weights are n."""
    tower = nn.Sequential(*(nn.Linear(8, 8) for _ in range(4)))
    for weight in tower.parameters():
        weight.data.zero_()
        weight.grad = -torch.ones_like(weight)
    return tower


def attach(publisher, optimizers, modules, **options):
    """Also returns, for each table, the set of weights in each batch that has been published."""
    seen = {table: [] for table in modules}

    def note(batch, _):
        seen[batch.table.name].append(set(freshet.decode(batch.table.format, batch.values).flat))

    return freshet.torch.attach(publisher, optimizers, modules, on_published=note, **options), seen


@pytest.mark.parametrize("stop", [SystemExit, KeyboardInterrupt])
@pytest.mark.parametrize("how", ["optimizer", "by_hand", "load_state_dict"])
def test_a_trainer_that_is_told_to_stop_publishes_no_half_update(publisher, caplog, how, stop):
    tower, users = make_tower(), nn.Embedding.from_pretrained(torch.zeros(4, 8))

    def get_half_way(*_):
        tower[0].weight.data += 1
        raise stop

    class Stopped(optim.SGD):
        step = get_half_way

    tower[2].register_load_state_dict_pre_hook(get_half_way)
    optimizer = Stopped(tower.parameters())
    mirror, seen = attach(publisher, optimizer, {"tower": tower, "fp32": users}, every=3600)

    def train():
        mirror.flush()
        users.weight.data += 1
        mirror.mark("fp32")
        users.weight.data[:, :4] += 1
        with mirror.step() if how == "by_hand" else contextlib.nullcontext():
            tower.load_state_dict(tower.state_dict()) if how == "load_state_dict" else optimizer.step()

    with pytest.raises(stop), mirror:
        train()
    assert seen["tower"] == [{0}]
    assert seen["fp32"][-1] == {1}
    assert "cut short" in caplog.text


@pytest.mark.parametrize(
    ("leaving", "during", "raised", "published"),
    [
        (None, [SystemExit], SystemExit, True),
        (SystemExit, [RuntimeError, RuntimeError], SystemExit, True),
        (KeyboardInterrupt, [KeyboardInterrupt], KeyboardInterrupt, False),
        (None, [KeyboardInterrupt, KeyboardInterrupt], KeyboardInterrupt, False),
    ],
    ids=["a first signal", "the ends of workers", "a second signal", "two signals"],
)
def test_leaving_waits_through_all_but_a_second_request_to_stop(publisher, caplog, leaving, during, raised, published):
    users = nn.Embedding.from_pretrained(torch.zeros(4, 8))
    mirror, seen = attach(publisher, [], {"fp32": users}, every=3600)
    mirror.flush()
    wait, signals = mirror._sender.wait, list(during)

    def interrupted(*arguments):
        if signals:
            raise signals.pop(0)
        return wait(*arguments)

    def train():
        with mirror.step():
            users.weight.data += 1
        mirror._sender.wait = interrupted
        if leaving:
            raise leaving

    with pytest.raises(raised), mirror:
        train()
    assert seen["fp32"][-1] == {1} if published else "are not published" in caplog.text


def test_a_tower_is_published_while_gradients_are_accumulated(publisher, eventually):
    """Its statistics never lie still."""
    tower = nn.Sequential(nn.Linear(8, 8), nn.BatchNorm1d(8))
    optimizer = optim.SGD(tower.parameters())
    mirror, seen = attach(publisher, optimizer, {"normed": tower}, every=0.05, dense_every=0.05)

    def train():
        for _ in range(3):
            tower(torch.randn(4, 8)).sum().backward()
        optimizer.step()
        return len(seen["normed"]) > 2

    with mirror:
        eventually(train)


def test_a_tower_is_not_copied_between_its_two_optimizers(publisher):
    """As with Muon for the matrices and AdamW for the biases."""
    tower, deadline = make_tower(), time.monotonic() + 60
    optimizers = [optim.SGD([w for w in tower.parameters() if w.dim() == rank], lr=1) for rank in (1, 2)]
    mirror, seen = attach(publisher, optimizers, {"tower": tower}, every=0.01, dense_every=0.01)
    with mirror:
        while len(seen["tower"]) < 20:
            assert time.monotonic() < deadline
            tower(torch.ones(8))
            for optimizer in optimizers:
                optimizer.step()
                time.sleep(0.002)
    assert [values for values in seen["tower"] if len(values) > 1] == []


def test_a_flush_publishes_a_deleted_row_that_has_moved_a_little(publisher):
    users = nn.Embedding.from_pretrained(torch.ones(4, 8))
    with freshet.torch.attach(publisher, [], {"bf16": users}, every=0.01) as mirror:
        mirror.flush()
        publisher.delete("bf16", np.arange(4))
        with mirror.step():
            users.weight.data[:3] += 1e-5
        time.sleep(0.2)  # A round may see the move first.
    assert mirror.published == 4 + 3


def test_a_mirror_keeps_out_of_the_trainers_cache_of_weights(publisher):
    users = parametrizations.weight_norm(nn.Embedding(4, 8))
    mirror, seen = attach(publisher, [], {"fp32": users}, every=3600)
    with mirror, parametrize.cached():
        mirror.flush()
        users.parametrizations.weight.original0.data.zero_()
        assert not users.weight.any()
    assert seen["fp32"][-1] == {0}


def test_a_step_goes_on_after_a_flush_inside_it(publisher):
    tower = make_tower()
    mirror, seen = attach(publisher, [], {"tower": tower}, every=0.01, dense_every=0.01)
    with mirror, mirror.step():
        mirror.flush()
        for weight in tower.parameters():
            weight.data += 1
            time.sleep(0.15)
    assert seen["tower"] == [{0}, {1}]


@pytest.mark.parametrize("dtype", [torch.float32, torch.int64])
def test_a_mirrored_buffer_can_still_be_resized(publisher, dtype):
    """The observers of quantization-aware training resize theirs."""
    tower = nn.Linear(8, 3 if dtype.is_floating_point else 5)
    tower.register_buffer("scale", torch.ones(1, dtype=dtype))
    freshet.torch.attach(publisher, [], {"normed": tower}).close()
    tower.scale.resize_(100)


@pytest.mark.filterwarnings("ignore")
def test_a_stand_in_refuses_to_be_traced(reader):
    with pytest.raises(RuntimeError, match="a trace would keep"):
        torch.jit.trace(freshet.torch.Embedding(reader, "fp32"), torch.tensor([1, 2]))


class HalfAnUpdateError(Exception):
    pass


def split(tower):
    return [optim.SGD([w for w in tower.parameters() if w.dim() == rank], lr=1) for rank in (2, 1)]


@pytest.mark.parametrize("skipped", [None, 0, 2])
@pytest.mark.parametrize("by_hand", [False, True])
@pytest.mark.parametrize("set_to_none", [False, True])
def test_an_update_begins_with_its_first_optimizer_after_an_unusual_step(publisher, skipped, by_hand, set_to_none):
    """No module is ever called, so only gradients show where an update begins."""
    tower, wholes = make_tower(), [{0}]
    optimizers = split(tower)
    mirror, seen = attach(publisher, optimizers, {"tower": tower}, every=3600)
    with mirror:
        if by_hand:
            with mirror.step():
                pass
        for update in range(6):
            tower.zero_grad(set_to_none)
            sum(weight.sum() for weight in tower.parameters()).backward()
            for optimizer in optimizers[update == skipped :]:  # as GradScaler skips one whose gradient overflowed
                optimizer.step()
                assert mirror._sender.wait(mirror._sender.ask_for_round(), lambda: 60)
            wholes.append({weight.flatten()[0].item() for weight in tower.parameters()})
    assert all(values in wholes for values in seen["tower"])
    assert seen["tower"][-3:] == wholes[-3:]


def test_a_signal_between_two_optimizers_publishes_no_half_update(publisher):
    tower = make_tower()
    first, second = split(tower)
    mirror, seen = attach(publisher, [first, second], {"tower": tower}, every=3600)
    with contextlib.suppress(SystemExit), mirror:
        for optimizer in (first, second, first):
            optimizer.step()
        raise SystemExit
    if len(seen["tower"][-1]) > 1:
        raise HalfAnUpdateError


def grouped(*errors):
    """As Trio and AnyIO raise what their tasks did."""
    return BaseExceptionGroup("tasks", [BaseExceptionGroup("more tasks", errors)])


@pytest.mark.parametrize("stop", [SystemExit, KeyboardInterrupt])
@pytest.mark.parametrize("beside", [[], [asyncio.CancelledError()], [ZeroDivisionError()]], ids=repr)
def test_a_request_to_stop_in_a_group_publishes_the_last_changes_unless_an_error_is_beside_it(publisher, stop, beside):
    tower, users = make_tower(), nn.Embedding.from_pretrained(torch.zeros(4, 8))
    optimizer, group = optim.SGD(tower.parameters(), lr=1), grouped(*beside, stop())
    mirror, seen = attach(publisher, optimizer, {"tower": tower, "fp32": users}, every=3600)
    mirror.flush()
    with mirror.step():
        optimizer.step()
        users.weight.data += 1
    with pytest.raises(BaseExceptionGroup) as raised, mirror:
        raise group
    assert raised.value is group
    last = {0} if group.subgroup(Exception) else {1}
    assert (seen["tower"][-1], seen["fp32"][-1]) == (last, last)


@pytest.mark.parametrize("stop", [SystemExit, KeyboardInterrupt])
def test_a_request_to_stop_in_a_group_publishes_no_half_edit_and_says_so(publisher, stop):
    tower = make_tower()
    mirror, seen = attach(publisher, [], {"tower": tower}, every=3600)
    mirror.flush()
    tower[0].weight.data += 1
    with pytest.raises(stop) as raised, mirror:
        raise grouped(asyncio.CancelledError(), stop())
    assert isinstance(raised.value, freshet.FreshetError)
    assert seen["tower"] == [{0}]


def test_an_error_that_is_raised_out_of_its_group_stops_the_mirror(publisher):
    users, error = nn.Embedding.from_pretrained(torch.zeros(4, 8)), RuntimeError("as from PyTorch")
    mirror, seen = attach(publisher, [], {"fp32": users}, every=3600)
    mirror.flush()

    def fail():
        users.weight.data += 1
        try:
            raise ExceptionGroup("tasks", [error])
        except ExceptionGroup as group:
            raise group.exceptions[0] from None

    with pytest.raises(RuntimeError) as raised, mirror:
        fail()
    assert raised.value is error
    with pytest.raises(freshet.FreshetError, match="closed"):
        mirror.flush()
    assert seen["fp32"] == [{0}]


@pytest.mark.parametrize(("first", "published"), [(OSError, [{0}]), (KeyboardInterrupt, [{0}, {1}])])
def test_a_long_chain_of_errors_ends_the_mirror_as_its_first_does(publisher, first, published):
    users, error = nn.Embedding.from_pretrained(torch.zeros(4, 8)), first()
    for _ in range(2000):
        earlier, error = error, RuntimeError("as from one more try")
        error.__context__ = earlier
    mirror, seen = attach(publisher, [], {"fp32": users}, every=3600)
    mirror.flush()
    with mirror.step():
        users.weight.data += 1
    with pytest.raises(RuntimeError) as raised, mirror:
        raise error
    assert raised.value is error
    assert not mirror._sender.thread.is_alive()
    assert seen["fp32"] == published


@pytest.mark.parametrize("stop", [SystemExit, KeyboardInterrupt, asyncio.CancelledError])
def test_a_request_to_stop_from_on_published_fails_the_mirror(publisher, stop):
    def on_published(*_):
        raise stop

    mirror = freshet.torch.attach(publisher, [], {"fp32": nn.Embedding(4, 8)}, on_published=on_published)
    with pytest.raises(freshet.FreshetError, match="on_published") as raised:
        mirror.flush()
    assert isinstance(raised.value.__cause__, stop)
    with pytest.raises(freshet.FreshetError, match="on_published"), mirror.step():
        pass
    with pytest.raises(freshet.FreshetError, match="on_published"), mirror:
        pass


def test_a_timeout_in_on_published_is_not_taken_for_the_origins(publisher):
    errors = [TimeoutError("as from a socket")]

    def on_published(*_):
        if errors:
            raise errors.pop()

    mirror = freshet.torch.attach(publisher, [], {"fp32": nn.Embedding(4, 8)}, on_published=on_published)
    with pytest.raises(freshet.FreshetError, match=r"on_published.*socket"):
        mirror.close()
