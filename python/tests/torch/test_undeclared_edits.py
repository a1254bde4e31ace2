"""An edit between two updates raises before it is copied, however it is made, unless the trainer has declared it."""

import contextlib
import gc

import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet.local import Cluster
from freshet.torch import row_sums
from freshet.torch.writes import counter_of

IDS = torch.arange(10)
REFUSAL = "were edited between two updates"


@pytest.fixture(scope="module")
def cluster():
    towers = [{"name": name, "format": "fp32", "dense": True} for name in ("tower", "merging", "scaled")]
    with Cluster([{"name": "items", "format": "fp32", "dimension": 8}, *towers]) as cluster:
        yield cluster


class Model(nn.Module):
    """All its weights are zero. Its tensors are too large for any sample to cover."""

    def __init__(self, sparse=True, max_norm=None):
        super().__init__()
        self.items, self.tower = nn.Embedding(3000, 8, sparse=sparse, max_norm=max_norm), nn.Linear(8, 3000)
        for weight in self.parameters():
            nn.init.zeros_(weight)
        self.optimizer = optim.SGD(self.parameters(), lr=0)

    def forward(self):
        return self.tower(self.items(IDS)).sum()

    def update(self, count=1):
        for _ in range(count):
            self.optimizer.zero_grad()
            self().backward()
            self.optimizer.step()


@pytest.fixture
def largest():
    """The largest weight of each batch that was published."""
    return []


@pytest.fixture
def attach(publisher, largest):
    def note(batch, _):
        largest.append(freshet.decode(batch.table.format, batch.values).max())

    def attach(model, optimizers=None, **options):
        modules, options = dict(model.named_children()), {"every": 0, "dense_every": 0, "on_published": note} | options
        return freshet.torch.attach(publisher, optimizers or model.optimizer, modules, **options)

    return attach


@contextlib.contextmanager
def refused(mirror, largest, table):
    """Also checks that no edited weight has gone out."""
    with pytest.raises(ValueError, match=f"'{table}' {REFUSAL}"), mirror:
        yield
    assert max(largest, default=0) == 0


def assign(weight):
    def add(amount):
        weight.data = weight.data.clone()
        weight.data[3, 5] += amount

    return add


def adding_to(alias):
    def add(amount):
        alias()[3, 5] += amount

    return add


def held(alias):
    return adding_to(lambda: alias)


#: Given a weight, each returns a function that adds to one of its numbers.
WAYS = {
    "in_place": lambda weight: adding_to(weight.detach),
    "data": lambda weight: adding_to(lambda: weight.data),
    "assigned": assign,
    "older_alias": lambda weight: held(weight.data),
    "numpy": lambda weight: held(weight.detach().numpy()),
}


@pytest.mark.parametrize("way", WAYS)
@pytest.mark.parametrize(
    ("table", "sparse", "first_noisy"),
    [("tower", True, 0), ("tower", True, 2), ("items", True, 0), ("items", True, 2), ("items", False, 2)],
)
def test_the_least_noise_on_one_weight_is_not_published(attach, largest, way, table, sparse, first_noisy):
    """It is the same at each step, and stays on through the step."""
    model = Model(sparse)
    add = WAYS[way](getattr(model, table).weight)
    with refused(mirror := attach(model), largest, table):
        model.update(first_noisy)
        for _ in range(3):
            add(1e-30)
            model.update()
            add(-1e-30)
            assert mirror._sender.wait(mirror._sender.ask_for_round(), lambda: 60)


UNCOUNTED = {
    "numpy": lambda weight: held(weight.detach().numpy()[2000:]),
    "older_alias": lambda weight: held(weight.data[2000:]),
    "compiled": lambda weight: torch.compile(lambda amount: weight.data[2000].add_(amount), backend="aot_eager"),
}


@pytest.mark.parametrize("way", UNCOUNTED)
@pytest.mark.parametrize("through_the_step", [False, True])
@pytest.mark.parametrize("copied_by", ["sweep", "momentum"])
def test_noise_on_a_row_that_no_step_has_trained_is_not_published(
    attach, largest, monkeypatch, way, through_the_step, copied_by
):
    monkeypatch.setattr("freshet.mirror._SWEEP_PERIOD", 1e9)
    model = Model()
    model.optimizer = optim.SGD(model.parameters(), lr=0, momentum=0.9 if copied_by == "momentum" else 0)
    add = UNCOUNTED[way](model.items.weight)
    with refused(mirror := attach(model), largest, "items"):
        model.update(2)
        for step in range(4):
            if step == 2:  # The sweep comes to the row only after the noise has begun.
                monkeypatch.setattr("freshet.mirror._SWEEP_PERIOD", 1e-9)
                monkeypatch.setattr("freshet.mirror._LONGEST_SWEEP", 1e-9)
            add(1e-30)
            model.optimizer.zero_grad()
            model().backward()
            if through_the_step:
                model.optimizer.step()
            add(-1e-30)
            if not through_the_step:
                model.optimizer.step()
            assert mirror._sender.wait(mirror._sender.ask_for_round(), lambda: 60)


@pytest.mark.parametrize("declared_by", ["block", "mark", "flush"])
def test_a_declared_edit_of_a_row_that_no_step_has_trained_passes_the_sweep(attach, largest, monkeypatch, declared_by):
    monkeypatch.setattr("freshet.mirror._SWEEP_PERIOD", 1e-9)
    monkeypatch.setattr("freshet.mirror._LONGEST_SWEEP", 1e-9)
    model = Model()
    add = UNCOUNTED["numpy"](model.items.weight)
    with attach(model) as mirror:
        model.update(2)
        with mirror.step() if declared_by == "block" else contextlib.nullcontext():
            add(1)
        if declared_by == "mark":
            mirror.mark("items")
        if declared_by == "flush":
            mirror.flush()
        model.update(3)
    assert max(largest) == 1


@pytest.mark.parametrize("way", ["in_place", "data", "assigned", "older_alias"])
def test_writes_that_leave_the_values_as_they_were_are_counted(attach, largest, way):
    model = Model()
    with refused(attach(model), largest, "items"):
        add = WAYS[way](model.items.weight)
        model.update(2)
        add(1)
        add(-1)
        model.update()


def test_a_compiled_edit_is_seen_and_still_compiles_whole(attach, largest):
    model = Model()
    add = torch.compile(lambda: model.tower.weight.data.add_(1), backend="aot_eager", fullgraph=True)
    with refused(attach(model), largest, "tower"):
        model.update()
        add()
        model.update()


def test_another_optimizers_step_declares_no_edit(attach, largest):
    model = Model()
    first, second = (optim.SGD(part.parameters(), lr=0) for part in (model.tower, model.items))
    with refused(attach(model, [first, second]), largest, "tower"):
        model().backward()
        first.step()
        model.tower.weight.data += 1
        second.step()
        model()


@pytest.mark.parametrize("way", ["data", "numpy"])
@pytest.mark.parametrize("declared_by", ["block", "mark", "flush", "option"])
def test_a_declared_edit_is_published_without_a_close(attach, largest, eventually, way, declared_by):
    model = Model()
    add = WAYS[way](model.items.weight)
    with attach(model, edits="publish" if declared_by == "option" else "refuse") as mirror:
        for _ in range(3):
            model.update()
            with mirror.step() if declared_by == "block" else contextlib.nullcontext():
                add(1)
            if declared_by == "mark":
                mirror.mark("items")
            if declared_by == "flush":
                mirror.flush()
        model.update()
        eventually(lambda: max(largest, default=0) == 3)


def test_a_mark_declares_only_its_table_and_only_the_edits_so_far(attach, largest):
    model = Model()
    with refused(mirror := attach(model), largest, "tower"):
        model.update()
        mirror.mark("tower")
        model.tower.weight.data += 1
        mirror.mark("items")
        model.update()


@pytest.mark.parametrize(
    "harmless",
    [
        lambda model: [weight.data.norm() for weight in model.parameters() for _ in range(100)],
        lambda model: model.to("cpu").share_memory(),
        lambda model: model.double().float(),
        lambda model: (model.eval()(), model.train().state_dict()),
    ],
    ids=["read", "moved", "cast", "evaluated"],
)
def test_what_edits_nothing_needs_no_declaration(attach, harmless):
    model = Model(sparse=False)
    with attach(model):
        model.load_state_dict(model.state_dict())  # as DistributedDataParallel's first broadcast does
        for _ in range(3):
            model.update()
            harmless(model)


def test_a_renorm_is_no_edit_and_hides_none(attach, largest):
    model = Model(max_norm=1)
    with attach(model) as mirror:
        for _ in range(3):
            model.update()
            with torch.no_grad():
                model.items.weight.fill_(1)
                mirror.mark("items")
                model()
    model, largest[:] = Model(max_norm=1), []
    with refused(attach(model), largest, "items"):
        model.update()
        with torch.no_grad():
            model()
            model.items.weight.add_(0.1)
        model.update()


@pytest.mark.xfail(strict=True, raises=ValueError, reason="no hook hears a lookup in compiled code")
def test_a_renorm_in_a_compiled_function_is_no_edit(attach):
    model = Model(sparse=False, max_norm=1)
    nn.init.ones_(model.items.weight)
    forward = torch.compile(lambda: model(), backend="aot_eager")
    with attach(model):
        for _ in range(3):
            forward().backward()
            model.optimizer.step()


def test_aliases_that_nobody_holds_are_let_go_and_stay_counted():
    weight = nn.Parameter(torch.zeros(4))
    counter = counter_of(weight)
    view = weight.data[:2]
    for _ in range(1000):
        weight.data.add_(1)
    view.add_(1)
    assert counter.count() == 1001
    assert len(counter._aliases) < 100


def clear(tables, new):
    tables.clear()
    tables["a"] = new


@pytest.mark.parametrize(
    ("container", "replace", "steps", "is_frozen"),
    [
        (nn.ModuleDict, clear, 0, False),
        (nn.ModuleDict, clear, 2, True),
        (nn.ModuleDict, lambda tables, new: tables._modules.update(a=new), 2, False),
        (nn.ModuleDict, lambda tables, new: tables._modules.update(a=new), 0, True),
        (dict, clear, 0, False),
    ],
)
def test_a_module_that_is_replaced_in_a_container_raises(publisher, request, container, replace, steps, is_frozen):
    model, tables = Model(), container({"a": nn.Embedding(10, 8)})
    optimizer = optim.SGD([*tables["a"].parameters(), *model.tower.parameters()], lr=0)
    if is_frozen:
        gc.freeze()
        request.addfinalizer(gc.unfreeze)

    def train():
        with freshet.torch.attach(publisher, optimizer, {"items": tables["a"], "tower": model.tower}):
            for step in range(steps + 2):
                if step == steps:
                    replace(tables, nn.Embedding(10, 8))
                    optimizer.add_param_group({"params": tables["a"].parameters()})
                optimizer.zero_grad()
                model.tower(tables["a"](IDS)).sum().backward()
                optimizer.step()

    with pytest.raises(ValueError, match=r"table 'items'.*attach a new mirror"):
        train()


def test_an_optimizer_may_gain_parameters_beside_those_that_are_trained(attach):
    model, more = Model(), nn.Embedding(10, 8)
    with attach(model):
        model.optimizer.add_param_group({"params": more.parameters()})
        model.update(2)


class Merging(nn.Linear):
    def train(self, mode=True):
        if mode != self.training:
            self.weight.data += -1 if mode else 1
        return super().train(mode)


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_tower_whose_merging_layers_are_in_different_modes_is_refused(publisher, when):
    tower = nn.Sequential(Merging(4, 4), Merging(4, 4))
    tower[0].train(when == "after")
    refusal = pytest.raises(ValueError, match="'merging' is partly in eval mode")
    with refusal, freshet.torch.attach(publisher, [], {"merging": tower}):
        tower[0].eval()


def with_scale():
    tower = nn.Sequential(nn.Linear(4, 1))
    tower[0].register_buffer("scale", torch.ones(1), persistent=False)
    return tower


@pytest.mark.parametrize(
    "change",
    [
        lambda layer: layer.scale.data.mul_(3),
        lambda layer: setattr(layer, "scale", torch.ones(2)),
        lambda layer: layer.register_buffer("shift", torch.ones(1), persistent=False),
    ],
    ids=["edited", "replaced", "added"],
)
def test_a_change_of_a_buffer_that_does_not_travel_is_refused_unless_it_is_listed(publisher, change):
    tower = with_scale()
    with freshet.torch.attach(publisher, [], {"scaled": tower}, unpublished=["scaled.0.scale", "scaled.0.shift"]):
        change(tower[0])
    tower = with_scale()
    mirror = freshet.torch.attach(publisher, [], {"scaled": tower})
    tower.half()
    mirror.flush()
    change(tower[0])
    tower[0].bias.data += 1
    with pytest.raises(ValueError, match=r"the buffer scaled\.0\.s\w+ has changed"):
        mirror.close()
    assert mirror.published <= 2


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"edits": True}, "edits is True"),
        ({"other_run": "yes"}, "other_run is 'yes'"),
        ({"unpublished": "scaled.0.scale"}, "give a list"),
        ({"unpublished": ["scale"]}, "unpublished has 'scale'"),
    ],
)
def test_a_wrong_option_is_named(publisher, options, message):
    with pytest.raises((TypeError, ValueError), match=message):
        freshet.torch.attach(publisher, [], {"scaled": with_scale()}, **options)


@pytest.mark.parametrize("lookup", ["trained", "evaluated", "by keyword", "of a subclass"])
def test_a_large_table_under_max_norm_publishes_each_renorm_and_is_read_whole_only_if_it_must(
    publisher, reader, eventually, monkeypatch, lookup
):
    class Shifted(nn.Embedding):
        def forward(self, ids):
            return super().forward(ids + 50)

    monkeypatch.setattr("freshet.torch.sources._SMALL_ON_CPU", 0)
    monkeypatch.setattr("freshet.mirror._SWEEP_PERIOD", 1e9)
    monkeypatch.setattr("freshet.mirror._LONGEST_SWEEP", 1e9)
    summed, sums_of = [], row_sums._sums_of
    monkeypatch.setattr(row_sums, "_sums_of", lambda matrix: summed.append(len(matrix)) or sums_of(matrix))
    items = (Shifted if lookup == "of a subclass" else nn.Embedding)(3000, 8, sparse=True, max_norm=0.5)
    optimizer = optim.SGD(items.parameters(), lr=0.1)
    with freshet.torch.attach(publisher, optimizer, {"items": items}, every=0):
        for step in range(5):
            summed[:] = summed if step > 1 else []
            optimizer.zero_grad()
            items(IDS + 100 * step).sum().backward()
            with torch.no_grad():  # These rows are in no gradient.
                if lookup == "by keyword":
                    items(input=IDS + 1000 + 100 * step)
                elif lookup != "trained":
                    items(IDS + 1000 + 100 * step)
            optimizer.step()
        expected = items.weight.detach().clone()
        items(IDS[:0])
        eventually(lambda: torch.equal(torch.from_numpy(reader.lookup("items", range(3000)).weights()), expected))
        assert (3000 in summed) == (lookup in ("by keyword", "of a subclass"))


def test_a_large_table_under_max_norm_is_trained_on_after_a_long_evaluation_in_inference_mode(publisher, monkeypatch):
    monkeypatch.setattr("freshet.torch.sources._SMALL_ON_CPU", 0)
    model = Model(max_norm=0.5)
    with freshet.torch.attach(publisher, model.optimizer, {"items": model.items}) as mirror:
        mirror.flush()
        model.update(2)
        with torch.inference_mode():
            for _ in range(200):
                model()
        model.update(2)
