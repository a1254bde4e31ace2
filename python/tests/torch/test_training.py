"""A model that is being trained, mirrored to a real cluster."""

import contextlib
import functools
import signal
import subprocess

import numpy as np
import pytest
import torch
from safetensors.torch import save_file
from torch import nn, optim

import freshet.torch
from freshet import FencedError, Publisher
from freshet.torch.sources import Matrix, track_embedding

ROWS = 300


class Model(nn.Module):
    def __init__(self, users, items):
        super().__init__()
        self.users, self.items = users, items
        self.tower = nn.Sequential(nn.Linear(8, 4), nn.BatchNorm1d(4), nn.Linear(4, 1))

    def forward(self, users, items):
        return self.tower(self.users(users) * self.items(items))


def make_model(sparse=True, **options):
    torch.manual_seed(1)
    return Model(nn.Embedding(ROWS, 8, sparse=sparse, **options), nn.EmbeddingBag(ROWS, 8, sparse=sparse))


def loss(model, low=0, high=ROWS):
    return model(torch.randint(low, high, (4,)), torch.randint(low, high, (4, 3))).square().mean()


def step(model, optimizer, **among):
    model.zero_grad()
    loss(model, **among).backward()
    optimizer.step()


@pytest.fixture
def served(reader, eventually):
    def served(**modules):
        for table, module in modules.items():
            eventually(lambda: np.array_equal(reader.lookup(table, range(ROWS)).weights(), module.weight.detach()))  # noqa: B023

    return served


@pytest.mark.filterwarnings("ignore:Sparse invariant checks")
@pytest.mark.parametrize(
    ("sparse", "make_optimizer"),
    [
        (True, optim.SGD),
        (True, optim.Adagrad),
        (True, optim.SparseAdam),
        (True, functools.partial(optim.SGD, momentum=0.9)),
        (False, optim.SGD),
        (False, functools.partial(optim.SGD, weight_decay=0.1)),
        (False, optim.Adam),
        (False, functools.partial(optim.AdamW, fused=True)),
    ],
)
def test_no_change_is_lost_whatever_the_optimizer(publisher, served, sparse, make_optimizer):
    model = make_model(sparse)
    optimizer = make_optimizer([model.users.weight, model.items.weight], lr=0.01)
    with freshet.torch.attach(publisher, optimizer, {"users": model.users, "items": model.items}, every=0) as mirror:
        for _ in range(20):
            step(model, optimizer, high=100)
        mirror.flush()
        for _ in range(20):  # Momentum and decay go on moving the rows below 100.
            step(model, optimizer, low=100)
    served(users=model.users, items=model.items)


@pytest.mark.filterwarnings("ignore:Sparse invariant checks")
@pytest.mark.parametrize("in_blocks", [False, True])
@pytest.mark.parametrize("make_optimizer", [optim.SGD, optim.Adagrad, optim.SparseAdam])
def test_a_sparse_step_needs_no_comparing(publisher, monkeypatch, make_optimizer, in_blocks):
    model = make_model()
    optimizer = make_optimizer([model.users.weight], lr=0.1)
    with freshet.torch.attach(publisher, optimizer, {"users": model.users}) as mirror, monkeypatch.context() as patch:
        patch.setattr(Matrix, "mark_all", lambda _: pytest.fail("the whole table was to be compared"))
        for _ in range(3):
            with mirror.step() if in_blocks else contextlib.nullcontext():
                step(model, optimizer)


@pytest.mark.parametrize("sparse", [True, False])
def test_only_rows_that_moved_are_published_and_changes_merge(publisher, sparse):
    model = make_model(sparse)
    optimizer = optim.SGD(model.parameters(), lr=0.1)
    with freshet.torch.attach(publisher, optimizer, {"users": model.users}, every=3600) as mirror:
        mirror.flush()
        assert mirror.published == ROWS
        for _ in range(50):
            step(model, optimizer, high=5)
    assert mirror.published == ROWS + 5


@pytest.mark.parametrize("sparse", [True, False])
@pytest.mark.parametrize("last_moment", ["forward", "block"])
def test_rows_are_published_while_training_is_idle(publisher, served, sparse, last_moment):
    """All the steps come between two rounds."""
    model = make_model(sparse)
    optimizer = optim.SGD(model.parameters(), lr=0.1)
    with freshet.torch.attach(publisher, optimizer, {"users": model.users}, every=0.5) as mirror:
        mirror.flush()
        for _ in range(5):
            with mirror.step() if last_moment == "block" else contextlib.nullcontext():
                step(model, optimizer)
        if last_moment == "forward":
            loss(model)
        served(users=model.users)


def test_changes_from_outside_the_optimizer_are_not_lost(publisher, served):
    model = make_model(max_norm=1.0)
    optimizer = optim.SGD(model.parameters(), lr=0.1)
    with freshet.torch.attach(publisher, optimizer, {"users": model.users, "items": model.items}) as mirror:
        mirror.flush()
        with torch.no_grad():
            loss(model)  # renormalises the users that it looks up
        model.items.load_state_dict({"weight": torch.randn(ROWS, 8)})
        step(model, optimizer)
        mirror.flush()
        served(users=model.users, items=model.items)
        model.items.weight.data[7] = 1
        mirror.mark("items")
    served(items=model.items)


@pytest.mark.parametrize("when", ["pre", "post"])
def test_what_a_hook_changes_within_a_step_is_not_lost(publisher, served, when):
    model = make_model()
    optimizer = optim.SGD(model.parameters(), lr=0.1)

    @torch.no_grad()
    def decay(*_):
        model.users.weight.mul_(0.9)

    if when == "post":
        optimizer.register_step_post_hook(decay)
    with freshet.torch.attach(publisher, optimizer, {"users": model.users}) as mirror:
        if when == "pre":
            optimizer.register_step_pre_hook(decay)
        mirror.flush()
        step(model, optimizer)
    served(users=model.users)


def test_statistics_gathered_without_a_step_are_not_lost(publisher, reader, eventually):
    trained, ranker = nn.BatchNorm1d(4), nn.BatchNorm1d(4)
    with freshet.torch.attach(publisher, [], {"tower": trained}, initial=False) as mirror:
        mirror.flush()
        assert mirror.published == 1
        trained(torch.randn(8, 4))  # PyTorch does not record this as an edit.

    def check():
        freshet.torch.load_dense(reader, "tower", ranker)
        return torch.equal(ranker.running_mean, trained.running_mean)

    eventually(check)


def test_a_weight_that_is_computed_is_seen_to_change(publisher):
    users = nn.Embedding(2_000_000, 8)  # so large that each result is apt to get the last one's address
    nn.utils.parametrize.register_parametrization(users, "weight", nn.Tanh())
    source = track_embedding(publisher.table("users"), users)
    for _ in range(3):
        source.look()
        assert not source.has_backlog()
        with torch.no_grad():
            users.parametrizations.weight.original[0] += 1
        source.look()
        assert sum(len(copy.read()[0]) for copy in source.copy_backlog(1 << 30)) == 2_000_000


def test_gradients_from_closures_and_from_several_batches(publisher, served):
    model = make_model()
    optimizers = [optim.SGD(part.parameters(), lr=0.1) for part in (model.users, model.items)]
    with freshet.torch.attach(publisher, optimizers, {"users": model.users, "items": model.items}) as mirror:
        mirror.flush()
        loss(model).backward()
        mirror.flush()
        optimizers[0].step(lambda: loss(model).backward())
        optimizers[1].step()
    served(users=model.users, items=model.items)


def test_half_a_step_is_never_published(publisher, reader, eventually):
    class Halting(optim.SGD):
        @torch.no_grad()
        def step(self):
            for column in users.weight.T:
                column += 1
                rows = reader.lookup("fp32", range(ROWS)).weights()  # which also lets the mirror's thread run
                assert (rows == rows[:, :1]).all()

    users = nn.Embedding.from_pretrained(torch.zeros(ROWS, 8), freeze=False)
    optimizer = Halting(users.parameters())
    with freshet.torch.attach(publisher, optimizer, {"fp32": users}, every=0):
        eventually(lambda: reader.lookup("fp32", range(ROWS)).found.all())  # Hosts refuse it until then.

        def train():
            users(torch.arange(2))
            optimizer.step()
            return reader.lookup("fp32", [0]).weights()[0, 0] > 10

        eventually(train)


def test_training_goes_on_and_nothing_is_lost_while_the_origin_is_away(cluster, publisher, served, eventually, caplog):
    model = make_model(sparse=False)
    optimizer = optim.SGD(model.parameters(), lr=0.1)
    with freshet.torch.attach(publisher, optimizer, {"users": model.users}, every=0) as mirror:
        mirror.flush()
        publisher.timeout = 0.5
        for origin in cluster.origins:
            origin.running.send_signal(signal.SIGSTOP)
        for _ in range(100):
            step(model, optimizer)
        eventually(lambda: "will be published again" in caplog.text)
        with pytest.raises(TimeoutError):
            mirror.flush(timeout=1)
        publisher.timeout = 60
        for origin in cluster.origins:
            origin.kill()
            origin.start()
    served(users=model.users)


def test_a_fenced_trainer_is_stopped(cluster, publisher):
    model = make_model()
    optimizer = optim.SGD(model.parameters(), lr=0.1)
    Publisher(cluster.origin_addresses, "trainer").close()
    mirror = freshet.torch.attach(publisher, optimizer, {"users": model.users})
    for action in (mirror.flush, optimizer.step, mirror.close):
        with pytest.raises(FencedError):
            action()
    optimizer.step()


def test_a_diverged_model_is_not_published(publisher):
    model = make_model()
    nn.init.constant_(model.users.weight, torch.nan)
    mirror = freshet.torch.attach(publisher, [], {"users": model.users})
    with pytest.raises(ValueError, match=r"table 'users'.*NaN"):
        mirror.close()


def test_the_served_model_scores_as_the_trained_one(publisher, reader, eventually):
    model = make_model()
    optimizer = optim.SGD(model.parameters(), lr=0.1)
    with freshet.torch.attach(publisher, optimizer, {"users": model.users, "items": model.items, "tower": model}):
        for _ in range(20):
            step(model, optimizer)
    ranker = Model(freshet.torch.Embedding(reader, "users"), freshet.torch.EmbeddingBag(reader, "items")).eval()
    users, items = torch.arange(ROWS), torch.randint(ROWS, (ROWS, 5))

    def check():
        freshet.torch.load_dense(reader, "tower", ranker)
        return torch.equal(ranker(users, items), model.eval()(users, items))

    eventually(check)
    with pytest.raises(ValueError, match="build it as the trainer does"):
        freshet.torch.load_dense(reader, "tower", nn.Linear(2, 2))


def test_a_saved_state_dict_is_imported_as_it_is_and_served(cluster, reader, eventually, tmp_path):
    model = make_model()
    model.tower.extend(nn.Linear(1, 1) for _ in range(9))  # By name, 10 comes before 2.
    model.tower.register_buffer("unsaved", torch.ones(3), persistent=False)
    state = {name: tensor.half() if "bias" in name else tensor for name, tensor in model.state_dict().items()}
    model.load_state_dict(state)
    save_file(state, tmp_path / "model.safetensors")
    subprocess.run(
        ["freshet", "import", "--new-layout", "--config", cluster.config, tmp_path / "model.safetensors"], check=True
    )
    ranker = Model(freshet.torch.Embedding(reader, "users"), freshet.torch.EmbeddingBag(reader, "items"))
    ranker.tower.extend(nn.Linear(1, 1) for _ in range(9))
    users, items = torch.arange(ROWS), torch.randint(ROWS, (ROWS, 5))

    def check():
        with contextlib.suppress(ValueError):  # An earlier test's tower may still be served.
            freshet.torch.load_dense(reader, "tower", ranker.tower)
        return torch.equal(ranker.eval()(users, items), model.eval()(users, items))

    eventually(check)


@pytest.mark.parametrize("prepare", [functools.partial(torch.compile, backend="eager"), nn.Module.bfloat16])
def test_a_served_model_can_be_compiled_or_cast(publisher, reader, eventually, prepare):
    model = make_model().eval()
    freshet.torch.attach(publisher, [], {"users": model.users, "items": model.items}).close()
    ranker = Model(freshet.torch.Embedding(reader, "users"), freshet.torch.EmbeddingBag(reader, "items")).eval()
    ranker.tower = model.tower
    ranker, model = prepare(ranker), prepare(model)
    users, items = torch.arange(ROWS), torch.randint(ROWS, (ROWS, 5))
    eventually(lambda: torch.equal(ranker(users, items), model(users, items)))


@pytest.mark.parametrize("mode", ["sum", "mean", "max"])
@pytest.mark.parametrize("padding_idx", [None, 3, 9])
@pytest.mark.parametrize("include_last_offset", [False, True])
def test_the_bag_stands_in_for_pytorchs(publisher, reader, eventually, mode, padding_idx, include_last_offset):
    options = {"mode": mode, "padding_idx": padding_idx, "include_last_offset": include_last_offset}
    real, stand_in = nn.EmbeddingBag(10, 8, **options), freshet.torch.EmbeddingBag(reader, "users", **options)
    publisher.publish("users", torch.arange(10), real.weight)
    ids, offsets = torch.tensor([5, 3, 5, 1, 3, 7]), torch.tensor([0, 0, 3, 4, 6])
    weights = torch.rand(6) if mode == "sum" else None
    eventually(lambda: torch.allclose(stand_in(ids, offsets, weights), real(ids, offsets, weights), atol=1e-6))
    assert torch.equal(stand_in(ids[:0], offsets[:2]), real(ids[:0], offsets[:2]))
