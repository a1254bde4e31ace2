"""After a successful close the origin has this model, whatever it had before."""

import numpy as np
import pytest
import torch
from torch import nn, optim

import freshet.torch
from freshet import Grid
from freshet.local import Cluster


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": format, "format": format, "dimension": 8} for format in ("fp32", "fp16", "int8")]
    tables += [{"name": "rounded", "format": "fp32", "dimension": 8, "precision": 2**-6}]
    with Cluster([*tables, {"name": "tower", "format": "fp32", "dense": True}], tls=True) as cluster:
        yield cluster


def held(publisher, name):
    """Each of the origin's rows of a table, as bytes."""
    origin, table = publisher._origin(lambda: True), publisher.table(name)
    ids = np.concatenate(list(origin.list_ids(table)))
    return dict(zip(ids.tolist(), origin.read(table, ids), strict=True))


def rows_of(module):
    return {id: row.numpy().tobytes() for id, row in enumerate(module.weight.detach())}


@pytest.mark.parametrize("initial", [True, False])
@pytest.mark.parametrize("extra", [range(60, 100), [60], [2**64 - 1]], ids=str)
def test_rows_beyond_the_model_are_refused_and_nothing_changes(publisher, initial, extra):
    publisher.publish("fp32", [0, *extra], torch.ones(1 + len(extra), 8))
    before, users = held(publisher, "fp32"), nn.Embedding(60, 8)
    optimizer = optim.SGD(users.parameters())
    with pytest.raises(ValueError, match=r"table 'fp32' has 60 rows.*extra_rows"):
        freshet.torch.attach(publisher, optimizer, {"fp32": users}, initial=initial)
    assert held(publisher, "fp32") == before
    users(torch.arange(2)).sum().backward()
    optimizer.step()


def test_rows_beyond_the_model_are_deleted_or_kept_as_asked(publisher):
    larger, smaller = nn.Embedding(100, 8), nn.Embedding(60, 8)
    freshet.torch.attach(publisher, [], {"fp32": larger}).close()
    freshet.torch.attach(publisher, [], {"fp32": smaller}, extra_rows="keep").close()
    assert held(publisher, "fp32") == rows_of(larger) | rows_of(smaller)
    freshet.torch.attach(publisher, [], {"fp32": smaller}, extra_rows="delete").close()
    assert held(publisher, "fp32") == rows_of(smaller)
    with pytest.raises(ValueError, match="extra_rows is 'drop'"):
        freshet.torch.attach(publisher, [], {"fp32": smaller}, extra_rows="drop")


def test_rows_are_deleted_from_every_page_of_a_listing():
    tables = [{"name": "users", "format": "fp32", "dimension": 8}]
    with (
        Cluster(tables, settings={"partitions": 3}) as cluster,
        freshet.Publisher(cluster.origin_addresses, "trainer") as publisher,
    ):
        freshet.torch.attach(publisher, [], {"users": nn.Embedding(60_000, 8)}).close()
        assert len(held(publisher, "users")) == 60_000
        freshet.torch.attach(
            publisher, [], {"users": nn.Embedding(5, 8)}, extra_rows="delete", other_run="replace"
        ).close()
        assert sorted(held(publisher, "users")) == [0, 1, 2, 3, 4]


@pytest.mark.parametrize("table", ["fp32", "fp16", "int8", "rounded"])
def test_without_the_initial_publish_only_rows_that_differ_go_out(publisher, table):
    """The origin has rows 0 to 29 as the model does, 30 to 39 from another, and lacks the rest."""
    users, published = nn.Embedding(50, 8), []
    weights = users.weight.detach()[:40].clone()
    weights[30:, 3] += 0.25
    publisher.submit_batch(publisher.round(table, range(40), weights, grid=Grid())).wait()
    note = lambda batch, _: published.extend(batch.ids.tolist())  # noqa: E731
    with freshet.torch.attach(publisher, [], {table: users}, initial=False, on_published=note):
        assert sorted(published) == list(range(30, 40))
    assert sorted(published) == list(range(30, 50))
    expected = publisher.round(table, range(30, 50), users.weight[30:]).values
    assert [held(publisher, table)[id] for id in range(30, 50)] == [row.tobytes() for row in expected]


def test_without_the_initial_publish_a_row_that_the_origin_lacks_goes_out_once_trained(publisher, eventually):
    users = nn.Embedding(50, 8)
    optimizer = optim.SGD(users.parameters())
    with freshet.torch.attach(publisher, optimizer, {"fp32": users}, initial=False, every=0.01) as mirror:
        with mirror.step():
            users(torch.tensor([7])).sum().backward()
            optimizer.step()
        eventually(lambda: held(publisher, "fp32") == {7: rows_of(users)[7]})


def test_without_the_initial_publish_an_earlier_tower_is_replaced(publisher, reader, eventually):
    earlier, trained, ranker = (nn.Linear(4, 4) for _ in range(3))
    freshet.torch.attach(publisher, [], {"tower": earlier}).close()
    freshet.torch.attach(publisher, [], {"tower": trained}, initial=False).close()
    eventually(lambda: freshet.torch.load_dense(reader, "tower", ranker) and torch.equal(ranker.weight, trained.weight))
