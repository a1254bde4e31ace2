"""A host gets a tower's weights and the list of layouts apart. No two of their versions may mislead load_dense."""

import subprocess

import numpy as np
import pytest
import torch
from safetensors.torch import save_model
from torch import nn

import freshet.torch
from freshet import FreshetError, Publisher
from freshet.local import Cluster
from freshet.torch.layout import HISTORY_ID, LAYOUT_ID, Layout, tags_id, tags_in, whole_list

FORMATS = ["fp32", "fp16", "bf16", "int8"]


@pytest.fixture(scope="module")
def cluster():
    names = ["plain", "history", "rolled_back", "raced", "lost", "renamed", "masked", "live", "beside"]
    names += [
        "undescribed_mirror",
        "undescribed_import",
        "overwritten",
        "lagging",
        "sealed",
        "copy",
        "laundered",
        "late",
        "first",
        "second",
        "refused",
    ]
    tables = [{"name": name, "format": "fp32", "dense": True} for name in names]
    with Cluster([*tables, *({"name": format, "format": format, "dense": True} for format in FORMATS)]) as cluster:
        yield cluster


@pytest.fixture
def run(cluster):
    def run(verb, *arguments):
        """Returns what the command complains of, if it fails."""
        ended = subprocess.run(["freshet", verb, "--config", cluster.config, *arguments], capture_output=True)
        return ended.stderr.decode() if ended.returncode else ""

    return run


@pytest.fixture
def import_module(run, tmp_path):
    def import_module(table, module, *arguments):
        save_model(nn.ModuleDict({table: module}), tmp_path / "model.safetensors")
        return run("import", tmp_path / "model.safetensors", "--new-layout", "--round-towers", *arguments)

    return import_module


def mirror(publisher, table, module):
    freshet.torch.attach(publisher, [], {table: module}, round_towers=table in FORMATS).close()


def is_listed(publisher, table, module):
    rows = (publisher._read(publisher.table(table), id, lambda: True) for id in (LAYOUT_ID, HISTORY_ID))
    return Layout(module).matches(whole_list(*rows))


def matrix(rows, columns):
    return nn.Linear(columns, rows, bias=False)


def unusual():
    tower = nn.ModuleDict({name: nn.Linear(4, 4) for name in ("query", "it's", "a\\'\"é", "module")})
    tower["document"], tower["norm"] = tower["query"], nn.BatchNorm1d(4)
    tower.temperature = nn.Parameter(torch.tensor(2.0))
    for number, dtype in enumerate([torch.bool, torch.uint8, torch.int8, torch.int16, torch.int32, torch.int64]):
        tower.register_buffer(f"order{number}", torch.tensor([[-3, 0, 5]]).to(dtype))
    return tower


@pytest.mark.parametrize("format", FORMATS)
def test_an_import_lists_the_layout_that_a_mirror_would(publisher, import_module, format):
    modules = [unusual(), matrix(2, 3), nn.Sequential(nn.Linear(3, 3))]
    for module in modules:
        assert not import_module(format, module)
    assert all(is_listed(publisher, format, module) for module in modules)


def test_the_names_of_a_tied_tensor_can_be_renamed(publisher, import_module):
    tower = nn.Sequential(*[matrix(2, 2)] * 2)
    renames = [f"--rename=mlp.{number}.weight=renamed.{number}.weight" for number in (0, 1)]
    assert not import_module("mlp", tower, *renames)
    assert is_listed(publisher, "renamed", tower)


def test_load_dense_takes_no_weights_that_nothing_describes(publisher, reader, eventually):
    publisher.publish("plain", [0], np.ones(32))
    eventually(lambda: reader.lookup("plain", [0]).found[0])
    with pytest.raises(FreshetError, match="no weights of table"):
        freshet.torch.load_dense(reader, "plain", matrix(4, 8))


def test_a_size_keeps_its_layout_through_other_sizes(publisher, import_module):
    """A host could still have the first description when it gets the last weights."""
    mirror(publisher, "history", matrix(4, 8))
    mirror(publisher, "history", matrix(3, 3))
    with pytest.raises(ValueError, match="give this module a new table"):
        mirror(publisher, "history", matrix(8, 4))
    assert "into a new table" in import_module("history", matrix(8, 4))
    assert "into a new table" in import_module("history", matrix(8, 4), "--dry-run")
    assert len(publisher._read(publisher.table("history"), 0, lambda: True)) == 9
    assert not import_module("history", matrix(4, 8), "--others=delete")
    assert is_listed(publisher, "history", matrix(3, 3))


def test_a_rollback_forgets_no_layout(publisher, run, tmp_path):
    old, new = matrix(4, 8), matrix(3, 3)
    mirror(publisher, "rolled_back", old)
    assert not run("export", "--table=rolled_back", tmp_path / "saved")
    mirror(publisher, "rolled_back", new)
    assert not run("import", tmp_path / "saved")
    assert is_listed(publisher, "rolled_back", old)
    assert is_listed(publisher, "rolled_back", new)
    assert np.array_equal(publisher._read(publisher.table("rolled_back"), 0, lambda: True), old.weight.detach().ravel())


def test_of_two_layouts_that_are_listed_at_once_one_is_refused(publisher, import_module, monkeypatch):
    submit, refusals = Publisher.submit_batch, []

    def overtaken(self, batch):
        if batch.ids[0] == LAYOUT_ID and not refusals:
            refusals.append(import_module("raced", matrix(8, 4)))
        return submit(self, batch)

    monkeypatch.setattr(Publisher, "submit_batch", overtaken)
    with pytest.raises(ValueError, match="give this module a new table"):
        mirror(publisher, "raced", matrix(4, 8))
    assert refusals == [""]
    assert is_listed(publisher, "raced", matrix(8, 4))


def test_a_mirror_lists_its_layout_again_if_the_origin_has_lost_it(publisher):
    tower = matrix(4, 8)
    with freshet.torch.attach(publisher, [], {"lost": tower}) as attached:
        attached.flush()
        publisher.delete("lost", [LAYOUT_ID])
        tower.weight.data += 1
    assert is_listed(publisher, "lost", tower)


@pytest.mark.parametrize("way", ["mirror", "import"])
def test_a_new_layout_vouches_for_no_other_weights_that_the_table_has(
    publisher, reader, eventually, import_module, monkeypatch, way
):
    """Its list and its tag may reach a host long before its weights do. The host's answer for row 0 is kept."""
    table, earlier, other, lookup = f"undescribed_{way}", matrix(4, 8), matrix(8, 4), reader.lookup
    publisher.publish(table, [0], earlier.weight.detach().ravel())  # as a173961 did
    eventually(lambda: lookup(table, [0]).found[0])
    kept = lookup(table, [0])
    if way == "mirror":
        mirror(publisher, table, other)
    else:
        assert not import_module(table, other)
    ranker = matrix(8, 4)
    eventually(lambda: freshet.torch.load_dense(reader, table, ranker))
    assert ranker.weight.equal(other.weight)
    monkeypatch.setattr(reader, "lookup", lambda table, ids: kept if list(ids) == [0] else lookup(table, ids))
    expect_not_to_load(reader, table, matrix(8, 4), earlier)


@pytest.mark.parametrize("name", ["ids", "versions"])
def test_a_buffer_counts_though_it_is_named_as_a_part_of_an_export(publisher, import_module, name):
    tower = matrix(2, len(name))
    tower.register_buffer(name, torch.arange(4))
    assert not import_module("masked", tower)
    assert is_listed(publisher, "masked", tower)


def test_a_tower_is_restored_beside_the_live_one_with_its_layouts(publisher, run, tmp_path):
    tower = matrix(4, 8)
    mirror(publisher, "live", tower)
    assert not run("export", "--table=live", tmp_path / "saved")
    renames = [f"--rename=live.{layer}=beside.{layer}" for layer in (0, LAYOUT_ID)]
    assert not run("import", tmp_path / "saved", "--table=beside", *renames)
    assert is_listed(publisher, "beside", tower)


class OtherLayoutError(Exception):
    pass


def expect_not_to_load(reader, table, module, other):
    try:
        freshet.torch.load_dense(reader, table, module)
    except (FreshetError, ValueError):
        return
    if torch.equal(module.weight.ravel(), other.weight.ravel()):
        raise OtherLayoutError


def test_load_dense_takes_no_earlier_freshets_import_for_the_listed_layout(publisher, reader, eventually):
    other = matrix(8, 4)
    mirror(publisher, "overwritten", matrix(4, 8))
    eventually(lambda: reader.lookup("overwritten", [LAYOUT_ID]).found[0])
    weights = other.weight.detach().ravel()
    publisher.publish("overwritten", [0], weights)  # as an earlier Freshet's import
    eventually(lambda: np.array_equal(reader.lookup("overwritten", [0]).weights().ravel(), weights))
    expect_not_to_load(reader, "overwritten", matrix(4, 8), other)


def test_a_new_layout_vouches_for_no_older_weights_that_a_host_has(publisher, reader, eventually, monkeypatch):
    """The host's answer for row 0 is kept, in place of a slow link on which the list overtakes the weights."""
    older, newer, lookup = matrix(8, 4), matrix(4, 8), reader.lookup
    publisher.publish("lagging", [0], older.weight.detach().ravel())
    eventually(lambda: lookup("lagging", [0]).found[0])
    kept = lookup("lagging", [0])
    publisher.publish("lagging", [0], newer.weight.detach().ravel())
    mirror(publisher, "lagging", newer)
    eventually(lambda: lookup("lagging", [LAYOUT_ID]).found[0])
    monkeypatch.setattr(reader, "lookup", lambda table, ids: kept if list(ids) == [0] else lookup(table, ids))
    expect_not_to_load(reader, "lagging", matrix(4, 8), older)


def id_of_tags(publisher, table):
    return tags_id(publisher.table(table), publisher._partitions)


def is_tagged(publisher, table, module):
    """Whether the origin has a tag of its weights for that module."""
    known = publisher.table(table)
    weights, tags = (publisher._read(known, id, lambda: True) for id in (0, id_of_tags(publisher, table)))
    return Layout(module).tag(weights.view(np.uint8)) in tags_in(tags)


@pytest.mark.parametrize("format", FORMATS)
def test_weights_are_tagged_in_each_format(publisher, reader, eventually, import_module, format):
    ranker = matrix(5, 7)

    def is_loaded(trained):
        try:
            freshet.torch.load_dense(reader, format, ranker)
        except ValueError as error:
            if trained is mirrored and "has 12 weights" in str(error):  # The host still has an earlier test's.
                return False
            raise
        return torch.allclose(ranker.weight, trained.weight, atol=0.01)

    mirrored, imported = matrix(5, 7), matrix(5, 7)
    mirror(publisher, format, mirrored)
    eventually(lambda: is_loaded(mirrored))
    assert not import_module(format, imported, "--others=delete")
    eventually(lambda: is_loaded(imported))


def test_a_rollback_tags_its_weights_again(publisher, run, tmp_path):
    tower = matrix(4, 8)
    with freshet.torch.attach(publisher, [], {"sealed": tower}) as attached:
        attached.flush()
        assert not run("export", "--table=sealed", tmp_path / "saved")
        for _ in range(20):
            tower.weight.data += 1
            attached.flush()
    assert len(tags_in(publisher._read(publisher.table("sealed"), id_of_tags(publisher, "sealed"), lambda: True))) == 16
    assert not run("import", tmp_path / "saved")
    assert is_tagged(publisher, "sealed", tower)
    assert not run("import", tmp_path / "saved", "--table=copy", "--rename=sealed.0=copy.0")
    assert is_tagged(publisher, "copy", tower)
    assert is_listed(publisher, "copy", tower)


def test_a_rollback_tags_no_weights_that_had_no_tag(publisher, run, tmp_path):
    tower = matrix(4, 8)
    mirror(publisher, "laundered", tower)
    publisher.publish("laundered", [0], matrix(8, 4).weight.detach().ravel())
    assert not run("export", "--table=laundered", tmp_path / "saved")
    mirror(publisher, "laundered", tower)
    assert not run("import", tmp_path / "saved", "--layout=laundered=none")
    assert not is_tagged(publisher, "laundered", tower)


@pytest.mark.parametrize("what", ["weights", "seal"])
def test_load_dense_takes_weights_that_are_ahead_of_their_tag_or_behind_it(
    publisher, reader, eventually, monkeypatch, what
):
    towers, ranker, lookup = [matrix(4, 8), matrix(4, 8)], matrix(4, 8), reader.lookup
    late = id_of_tags(publisher, "late") if what == "seal" else 0

    def serve(tower):
        mirror(publisher, "late", tower)
        eventually(lambda: freshet.torch.load_dense(reader, "late", ranker) and ranker.weight.equal(tower.weight))

    serve(towers[0])
    kept = [lookup("late", [late])] * 3
    serve(towers[1])
    monkeypatch.setattr(
        reader, "lookup", lambda table, ids: kept.pop() if kept and ids == [late] else lookup(table, ids)
    )
    freshet.torch.load_dense(reader, "late", ranker)
    assert ranker.weight.equal(towers[bool(late)].weight)


def test_no_other_tower_is_published_between_a_tag_and_its_weights(publisher, monkeypatch):
    sent, submit = [], publisher.submit_batch
    monkeypatch.setattr(publisher, "submit_batch", lambda batch: sent.append(batch) or submit(batch))
    freshet.torch.attach(publisher, [], {"first": matrix(4, 8), "second": matrix(4, 8)}, every=3600).close()
    assert [(batch.table.name, int(batch.ids[0])) for batch in sent] == [
        (table, id) for table in ("first", "second") for id in (id_of_tags(publisher, table), 0)
    ]


def test_a_small_tower_keeps_as_many_tags_as_the_large_one_that_it_waits_behind():
    towers = {"small": matrix(4, 8), "large": matrix(64, 64)}
    tables = [{"name": name, "format": "fp32", "dense": True} for name in towers]
    with (
        Cluster(tables, settings={"partitions": 1, "groups": 1}) as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
        freshet.torch.attach(publisher, [], towers, every=3600) as attached,
    ):
        for _ in range(20):
            towers["small"].weight.data += 1
            attached.flush()
        row = publisher._read(publisher.table("small"), id_of_tags(publisher, "small"), lambda: True)
        assert len(tags_in(row)) >= 20


def test_a_rollback_to_a_tower_that_rankers_would_refuse_publishes_nothing(publisher, run, tmp_path):
    publisher.publish("refused", [0], np.ones(32))
    assert not run("export", "--table=refused", tmp_path / "saved")
    live = matrix(4, 8)
    mirror(publisher, "refused", live)
    assert "--layout refused=FILE" in run("import", tmp_path / "saved")
    assert np.array_equal(publisher._read(publisher.table("refused"), 0, lambda: True), live.weight.detach().ravel())
