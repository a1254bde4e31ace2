"""Follows docs/releases.md."""

import pickle
import subprocess

import pytest
import torch
from torch import nn

import freshet.torch
from freshet import Publisher, Reader
from freshet.local import Cluster

TABLES = [{"name": "items", "format": "fp32", "dimension": 4}, {"name": "tower", "format": "fp32", "dense": True}]
IDS = torch.arange(50)


def test_each_models_ranker_follows_its_own_releases(eventually):
    settings = {"models": [{"name": "ads", "share": "30%", "tables": TABLES}]}
    with Cluster(TABLES, settings=settings) as cluster, Reader(cluster.relay_addresses) as reader:

        def run(*arguments):
            return subprocess.check_output(["freshet", *arguments, "--config", cluster.config], text=True)

        def train(writer, **where):
            model = nn.Sequential(nn.Embedding(50, 4), nn.Linear(4, 1))
            with (
                Publisher(cluster.origin_addresses, writer, **where) as publisher,
                freshet.torch.attach(publisher, [], {"items": model[0], "tower": model[1]}) as mirror,
            ):
                mirror.flush()
            return model

        def ranker_like(trained, source):
            model = nn.Sequential(freshet.torch.Embedding(source, "items"), nn.Linear(4, 1))

            def make():
                return freshet.torch.Ranker(source, model, {"tower": model[1]}, every=3600)

            eventually(lambda: torch.equal(make()(IDS), trained(IDS)))
            return make()

        base, ads = train("trainer"), train("ads/trainer", model="ads")
        assert "PROGRESS" not in run("release", "list"), "a first load that has ended is still listed"
        base_ranker, ads_ranker = ranker_like(base, reader), ranker_like(ads, reader.in_model("ads"))
        saved = pickle.dumps(ads_ranker)
        with pytest.raises(ValueError, match=r"use one of \['base', 'ads'\]"):
            reader.in_model("video")

        run("release", "create", "ads-2", "--model", "ads")
        retrained = train("ads/trainer-2", release="ads-2")
        run("release", "complete", "ads-2")
        run("release", "promote", "ads-2", "--when-ready")
        eventually(lambda: reader.in_model("ads").release == "ads-2")
        assert (reader.live().release, reader.model, reader.in_release("ads-2").model) == ("base", "base", "ads")
        assert reader.in_release("ads-3").live().release == "ads-3"
        for ranker, trained in [(base_ranker, base), (ads_ranker, retrained), (pickle.loads(saved), retrained)]:
            ranker.refresh()
            assert torch.equal(ranker(IDS), trained(IDS))
