"""A ranker scores no table before its first publish has ended, and is held to the options in that table's receipt."""

import contextlib
import copy

import numpy as np
import pytest
import torch
import torchrec
from torch import nn

import freshet
import freshet.torch
import freshet.torchrec
from freshet.local import Cluster
from freshet.origin import OriginReader

IDS = torch.arange(50)


@pytest.fixture
def cluster():
    tables = [{"name": name, "format": "fp32", "dimension": 4} for name in ("users", "videos")]
    with Cluster([*tables, {"name": "tower", "format": "fp32", "dense": True}]) as cluster:
        yield cluster


@contextlib.contextmanager
def full_link(monkeypatch):
    """The origin gives paced rows no room."""
    reserve = OriginReader.reserve

    def grant_nothing(origin, request):
        answer = reserve(origin, request)
        answer.rows = 0
        answer.retry_after.FromMilliseconds(100)
        return answer

    with monkeypatch.context() as patch:
        patch.setattr(OriginReader, "reserve", grant_nothing)
        yield


def model():
    return nn.Sequential(nn.Embedding(50, 4), nn.Linear(4, 1))


def ranker_of(reader):
    served = model()
    served[0] = freshet.torch.stand_in(reader, "videos", served[0])
    return freshet.torch.Ranker(reader, served, {"tower": served[1]}, every=0.1)


def test_no_row_of_an_unfinished_first_publish_is_scored_as_zeros(publisher, reader, eventually, monkeypatch):
    trained = model()
    publisher.publish("tower", [1], np.ones((1, 1), np.float32))  # Hosts serve the tower as soon as it comes.
    with contextlib.ExitStack() as stack, full_link(monkeypatch):
        stack.enter_context(freshet.torch.attach(publisher, [], {"videos": trained[0], "tower": trained[1]}))
        eventually(lambda: freshet.torch.load_dense(reader, "tower", nn.Linear(4, 1)))
        ranker = ranker_of(reader)
        for call in ranker, freshet.torch.Embedding(reader, "videos"):
            with pytest.raises(freshet.FreshetError, match="still being loaded"):
                call(IDS)
    eventually(lambda: torch.equal(ranker(IDS), trained(IDS)))


def test_a_table_that_was_whole_serves_through_a_new_attach(publisher, reader, eventually, monkeypatch):
    trained = model()
    freshet.torch.attach(publisher, [], {"videos": trained[0], "tower": trained[1]}).close()
    eventually(lambda: torch.equal(ranker_of(reader)(IDS), trained(IDS)))
    with contextlib.ExitStack() as stack, full_link(monkeypatch):
        stack.enter_context(freshet.torch.attach(publisher, [], {"videos": trained[0], "tower": trained[1]}))
        assert torch.equal(ranker_of(reader)(IDS), trained(IDS))


def test_a_table_of_plain_publishes_serves_with_any_options(publisher, reader, eventually):
    publisher.publish("videos", [0], np.ones((1, 4), np.float32))
    for mode, want in ("sum", 1), ("mean", 0.5):
        bag = freshet.torch.EmbeddingBag(reader, "videos", mode=mode)
        eventually(lambda: bag(IDS[None, :2]).eq(want).all())  # noqa: B023


class Bags(nn.ModuleList):
    def forward(self, ids):
        return [bag(ids) for bag in self]


def test_a_ranker_that_began_before_its_trainer_never_scores_with_other_options(publisher, reader, eventually):
    """It has no tower. A second stand-in that reads the table in another way is for a tied module."""
    mean, summed = (freshet.torch.EmbeddingBag(reader, "videos", mode=mode) for mode in ("mean", "sum"))
    wrong, tied = (freshet.torch.Ranker(reader, Bags(bags), {}, every=3600) for bags in ([mean], [mean, summed]))
    trained = nn.EmbeddingBag(50, 4, mode="sum")
    freshet.torch.attach(publisher, [], {"videos": trained}).close()
    eventually(lambda: reader.lookup("videos", IDS).found.all())
    for ranker in wrong, copy.deepcopy(wrong):
        with pytest.raises(ValueError, match="mode='mean', and its trainer mode='sum'"):
            ranker(IDS[None])
    assert torch.allclose(tied(IDS[None])[1], trained(IDS[None]), atol=1e-5)


@pytest.mark.filterwarnings("ignore")
def test_a_collection_in_another_order_is_refused_for_a_model_with_no_tower(publisher, reader, eventually):
    def bags(*names):
        return torchrec.EmbeddingBagCollection([torchrec.EmbeddingBagConfig(50, 4, name=name) for name in names])

    trained = bags("users", "videos")
    features = torchrec.KeyedJaggedTensor(["users", "videos"], IDS[:2], lengths=torch.ones(2, dtype=torch.long))
    freshet.torchrec.attach(publisher, trained, {"users": "users", "videos": "videos"}).close()
    served = freshet.torchrec.stand_in(reader, bags("users", "videos"))
    eventually(lambda: torch.equal(served(features).values(), trained(features).values()))
    with pytest.raises(ValueError, match="place_in_collection"):
        freshet.torchrec.stand_in(reader, bags("videos", "users"))(features)


def test_a_ranker_refuses_a_buffer_that_is_not_persistent_and_had_changed_before_attach(publisher, reader, eventually):
    def scaled(scale):
        tower = nn.Linear(4, 1)
        tower.register_buffer("scale", scale and torch.tensor(scale), persistent=False)
        return tower

    freshet.torch.attach(publisher, [], {"tower": scaled(3.0)}).close()
    eventually(lambda: freshet.torch.load_dense(reader, "tower", scaled(3.0)))
    served = scaled(1.0)
    with pytest.raises(ValueError, match="scale"):
        freshet.torch.Ranker(reader, served, {"tower": served})
    with pytest.raises(ValueError, match="scale"):
        freshet.torch.load_dense(reader, "tower", nn.Sequential(served))
    freshet.torch.Ranker(reader, served, {"tower": served}, fixed=[served.scale])

    freshet.torch.attach(publisher, [], {"tower": served}, other_run="replace").close()
    eventually(lambda: freshet.torch.load_dense(reader, "tower", scaled(1.0)))
    ranker = freshet.torch.Ranker(reader, served, {"tower": served}, every=3600)
    freshet.torch.attach(publisher, [], {"tower": scaled(None)}, other_run="replace").close()
    eventually(lambda: freshet.torch.load_dense(reader, "tower", scaled(None)) > ranker.versions["tower"])
    with pytest.raises(ValueError, match="scale"):
        ranker.refresh()

    options = {"other_run": "replace", "unpublished": ["tower.scale"]}
    freshet.torch.attach(publisher, [], {"tower": scaled(3.0)}, **options).close()
    eventually(lambda: freshet.torch.load_dense(reader, "tower", scaled(2.0)))
    ranker.refresh()
