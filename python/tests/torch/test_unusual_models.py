"""Whatever changes a model, a mirror publishes it as it is, or refuses. load_dense loads just that, or raises."""

import contextlib
import copy
import functools
import pickle
import signal
import subprocess
import threading
import time

import numpy as np
import pytest
import torch
from torch import nn, optim
from torch.nn.utils import prune
from torchrec.optim.keyed import KeyedOptimizerWrapper

import freshet.mirror
import freshet.torch
from freshet import FreshetError
from freshet.torch.copies import RowsCopy
from freshet.torch.layout import LAYOUT_ID, Layout
from freshet.v1.lookup_pb2 import LookupManyRequest

ROWS = 50


def attach(publisher, optimizers, modules, **options):
    """Also returns each table's rows, as the origin has acknowledged them so far."""
    acknowledged = {name: {} for name in modules}

    def note(batch, _):
        rows = freshet.decode(batch.table.format, batch.values)
        acknowledged[batch.table.name].update(zip(batch.ids.tolist(), rows.tolist(), strict=True))

    return freshet.torch.attach(publisher, optimizers, modules, on_published=note, **options), acknowledged


def rows_of(module):
    return dict(enumerate(module.weight.tolist()))


def train(module, optimizer):
    optimizer.zero_grad()
    module(torch.arange(5)).square().sum().backward()
    optimizer.step()


HIDDEN_EDITS = {
    "data": lambda users: users.weight.data[7].add_(1),
    "numpy": lambda users: users.weight.detach().numpy().__imul__(-1),
    "swapped_columns": lambda users: users.weight.data.copy_(users.weight.data.flip(1)),
}


@pytest.mark.parametrize("initial", [True, False])
@pytest.mark.parametrize("edit", HIDDEN_EDITS)
def test_a_flush_publishes_edits_that_no_hook_sees(publisher, edit, initial):
    users = nn.Embedding(ROWS, 8, sparse=True)
    before = rows_of(users)
    mirror, acknowledged = attach(publisher, [], {"users": users}, every=3600, initial=initial)
    with mirror:
        mirror.flush()
        acknowledged["users"].clear()
        HIDDEN_EDITS[edit](users)
        mirror.flush()
        assert acknowledged["users"] == {id: row for id, row in rows_of(users).items() if row != before[id]}


def test_a_flush_does_not_time_out_because_comparing_is_slow(publisher, monkeypatch):
    mirror = freshet.torch.attach(publisher, [], {"users": nn.Embedding(ROWS, 8)})
    mirror.flush()
    read = RowsCopy.read
    monkeypatch.setattr(RowsCopy, "read", lambda copy: time.sleep(0.1) or read(copy))
    monkeypatch.setattr(freshet.torch.sources, "_SMALL_ON_CPU", 0)
    for module in (freshet.torch.sources, freshet.changes):
        monkeypatch.setattr(module, "CHUNK", 8)  # a row at a time
    start = time.monotonic()
    mirror.close(timeout=3)
    assert time.monotonic() - start > 3


def test_the_sweep_publishes_them_without_a_flush(publisher, eventually, monkeypatch):
    monkeypatch.setattr(freshet.mirror, "_SWEEP_PERIOD", 1, raising=False)
    users = nn.Embedding(ROWS, 8, sparse=True)
    optimizer = optim.SGD(users.parameters(), lr=0)
    mirror, acknowledged = attach(publisher, optimizer, {"users": users}, every=0.01)
    with mirror:
        mirror.flush()
        users(torch.arange(2))  # No edit is looked for within an update.
        users.weight.data.add_(1)
        eventually(lambda: train(users, optimizer) or acknowledged["users"] == rows_of(users))


@pytest.mark.parametrize("given", ["wrapped", "unlisted", "compiled"])
def test_a_fused_step_is_published_without_a_flush_or_a_sweep(publisher, eventually, monkeypatch, given):
    monkeypatch.setattr(freshet.mirror, "_SWEEP_PERIOD", 1e9, raising=False)
    users = nn.Embedding(ROWS, 8)
    optimizer = optim.Adam(users.parameters(), fused=True)
    if given == "wrapped":
        optimizer = KeyedOptimizerWrapper(dict(users.named_parameters()), lambda _: optimizer)
    mirror, acknowledged = attach(publisher, [] if given == "unlisted" else optimizer, {"users": users}, every=0.05)
    if given == "compiled":
        optimizer.step = torch.compile(optimizer.step, backend="eager")
    with mirror:
        for _ in range(3):
            mirror.flush()
            train(users, optimizer)
            users(torch.arange(5))
            eventually(lambda: acknowledged["users"] == rows_of(users))


def test_a_table_that_grows_is_followed_and_one_that_shrinks_is_refused(publisher):
    users = nn.Embedding(ROWS, 8, sparse=True)
    mirror, acknowledged = attach(publisher, [], {"users": users})
    users.weight = nn.Parameter(torch.randn(2 * ROWS, 8))
    mirror.flush()
    assert acknowledged["users"] == rows_of(users)
    users.weight = nn.Parameter(torch.randn(ROWS, 8))
    with pytest.raises(ValueError, match="has shrunk"):
        mirror.close()


def test_a_weight_that_is_computed_is_published_as_computed(publisher):
    users = nn.utils.parametrizations.weight_norm(nn.Embedding(ROWS, 8))
    optimizer = optim.Adam(users.parameters())
    mirror, acknowledged = attach(publisher, optimizer, {"users": users})
    with mirror:
        mirror.flush()
        train(users, optimizer)
    assert acknowledged["users"] == rows_of(users)


def with_state(module, **state):
    for name, value in state.items():
        setattr(module, name, value)
    return module


class WithExtraState(nn.Linear):
    def get_extra_state(self):
        return {"temperature": 2}


UNFOLLOWABLE = {
    "pruned": lambda: {"users": prune.random_unstructured(nn.Embedding(ROWS, 8), "weight", 0.5)},
    "low_rank": lambda: {"users": with_state(nn.Embedding(ROWS, 8), delta=nn.Parameter(torch.ones(8)))},
    "meta": lambda: {"users": nn.Embedding(ROWS, 8, device="meta")},
    "lazy": lambda: {"tower": nn.Sequential(nn.Linear(2, 2), nn.LazyLinear(2))},
    "complex": lambda: {"tower": nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2, dtype=torch.cfloat))},
    "extra_state": lambda: {"tower": WithExtraState(2, 2)},
}


@pytest.mark.parametrize("kind", UNFOLLOWABLE)
def test_a_model_that_cannot_be_followed_is_refused_at_attach(publisher, kind):
    with pytest.raises(ValueError, match="the module for table"):
        freshet.torch.attach(publisher, [], UNFOLLOWABLE[kind]())


def test_an_attach_that_fails_leaves_nothing_running(publisher):
    users = nn.Embedding(ROWS, 8)
    optimizer, threads = optim.SGD(users.parameters()), set(threading.enumerate())
    with pytest.raises(TypeError):
        freshet.torch.attach(publisher, [optimizer, "no optimizer"], {"users": users})
    assert not [thread for thread in set(threading.enumerate()) - threads if thread.name == "freshet-mirror"]
    assert not optimizer._optimizer_step_pre_hooks


def test_a_mirrored_model_can_be_copied_and_pickled(publisher):
    tower = nn.Linear(2, 2)
    with freshet.torch.attach(publisher, [], {"tower": tower}):
        pickle.dumps(copy.deepcopy(tower))


def test_a_close_that_timed_out_writes_over_no_later_publish(cluster, publisher, reader, eventually):
    users = nn.Embedding(ROWS, 8, sparse=True)
    mirror = freshet.torch.attach(publisher, [], {"users": users})
    mirror.flush()
    for origin in cluster.origins:
        origin.running.send_signal(signal.SIGSTOP)
    try:
        users.weight.data.add_(1)
        with pytest.raises(TimeoutError):
            mirror.close(timeout=0.5)
        receipt = publisher.submit("users", range(ROWS), np.ones((ROWS, 8)))
    finally:
        for origin in cluster.origins:
            origin.running.send_signal(signal.SIGCONT)
    versions = receipt.wait()
    mirror._sender.thread.join()
    eventually(lambda: np.array_equal(reader.lookup("users", range(ROWS)).versions, versions))
    with pytest.raises(FreshetError, match="before all its rows were published"):
        mirror.close()


@pytest.mark.parametrize("way", ["slow_load", "by_hand", "through_data", "after_each_step", "in_a_step"])
def test_half_an_edit_of_a_tower_is_never_published(publisher, way):
    tower, other = nn.Sequential(*(nn.Linear(16, 16) for _ in range(4))), nn.Linear(1, 1)
    optimizer, seen = optim.SGD(other.parameters()), []

    def fill(value):
        if way == "slow_load":
            tower.load_state_dict({name: torch.full_like(old, value) for name, old in tower.state_dict().items()})
            return
        for weight in tower.parameters():
            (weight.data if way == "through_data" else weight.detach()).fill_(value)
            time.sleep(0.001)

    fill(0)
    tower[2].register_load_state_dict_pre_hook(lambda *_: time.sleep(0.4))
    options = {"every": 0.01, "dense_every": 0.01, "initial": False}
    note = lambda batch, _: seen.append(set(freshet.decode(batch.table.format, batch.values).flat))  # noqa: E731
    with freshet.torch.attach(publisher, optimizer, {"tower": tower}, on_published=note, **options) as mirror:
        end, value = time.monotonic() + 1, 0
        # Where the trainer comes by between its edits, they are published as it goes on.
        while time.monotonic() < end or (way in ("after_each_step", "in_a_step") and len(seen) < 3):
            value += 1
            with mirror.step() if way == "in_a_step" else contextlib.nullcontext():
                fill(value)
            if way == "after_each_step":
                optimizer.step()
                tower(torch.ones(16))
    assert [values for values in seen if len(values) > 1] == []
    assert seen[-1] == {value}


def all_copies_have(reader, table, id, row):
    """One copy may be behind another, and each lookup may go to either."""
    routes, request = reader._routes, LookupManyRequest(tables=[table], counts=[1], ids=np.uint64(id).tobytes())
    [partition] = reader.table(table).partitions(np.array([id], np.uint64), len(routes.places))
    calls = [host.node.lookup(request) for host in routes.holders[routes.places[partition]]]
    return all(not call.exception() and np.frombuffer(call.result().values, "<f4").tolist() == row for call in calls)


def load(publisher, reader, eventually, trained, ranker):
    """Mirrors one module, and loads another once every host has its weights and their description."""
    publisher.delete("tower", [0, LAYOUT_ID])  # The tests share the table.
    mirror, acknowledged = attach(publisher, [], {"tower": trained})
    mirror.close()
    check = copy.deepcopy(trained)
    for id, row in (0, acknowledged["tower"][0]), (LAYOUT_ID, Layout(trained)._bits().tolist()):
        eventually(functools.partial(all_copies_have, reader, "tower", id, row))
    eventually(lambda: reader.lookup("tower", [0]).weights()[0].tolist() == acknowledged["tower"][0])

    def is_described():
        with contextlib.suppress(ValueError):
            return freshet.torch.load_dense(reader, "tower", check) and reader.lookup("tower", [2**63 - 1]).found[0]
        return False

    eventually(is_described)
    return freshet.torch.load_dense(reader, "tower", ranker)


def tied(first, second):
    tower = nn.Sequential(*(nn.Linear(4, 4, bias=False) for _ in range(3)))
    tower[second].weight = tower[first].weight
    return tower


def permuting(order):
    return with_state(nn.Linear(4, 4), order=nn.Buffer(torch.tensor(order)))


def named(*names):
    return nn.ModuleDict({name: nn.Linear(4, 4) for name in names})


UNLIKE = {
    "shapes": lambda: (nn.Linear(4, 8, bias=False), nn.Linear(8, 4, bias=False)),
    "names": lambda: (named("query", "document"), named("query", "result")),
    "ties": lambda: (tied(0, 1), tied(1, 2)),
    "integer_buffer": lambda: (permuting([0, 1, 2, 3]), permuting([3, 2, 1, 0])),
    "flag": lambda: (permuting(True), permuting(False)),
}


@pytest.mark.parametrize("kind", UNLIKE)
def test_load_dense_refuses_another_module_of_the_same_size(publisher, reader, eventually, kind):
    trained, ranker = UNLIKE[kind]()
    with contextlib.suppress(ValueError):
        load(publisher, reader, eventually, trained, ranker)

    def is_refused():
        try:
            freshet.torch.load_dense(reader, "tower", ranker)
        except ValueError as error:
            return "other names or shapes" in str(error)
        return False

    eventually(is_refused)


@pytest.mark.filterwarnings("ignore:.*torch.jit.script")
@pytest.mark.parametrize(
    "wrap", [torch.jit.script, lambda tower: torch.compile(tower, backend="eager"), lambda tower: nn.Sequential(tower)]
)
def test_load_dense_takes_the_same_module_in_a_wrapper(publisher, reader, eventually, wrap):
    trained, ranker = (nn.Sequential(nn.Linear(4, 4), nn.BatchNorm1d(4)) for _ in range(2))
    trained(torch.randn(8, 4))
    ranker, rows = wrap(ranker).eval(), torch.randn(3, 4)
    load(publisher, reader, eventually, trained, ranker)
    assert torch.equal(ranker(rows), trained.eval()(rows))


def test_a_mirrored_tower_is_exported_and_imported(cluster, publisher, reader, eventually, tmp_path):
    trained, ranker = nn.Linear(5, 3), nn.Linear(5, 3)
    freshet.torch.attach(publisher, [], {"tower": trained}).close()
    subprocess.run(["freshet", "export", "--config", cluster.config, tmp_path / "saved"], check=True)
    load(publisher, reader, eventually, nn.Linear(2, 6), nn.Linear(2, 6))
    command = ["freshet", "import", "--config", cluster.config, tmp_path / "saved"]
    assert b"into a new table" in subprocess.run(command, capture_output=True).stderr  # It has as many weights.
    publisher.delete("tower", [0, LAYOUT_ID])
    subprocess.run(command, check=True)

    def is_loaded():
        with contextlib.suppress(ValueError, freshet.FreshetError):
            freshet.torch.load_dense(reader, "tower", ranker)
        return torch.equal(ranker.weight, trained.weight)

    eventually(is_loaded)


@pytest.mark.parametrize("kind", ["Embedding", "EmbeddingBag"])
def test_the_stand_ins_renormalise_as_pytorchs_do(publisher, reader, eventually, kind):
    real = getattr(nn, kind)(ROWS, 8, max_norm=0.5, norm_type=1)
    stand_in = getattr(freshet.torch, kind)(reader, "items", max_norm=0.5, norm_type=1)
    publisher.publish("items", range(ROWS), real.weight)
    ids = torch.randint(ROWS, (4, 3))
    expected = real(ids)
    eventually(lambda: torch.allclose(stand_in(ids), expected))


def test_a_tower_with_a_float64_tensor_is_refused_unless_it_may_be_rounded(publisher):
    tower = nn.Linear(4, 1)
    tower.register_buffer("newest", torch.tensor(1_800_000_060, dtype=torch.float64))
    with pytest.raises(ValueError, match="has a float64 tensor"):
        freshet.torch.attach(publisher, [], {"tower": tower})
    freshet.torch.attach(publisher, [], {"tower": tower}, round_towers=True).close()
