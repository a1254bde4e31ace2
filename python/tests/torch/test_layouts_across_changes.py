"""Towers across an upgrade or a salvage."""

import signal
import subprocess

import numpy as np
import pytest
from safetensors.torch import save_model
from torch import nn

import freshet.torch
from freshet import FencedError, Grid, Publisher, Reader
from freshet.local import Cluster
from freshet.torch.layout import HISTORY_ID, LAYOUT_ID, Layout, tags_id, tags_in
from freshet.v1.lookup_pb2 import LookupManyRequest


def dense(*names):
    return [{"name": name, "format": "fp32", "dense": True} for name in names]


TABLES = dense("resized", "frozen", "salvaged", "fenced", "late", "rounded", "foreign", "exported")
TABLES += dense(*(prefix + way for prefix in ("", "listed_", "freed_") for way in ("mirror", "import")))


@pytest.fixture(scope="module")
def cluster():
    with Cluster(TABLES) as cluster:
        yield cluster


class NoCheckError(Exception):
    pass


class NoTagError(Exception):
    pass


def expect_a_tag(publisher, name, module):
    table = publisher.table(name)
    weights, tags = (publisher._read(table, id, lambda: True) for id in (0, tags_id(table, publisher._partitions)))
    if Layout(module).tag(weights.view(np.uint8)) not in tags_in(tags):
        raise NoTagError


def test_an_earlier_freshets_ranker_refuses_another_shape_after_a_resize(publisher):
    for rows in (4, 8):
        freshet.torch.attach(publisher, [], {"resized": nn.Linear(8, rows, bias=False)}).close()
    theirs = publisher._read(publisher.table("resized"), LAYOUT_ID, lambda: True) > 0.5
    ours = Layout(nn.Linear(4, 16, bias=False))._bits()
    if not np.array_equal(theirs[:64], ours[:64]) or np.array_equal(theirs, ours):  # that version's whole check
        raise NoCheckError


def matrix(rows, columns):
    return nn.Linear(columns, rows, bias=False)


def read(publisher, table, id):
    return publisher._read(publisher.table(table), id, lambda: True)


def is_described(publisher, table, module):
    """Only then does an earlier Freshet's ranker take this module, and refuse every other of its size."""
    return np.array_equal(read(publisher, table, LAYOUT_ID), Layout(module)._bits())


def run(cluster, *arguments):
    subprocess.run(["freshet", *arguments, "--config", cluster.config], check=True)


@pytest.fixture(params=["mirror", "import"])
def way(request):
    return request.param


@pytest.fixture
def write(way, cluster, publisher, tmp_path):
    def write(table, module):
        if way == "mirror":
            freshet.torch.attach(publisher, [], {table: module}).close()
        else:
            save_model(nn.ModuleDict({table: module}), tmp_path / "model.safetensors")
            run(cluster, "import", tmp_path / "model.safetensors", "--new-layout")

    return write


def test_the_described_layout_follows_resizes_and_a_rollback(cluster, publisher, way, write, tmp_path):
    for module in matrix(4, 8), matrix(8, 8), matrix(4, 8):
        write(way, module)
        assert is_described(publisher, way, module)
    run(cluster, "export", f"--table={way}", tmp_path / "saved")
    write(way, matrix(3, 3))
    run(cluster, "import", tmp_path / "saved")
    assert is_described(publisher, way, matrix(4, 8))
    assert len(read(publisher, way, HISTORY_ID)) == 3 * 128


def test_a_list_that_an_earlier_freshet_kept_in_one_row_is_moved(publisher, way, write):
    table, modules = f"listed_{way}", [matrix(4, 8), matrix(8, 8)]
    publisher.publish(table, [LAYOUT_ID], np.concatenate([Layout(module)._bits() for module in modules]).astype("f"))
    write(table, modules[1])
    assert is_described(publisher, table, modules[1])
    assert Layout(modules[0]).matches(read(publisher, table, HISTORY_ID))


def test_deleting_the_layout_frees_every_size(publisher, way, write):
    table = f"freed_{way}"
    for module in matrix(4, 8), matrix(8, 8):
        write(table, module)
    publisher.delete(table, [0, LAYOUT_ID])
    for module in matrix(8, 4), matrix(4, 16):
        write(table, module)
        assert is_described(publisher, table, module)


def test_a_fenced_trainer_does_not_describe_its_successors_weights(cluster):
    with Publisher(cluster.origin_addresses, "replaced") as old, Publisher(cluster.origin_addresses, "replaced") as new:
        freshet.torch.attach(new, [], {"fenced": matrix(8, 8)}).close()
        with pytest.raises(FencedError):
            freshet.torch.attach(old, [], {"fenced": matrix(4, 8)}, other_run="replace").close()
        assert is_described(new, "fenced", matrix(8, 8))


def test_a_ranker_loads_the_old_weights_until_those_of_a_new_size_come(publisher, reader, eventually, monkeypatch):
    old, ranker, lookup = matrix(4, 8), matrix(4, 8), reader.lookup
    freshet.torch.attach(publisher, [], {"late": old}).close()
    eventually(lambda: freshet.torch.load_dense(reader, "late", matrix(4, 8)))
    [version] = publisher.submit_batch(Layout(matrix(8, 8)).row(publisher.table("late"))).wait()
    kept = []
    eventually(lambda: kept.append(lookup("late", [LAYOUT_ID])) or kept[-1].versions[0] == version)
    monkeypatch.setattr(reader, "lookup", lambda table, ids: kept[-1] if ids == [LAYOUT_ID] else lookup(table, ids))
    eventually(lambda: freshet.torch.load_dense(reader, "late", ranker))
    assert ranker.weight.equal(old.weight)


def test_a_mirror_tags_the_tower_that_the_cluster_already_has(publisher):
    tower = nn.Linear(8, 4, bias=False)
    publisher.publish("frozen", [0], tower.weight.detach().ravel())  # as an earlier Freshet's mirror
    freshet.torch.attach(publisher, [], {"frozen": tower}, initial=False).close()
    expect_a_tag(publisher, "frozen", tower)


def test_a_mirror_tags_a_tower_that_was_rounded_to_an_earlier_grid(publisher, reader, eventually):
    tower, ranker, table = matrix(4, 8), matrix(4, 8), publisher.table("rounded")
    rounded = freshet.decode(table.format, Grid(2**-10).encode(table.format, [0], tower.weight.detach().view(1, -1)))
    publisher.publish("rounded", [0], rounded[0])
    freshet.torch.attach(publisher, [], {"rounded": tower}, initial=False).close()
    eventually(lambda: freshet.torch.load_dense(reader, "rounded", ranker))
    assert ranker.weight.equal(tower.weight)


def test_a_mirror_replaces_other_weights_that_the_cluster_has(publisher):
    tower, table = matrix(4, 8), publisher.table("foreign")
    publisher.publish("foreign", [0], matrix(8, 4).weight.detach().ravel())
    freshet.torch.attach(publisher, [], {"foreign": tower}, initial=False).close()
    assert np.array_equal(read(publisher, "foreign", 0), tower.weight.detach().ravel())
    expect_a_tag(publisher, "foreign", tower)
    assert len(tags_in(read(publisher, "foreign", tags_id(table, publisher._partitions)))) == 1


def test_a_rollback_to_an_earlier_freshets_export_tags_its_tower(cluster, publisher, tmp_path):
    tower = matrix(4, 8)
    publisher.submit_batch(Layout(tower).row(publisher.table("exported"))).wait()  # as an earlier Freshet's mirror
    publisher.publish("exported", [0], tower.weight.detach().ravel())
    run(cluster, "export", "--table=exported", tmp_path / "saved")
    freshet.torch.attach(publisher, [], {"exported": matrix(4, 8)}).close()
    save_model(nn.ModuleDict({"exported": matrix(4, 8)}), tmp_path / "like.safetensors")
    run(cluster, "import", tmp_path / "saved", f"--layout=exported={tmp_path / 'like.safetensors'}")
    assert np.array_equal(read(publisher, "exported", 0), tower.weight.detach().ravel())
    expect_a_tag(publisher, "exported", tower)


def test_a_salvaged_tower_is_tagged_in_a_cluster_with_other_partitions(eventually, tmp_path):
    """The shared cluster has tables that other tests have left half loaded, so its salvage would be no whole model."""
    tower = nn.Linear(8, 4, bias=False)
    with (
        Cluster(TABLES) as cluster,
        Publisher(cluster.origin_addresses, "trainer") as publisher,
        freshet.Reader(cluster.relay_addresses) as reader,
    ):
        freshet.torch.attach(publisher, [], {"salvaged": tower}).close()
        eventually(lambda: freshet.torch.load_dense(reader, "salvaged", nn.Linear(8, 4, bias=False)))
        salvage(cluster, tmp_path / "saved")
    with Cluster(TABLES, settings={"partitions": 1, "groups": 1}) as other:
        subprocess.run(
            ["freshet", "import", tmp_path / "saved", "--doubtful=take", "--config", other.config], check=True
        )
        with Publisher(other.origin_addresses, "trainer") as theirs:
            expect_a_tag(theirs, "salvaged", tower)


def salvage(cluster, folder):
    (host,) = cluster.hosts
    host.running.send_signal(signal.SIGTERM)
    host.running.wait()
    run(cluster, "salvage", folder, "--partial", "--data", cluster.folder / host.name)


def test_a_salvage_leaves_the_layout_of_the_weights_that_the_origin_has(eventually, tmp_path):
    """The salvaged host had a resize's layout, and not yet its weights."""
    old, new = matrix(4, 8), matrix(8, 8)
    with Cluster(dense("tower")) as lost, Publisher(lost.origin_addresses, "trainer") as publisher:
        for module in new, old:
            freshet.torch.attach(publisher, [], {"tower": module}, other_run="replace").close()
        publisher.submit_batch(Layout(new).row(publisher.table("tower"))).wait()
        wanted = {id: read(publisher, "tower", id) for id in (0, LAYOUT_ID, HISTORY_ID)}
        wait_for_the_host(lost, eventually, wanted)
        salvage(lost, tmp_path / "saved")
    with Cluster(dense("tower")) as other, Publisher(other.origin_addresses, "trainer") as publisher:
        run(other, "import", tmp_path / "saved", "--doubtful=take")
        assert is_described(publisher, "tower", old)


def test_a_salvage_leaves_a_mirrors_record_of_its_options(eventually, tmp_path):
    tables = [*dense("tower"), {"name": "users", "format": "fp32", "dimension": 4}]
    with Cluster(tables) as cluster, Publisher(cluster.origin_addresses, "trainer") as publisher:
        freshet.torch.attach(publisher, [], {"tower": matrix(4, 8), "users": nn.EmbeddingBag(2, 4)}).close()
        id = tags_id(publisher.table("tower"), publisher._origin(lambda: True)._partitions)
        recorded = read(publisher, "tower", id)
        wait_for_the_host(cluster, eventually, {id: recorded})
        salvage(cluster, tmp_path / "saved")
        run(cluster, "import", tmp_path / "saved")
        assert np.array_equal(read(publisher, "tower", id), recorded)


def wait_for_the_host(cluster, eventually, rows):
    with Reader(cluster.relay_addresses) as reader:
        (host,) = (host.node for host in reader._routes.hosts() if host.node.address == cluster.hosts[0].address)
        for id, row in rows.items():
            request = LookupManyRequest(tables=["tower"], counts=[1], ids=np.uint64(id).tobytes())
            eventually(lambda request=request, row=row: host.lookup(request).result().values == row.tobytes())
