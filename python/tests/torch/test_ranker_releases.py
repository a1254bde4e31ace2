"""A Ranker moves only to a release that its model was built for, and never scores with parts of two."""

import contextlib
import copy
import pickle
import subprocess

import pytest
import torch
from safetensors.torch import save_file
from torch import nn

import freshet.torch
from freshet import Publisher
from freshet.local import Cluster
from freshet.torch import Ranker, stand_in

TABLES = [{"name": "videos", "format": "fp32", "dimension": 4}, {"name": "tower", "format": "fp32", "dense": True}]
IDS = torch.arange(200)


class Model(nn.Module):
    def __init__(self, rows=50, holder=nn.ModuleDict, **others):
        super().__init__()
        self.tables, self.tower = holder({"videos": nn.Embedding(rows, 4), **others}), nn.Linear(4, 1)

    def forward(self, ids):
        return self.tower(sum(table(ids % table.num_embeddings) for table in self.tables.values()))

    def reading(self, reader, name="videos"):
        self.tables["videos"] = stand_in(reader, name, self.tables["videos"])
        return self


def ranker_of(reader, model):
    return Ranker(reader, model, {"tower": model.tower}, every=3600)


def scores_alike(reader, model, trained, ids):
    with contextlib.suppress(ValueError):  # The host may have an earlier record still.
        return torch.equal(ranker_of(reader, model.reading(reader))(ids), trained(ids))
    return False


@pytest.fixture
def cluster(request):
    tables = [*TABLES, *getattr(request, "param", [])]
    with Cluster(tables, settings={"models": [{"name": "ads", "share": "30%", "tables": TABLES}]}) as cluster:
        yield cluster


@pytest.fixture
def train(cluster, reader, eventually):
    def run(*arguments):
        subprocess.run(["freshet", "release", *arguments, "--config", cluster.config], check=True)

    def train(model, release="base", *creating):
        """Returns the model once the region serves it as its live release."""
        if release == "v2":
            run("create", release, *creating)
        with Publisher(cluster.origin_addresses, "ads/trainer" if release == "ads" else release, release=release) as to:
            freshet.torch.attach(to, [], {**model.tables, "tower": model.tower}, other_run="replace").close()
        if release == "v2":
            run("complete", release)
            run("promote", release, "--when-ready")
            eventually(lambda: reader.live().release == release)
        served, rows = reader.in_release(release), model.tables["videos"].num_embeddings
        tower = nn.Linear(4, 1)
        eventually(lambda: freshet.torch.load_dense(served, "tower", tower) and tower.bias.equal(model.tower.bias))
        eventually(lambda: served.lookup("videos", range(rows)).found.all())
        return model

    return train


@pytest.mark.parametrize("change", ["more rows", "fewer rows", "another table"])
def test_a_ranker_and_its_copies_stay_if_the_release_is_of_another_model(reader, train, caplog, change):
    old = train(Model())
    ranker = ranker_of(reader, Model().reading(reader))
    copies = [copy.deepcopy(ranker), pickle.loads(pickle.dumps(ranker))]
    if change == "another table":
        train(Model(brands=nn.Embedding(10, 4)), "v2", "--table", "brands=fp32:4")
    else:
        train(Model(100 if change == "more rows" else 25), "v2")
    ranker.refresh()
    freshet.torch.serve_from(reader)
    try:
        for each in ranker, *copies:
            assert torch.equal(each(IDS), old(IDS))
            assert each.release == "base"
    finally:
        freshet.torch.serve_from(None)
    assert "stays with release base" in caplog.text


class TestAnExtraTableThatNoListShows:
    @pytest.fixture
    def cluster(self):
        """The manual says to list an empty table for one that only a release has."""
        with Cluster([*TABLES, {"name": "brands", "format": "fp32", "dimension": 4}]) as cluster:
            yield cluster

    def test_a_ranker_stays_though_its_release_lists_the_table_too(self, reader, train):
        old = train(Model())
        ranker = ranker_of(reader, Model().reading(reader))
        train(Model(brands=nn.Embedding(10, 4)), "v2")
        ranker.refresh()
        assert torch.equal(ranker(IDS), old(IDS))

    @pytest.mark.parametrize("had_brands", [False, True])
    def test_after_an_import_the_rows_show_whether_it_is_new(
        self, cluster, reader, train, eventually, tmp_path, had_brands
    ):
        old = Model(brands=nn.Embedding(10, 4)) if had_brands else Model()
        save_file(nn.ModuleDict({**old.tables, "tower": old.tower}).state_dict(), tmp_path / "old.safetensors")
        subprocess.run(["freshet", "import", tmp_path / "old.safetensors", "--config", cluster.config], check=True)
        eventually(lambda: freshet.torch.load_dense(reader, "tower", nn.Linear(4, 1)))
        ranker = ranker_of(reader, Model().reading(reader))
        train(Model(brands=nn.Embedding(10, 4)), "v2")
        ranker.refresh()
        assert ranker.release == ("v2" if had_brands else "base")


@pytest.mark.parametrize("cluster", [[{"name": "brands", "format": "fp32", "dimension": 4}]], indirect=True)
@pytest.mark.parametrize("had_brands", [True, False])
def test_after_a_retired_import(cluster, reader, train, eventually, tmp_path, had_brands):
    old = Model(brands=nn.Embedding(10, 4)) if had_brands else Model()
    save_file(nn.ModuleDict({**old.tables, "tower": old.tower}).state_dict(), tmp_path / "old.safetensors")
    subprocess.run(["freshet", "import", tmp_path / "old.safetensors", "--config", cluster.config], check=True)
    eventually(lambda: freshet.torch.load_dense(reader, "tower", nn.Linear(4, 1)))
    eventually(lambda: reader.table("videos").imported)
    ranker = ranker_of(reader, Model().reading(reader))
    train(Model(brands=nn.Embedding(10, 4)), "v2")
    subprocess.run(["freshet", "release", "retire", "base", "--force", "--config", cluster.config], check=True)
    eventually(lambda: all(each.retired for each in reader._routes.tables.values() if each.release == "base"))
    with contextlib.suppress(ValueError, freshet.FreshetError):
        ranker.refresh()
    assert ranker.release == ("v2" if had_brands else "base")


UNRECORDED = pytest.mark.xfail(strict=True, raises=AssertionError, reason="1586: nothing records plain publishes")


@pytest.mark.parametrize("filled_by", ["a mirror", pytest.param("plain publishes", marks=UNRECORDED)])
def test_after_an_import_a_table_of_raw_ids_is_new_too(eventually, tmp_path, filled_by):
    def run(*arguments):
        subprocess.run(["freshet", *arguments, "--config", cluster.config], check=True)

    tables = [*TABLES, {"name": "brands", "format": "fp32", "dimension": 4}]
    with Cluster(tables) as cluster, freshet.Reader(cluster.relay_addresses) as reader:
        old = Model()
        save_file(nn.ModuleDict({**old.tables, "tower": old.tower}).state_dict(), tmp_path / "old.safetensors")
        run("import", tmp_path / "old.safetensors")
        eventually(lambda: freshet.torch.load_dense(reader, "tower", nn.Linear(4, 1)))
        ranker = ranker_of(reader, Model().reading(reader))
        run("release", "create", "v2")
        run("import", tmp_path / "old.safetensors", "--release", "v2")
        with Publisher(cluster.origin_addresses, "v2", release="v2") as publisher:
            if filled_by == "a mirror":
                freshet.torch.attach(publisher, [], {"brands": nn.Embedding(65, 4)}).close()
                publisher.delete("brands", range(64))
            else:
                publisher.publish("brands", [2**40], [[1.0] * 4], bulk=True)
        run("release", "complete", "v2")
        run("release", "promote", "v2", "--when-ready")
        eventually(lambda: reader.live().release == "v2")
        ranker.refresh()
        assert ranker.release == "base"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="1763: nothing records plain publishes")
def test_a_ranker_follows_an_import_of_an_unread_table_that_plain_publishes_had_filled(eventually, tmp_path):
    def run(*arguments):
        subprocess.run(["freshet", *arguments, "--config", cluster.config], check=True)

    tables = [*TABLES, {"name": "brands", "format": "fp32", "dimension": 4}]
    with Cluster(tables) as cluster, freshet.Reader(cluster.relay_addresses) as reader:
        old = Model()
        save_file(nn.ModuleDict({**old.tables, "tower": old.tower}).state_dict(), tmp_path / "old.safetensors")
        run("import", tmp_path / "old.safetensors")
        with Publisher(cluster.origin_addresses, "brands") as publisher:
            publisher.publish("brands", [2**40], [[1.0] * 4])
        eventually(lambda: freshet.torch.load_dense(reader, "tower", nn.Linear(4, 1)))
        ranker = ranker_of(reader, Model().reading(reader))
        run("export", tmp_path / "export")
        run("release", "create", "v2")
        run("import", tmp_path / "export", "--release", "v2")
        run("release", "complete", "v2")
        run("release", "promote", "v2", "--when-ready")
        eventually(lambda: reader.live().release == "v2")
        ranker.refresh()
        assert ranker.release == "v2"


def test_a_ranker_does_not_move_to_an_extra_table_once_its_release_is_retired(cluster, reader, train, eventually):
    train(Model())
    ranker = ranker_of(reader, Model().reading(reader))
    train(Model(brands=nn.Embedding(10, 4)), "v2", "--table", "brands=fp32:4")
    subprocess.run(["freshet", "release", "retire", "base", "--force", "--config", cluster.config], check=True)
    eventually(lambda: all(each.retired for each in reader._routes.tables.values() if each.release == "base"))
    with contextlib.suppress(ValueError, freshet.FreshetError):
        ranker.refresh()
    assert ranker.release == "base"


@pytest.mark.xfail(strict=True, reason="1429: the next test has the same trainer and ranker, and must be served")
def test_a_ranker_of_the_old_build_is_refused_though_it_starts_after_the_switch(reader, train):
    train(Model())
    new = train(Model(brands=nn.Embedding(10, 4)), "v2", "--table", "brands=fp32:4")
    with contextlib.suppress(ValueError):
        assert torch.equal(ranker_of(reader, Model().reading(reader))(IDS), new(IDS))


def test_a_ranker_may_leave_out_a_feature_that_only_corrects_a_bias_in_training(reader, train):
    train(Model())
    new = train(Model(positions=nn.Embedding(10, 4)), "v2", "--table", "positions=fp32:4")
    del new.tables["positions"]
    assert torch.equal(ranker_of(reader, Model().reading(reader))(IDS), new(IDS))


def test_stand_ins_move_with_the_tower_or_nothing_does(reader, train):
    old = train(Model())
    in_a_dict = ranker_of(reader, Model(holder=dict).reading(reader))
    in_full = ranker_of(reader, Model().reading(reader, "videos@base"))
    videos = stand_in(reader, "videos", nn.Embedding(50, 4))

    class Outside(Model):
        def forward(self, ids):
            return self.tower(videos(ids % 50))

    outside = ranker_of(reader, Outside().reading(reader))
    assert torch.equal(outside(IDS), old(IDS))
    new = train(Model(), "v2")
    for ranker in in_a_dict, in_full, outside:
        ranker.refresh()
    assert torch.equal(in_a_dict(IDS), new(IDS))
    assert torch.equal(in_full(IDS), old(IDS))
    with pytest.raises(ValueError, match="'videos' is read in release base"):
        outside(IDS)
    with pytest.raises(ValueError, match="'videos' is read in release base"):
        ranker_of(reader, Model().reading(reader, "videos@base"))


def test_a_ranker_moves_to_a_release_whose_last_row_is_deleted(cluster, reader, train, eventually):
    train(Model())
    ranker = ranker_of(reader, Model().reading(reader))
    train(Model(), "v2")
    with Publisher(cluster.origin_addresses, "cleaner", release="v2") as cleaner:
        cleaner.delete("videos", [49])
    eventually(lambda: not reader.live().lookup("videos", [49]).found.any())
    ranker.refresh()
    assert ranker.release == "v2"


def test_another_models_stand_in_stays_in_that_model(reader, train):
    base, trained, ads = train(Model()), train(Model(), "ads"), reader.in_model("ads")
    trained.tables["watched"] = base.tables["videos"]
    model = Model(watched=stand_in(reader.in_model("base"), "videos", nn.Embedding(50, 4))).reading(ads)
    assert torch.equal(ranker_of(ads, model)(IDS), trained(IDS))
    with pytest.raises(ValueError, match="make the stand-in from the Ranker's reader"):
        ranker_of(ads, Model().reading(reader))
    ranker_of(ads, Model().reading(reader, "videos@base"))


def test_an_export_is_refused_for_another_release_than_its_own(reader, train):
    old = train(Model())
    exported = torch.export.export(Model().reading(reader), (IDS,)).module()
    train(Model(), "v2")
    train(Model(), "ads")
    for other in reader.in_release("v2"), reader.in_model("ads"):
        with pytest.raises(ValueError, match="exported in release base"):
            ranker_of(other, exported)
    assert torch.equal(ranker_of(reader.in_release("base"), exported)(IDS), old(IDS))


@pytest.mark.parametrize(
    "options", [{"mode": "sum"}, {"padding_idx": 0}, {"max_norm": 1}, {"num_embeddings": 60}], ids=str
)
def test_a_stand_in_with_other_options_than_the_trainers_is_refused(reader, train, options):
    trained = train(Model(videos=nn.EmbeddingBag(**{"num_embeddings": 50, "embedding_dim": 4} | options)))
    [name] = options
    with pytest.raises(ValueError, match=f"table 'videos' has {name}=.*, and its trainer {name}="):
        ranker_of(reader, Model(videos=freshet.torch.EmbeddingBag(reader, "videos", num_embeddings=50)))
    assert torch.allclose(
        ranker_of(reader, copy.deepcopy(trained).reading(reader))(IDS[None]), trained(IDS[None]), atol=1e-4
    )


def test_other_options_are_refused_outside_a_ranker(reader, train):
    train(Model(videos=nn.EmbeddingBag(50, 4, mode="sum")))
    model = Model(videos=freshet.torch.EmbeddingBag(reader, "videos", num_embeddings=50))
    freshet.torch.load_dense(reader, "tower", model.tower)
    with pytest.raises(ValueError, match="mode='mean'"):
        model(IDS[None])
    with pytest.raises(ValueError, match="mode='mean'"):
        ranker_of(reader, torch.export.export(model, (IDS[None],)).module())
    freshet.torch.EmbeddingBag(reader, "videos", mode="sum")(IDS[None])


def test_a_ranker_takes_no_tower_from_a_trainer_that_has_changed_its_options(
    cluster, reader, train, eventually, tmp_path, monkeypatch
):
    monkeypatch.setattr("freshet.torch.earlier_options.check_unchanged", lambda *_: None)  # as in an older trainer
    old = train(Model(videos=nn.EmbeddingBag(50, 4)))
    save_file(nn.ModuleDict({**old.tables, "tower": old.tower}).state_dict(), tmp_path / "model.safetensors")
    ranker = ranker_of(reader, copy.deepcopy(old).reading(reader))
    train(Model(videos=nn.EmbeddingBag(50, 4, mode="sum")))
    with pytest.raises(ValueError, match="mode='mean'"):
        ranker.refresh()

    subprocess.run(["freshet", "import", tmp_path, "--config", cluster.config], check=True)
    eventually(lambda: scores_alike(reader, copy.deepcopy(old), old, IDS[None]))


def test_other_options_are_refused_for_a_model_with_no_tower(publisher, reader, eventually):
    freshet.torch.attach(publisher, [], {"videos": nn.EmbeddingBag(50, 4, mode="sum")}).close()
    eventually(lambda: reader.lookup("videos", range(50)).found.all())
    with pytest.raises(ValueError, match="mode"):
        freshet.torch.EmbeddingBag(reader, "videos")(IDS[None])


@pytest.mark.parametrize("by", ["mirror", "import"])
def test_a_vocabulary_that_has_grown_is_served(cluster, publisher, reader, train, eventually, tmp_path, by):
    small = train(Model())
    grown = Model(60)
    if by == "mirror":
        with freshet.torch.attach(publisher, [], {**small.tables, "tower": grown.tower}) as mirror:
            mirror.flush()  # The tower changes no more.
            small.tables["videos"].weight = grown.tables["videos"].weight
    else:
        save_file(nn.ModuleDict({**grown.tables, "tower": grown.tower}).state_dict(), tmp_path / "model.safetensors")
        subprocess.run(["freshet", "import", tmp_path, "--config", cluster.config], check=True)
    tower = nn.Linear(4, 1)
    eventually(lambda: freshet.torch.load_dense(reader, "tower", tower) and torch.equal(tower.bias, grown.tower.bias))
    for rows in 60, 50:
        eventually(lambda: scores_alike(reader, Model(rows), grown, IDS[:rows]))  # noqa: B023
    if by == "import":  # Another size from the start may be that of a hash.
        train(Model(60))
        train(Model(70))
        with pytest.raises(ValueError, match="num_embeddings=60, and its trainer num_embeddings=70"):
            ranker_of(reader, Model(60).reading(reader))


def test_an_export_outside_a_ranker_follows_its_trainer_or_raises(reader, train):
    trained = train(Model())
    for strict in False, True:
        exported = torch.export.export(Model().reading(reader), (IDS,), strict=strict).module()
        with pytest.raises(ValueError, match=r"put its module\(\) in a freshet.torch.Ranker"):
            exported(IDS)
        assert torch.equal(ranker_of(reader, exported)(IDS), trained(IDS))


def test_a_reader_that_is_assigned_outlasts_refreshes(cluster, reader, train, eventually):
    train(Model())
    with freshet.Reader(cluster.relay_addresses) as old:
        ranker = ranker_of(old, Model().reading(old))
        ranker.reader = ranker.model.tables["videos"].reader = reader
    trained = train(Model())
    ranker.refresh()
    with torch.no_grad():
        eventually(lambda: torch.equal(ranker(IDS), trained(IDS)))


def test_a_pickle_that_names_no_release_is_served(reader, train):
    """Versions up to 172943cd saved none."""
    trained = train(Model())
    state = ranker_of(reader, Model().reading(reader)).__getstate__()
    del state["_fitting"], state["_fixed"]
    loaded = Ranker.__new__(Ranker)
    loaded.__setstate__(state)
    assert torch.equal(loaded(IDS), trained(IDS))
