"""Follows docs/releases.md."""

import pickle
import subprocess

import pytest
import torch
from safetensors.torch import save_file
from torch import nn

import freshet.torch
from freshet import FreshetError, Publisher, Reader
from freshet.local import Cluster

TABLES = [{"name": "items", "format": "fp32", "dimension": 4}, {"name": "tower", "format": "fp32", "dense": True}]
IDS = torch.arange(50)


class Model(nn.Module):
    def __init__(self, items):
        super().__init__()
        self.items, self.tower = items, nn.Linear(4, 1)

    def forward(self, ids):
        return self.tower(self.items(ids))


def train(cluster, release):
    model = Model(nn.Embedding(50, 4))
    optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
    with (
        Publisher(cluster.origin_addresses, f"trainer-{release}", release=release) as publisher,
        freshet.torch.attach(
            publisher, optimizer, {"items": model.items, "tower": model.tower}, other_run="replace"
        ) as mirror,
    ):
        mirror.flush()
        model(IDS).sum().backward()
        optimizer.step()
        mirror.mark("items")
    return model


def test_a_ranker_moves_its_embeddings_and_its_tower_together(eventually, tmp_path):
    with Cluster(TABLES) as cluster, Reader(cluster.relay_addresses) as reader:

        def run(*arguments):
            subprocess.run(["freshet", *arguments, "--config", cluster.config], check=True)

        def ranker_of(source):
            model = Model(freshet.torch.Embedding(source, "items"))
            return freshet.torch.Ranker(source, model, {"tower": model.tower}, every=3600)

        def ranks_like(model, source):
            return torch.equal(ranker_of(source)(IDS), model(IDS))

        old = train(cluster, "base")
        eventually(lambda: ranks_like(old, reader.in_release("base")))
        ranker = ranker_of(reader)
        saved, exported = pickle.dumps(ranker.model), torch.export.export(ranker.model, (IDS,)).module()

        run("release", "create", "v2")
        new = train(cluster, "v2")
        with (
            Publisher(cluster.origin_addresses, "backfill", release="v2") as publisher,
            pytest.raises(FreshetError, match="must be paced"),
        ):
            publisher.publish("items", [1], torch.zeros(1, 4))
        run("release", "complete", "v2")
        run("release", "create", "v3")
        imported = Model(nn.Embedding(50, 4))
        save_file(imported.state_dict(), tmp_path / "model.safetensors")
        run("import", tmp_path / "model.safetensors", "--release", "v3")
        run("release", "complete", "v3")

        run("release", "promote", "v2", "--when-ready")
        eventually(lambda: reader.live().release == "v2")
        assert torch.equal(ranker(IDS), old(IDS))
        ranker.refresh()
        assert ranker.release == "v2"
        assert torch.equal(ranker(IDS), new(IDS))
        assert torch.equal(freshet.torch.Ranker(reader, exported, {"tower": exported.tower})(IDS), old(IDS))
        freshet.torch.serve_from(reader.live())
        try:
            assert torch.equal(pickle.loads(saved)(IDS), old(IDS))
        finally:
            freshet.torch.serve_from(None)
        assert reader.live().lookup("items", [1]).table.release == "v2"

        # A mirror goes on training a release that is no longer live.
        old = train(cluster, "base")
        eventually(lambda: ranks_like(old, reader.in_release("base")))

        eventually(lambda: ranks_like(imported, reader.in_release("v3")))
        run("release", "retire", "base", "--force")

        def is_refused():
            try:
                found = reader.lookup("items", IDS).found
            except FreshetError as error:
                return "retired" in str(error)
            if not found.all():
                pytest.fail("the rows of a retired release were reported as not found")
            return False

        eventually(is_refused)
        assert ranks_like(new, reader.live())

        # The ranker does not move to a release of other shapes.
        run("release", "create", "wide", "--table", "items=fp32:8")
        run("release", "complete", "wide", "--force")
        run("release", "promote", "wide", "--when-ready")
        eventually(lambda: reader.live().release == "wide")
        ranker.refresh()
        assert ranker.release == "v2"
        assert torch.equal(ranker(IDS), new(IDS))


def test_compiled_rankers_outlast_an_ab_test_and_many_switches(eventually):
    def run(*arguments):
        subprocess.run(["freshet", "release", *arguments, "--config", cluster.config], check=True)

    def ranker_of(source):
        ranker = freshet.torch.Ranker(source, model, {"tower": model.tower}, every=0.1)
        ranker.compile(backend="eager", fullgraph=True)
        return ranker

    def ranks_like(ranker, release):
        return torch.equal(ranker(IDS), trained[release](IDS))

    with Cluster(TABLES) as cluster, torch._dynamo.config.patch(recompile_limit=2):  # It is 8 by default.
        run("create", "v2")
        trained = {release: train(cluster, release) for release in ("base", "v2")}
        run("complete", "v2")
        with Reader(cluster.relay_addresses) as reader:
            eventually(lambda: "v2" in reader._routes.releases.states)
            model, arms = Model(freshet.torch.Embedding(reader, "items")), {}
            eventually(lambda: arms.update({release: ranker_of(reader.in_release(release)) for release in trained}))
            live = ranker_of(reader)
            for release in "base", "v2", "base":
                run("promote", release, "--when-ready")
                eventually(lambda: ranks_like(live, release))  # noqa: B023
                eventually(lambda: all(ranks_like(arm, name) for name, arm in arms.items()))
