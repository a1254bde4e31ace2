"""A mirror's tables are whole only once the origin has all the rows of attach, and until an import writes to them."""

import subprocess
import time

import numpy as np
import pytest
import torch
from safetensors.torch import save_file
from torch import nn, optim

import freshet.torch
from freshet import FreshetError
from freshet.local import Cluster
from freshet.origin import OriginReader
from freshet.torch.record import pack, unpack
from freshet.v1.release_pb2 import Receipt, RecordLoadRequest

NAMES = ["paced", "killed", "later", "grown", "imported", "other", "refused", "partial", "half_imported"]


@pytest.fixture(scope="module")
def cluster():
    with Cluster([{"name": name, "format": "fp32", "dimension": 8} for name in NAMES]) as cluster:
        yield cluster


@pytest.fixture
def receipt(publisher):
    return lambda table: publisher._origin(lambda: True).list_receipts([table])[table]


@pytest.fixture
def room(monkeypatch):
    """Has how many more rows of a load the regions take."""
    room, reserve = {"rows": 0}, OriginReader.reserve

    def limited(origin, request):
        answer = reserve(origin, request)
        answer.rows = min(answer.rows, room["rows"])
        room["rows"] -= answer.rows
        answer.retry_after.FromMilliseconds(50)
        return answer

    monkeypatch.setattr(OriginReader, "reserve", limited)
    return room


def is_refused(reader, table):
    try:
        reader.lookup(table, [0])
    except (FreshetError, TimeoutError) as error:
        return "still being loaded" in str(error)
    return False


def test_no_host_answers_from_a_first_publish_until_its_last_row(
    publisher, reader, eventually, monkeypatch, receipt, room
):
    """Training goes on meanwhile, most rows find no room at attach, and there is no flush."""
    monkeypatch.setattr("freshet.sender.CAPACITY", 8000)
    monkeypatch.setattr("freshet.mirror._STALL", 0.5)
    items, reader.timeout = nn.Embedding(2000, 8, sparse=True), 1
    optimizer = optim.SGD(items.parameters(), lr=0)

    def train():
        optimizer.zero_grad()
        items(torch.tensor([0])).sum().backward()
        optimizer.step()

    with freshet.torch.attach(publisher, optimizer, {"paced": items}, every=0.02):
        eventually(lambda: is_refused(reader, "paced"))
        room["rows"] = 1990
        while room["rows"]:
            train()
            assert receipt("paced").state == Receipt.STATE_FIRST_LOAD
        time.sleep(0.5)
        assert is_refused(reader, "paced")
        room["rows"] = 10**6
        eventually(lambda: train() or receipt("paced").state == Receipt.STATE_WHOLE)
        eventually(lambda: not is_refused(reader, "paced"))
        assert np.array_equal(reader.lookup("paced", range(2000)).weights(), items.weight.detach())


def test_a_first_publish_that_was_cut_short_is_ended_by_the_next_trainer(publisher, eventually, receipt, room):
    items, room["rows"] = nn.Embedding(50, 8), 20
    mirror = freshet.torch.attach(publisher, [], {"killed": items})
    eventually(lambda: mirror.published == 20)
    with pytest.raises(TimeoutError), mirror:
        raise TimeoutError
    assert receipt("killed").state == Receipt.STATE_FIRST_LOAD
    room["rows"] = 10**6
    with freshet.Publisher(publisher._leaders.addresses(), "another") as another:
        freshet.torch.attach(another, [], {"killed": items}).close()
    assert receipt("killed").state == Receipt.STATE_WHOLE


def test_a_table_whose_rows_wait_until_they_change_is_served_at_once(publisher, reader, eventually, receipt):
    with freshet.torch.attach(publisher, [], {"later": nn.Embedding(50, 8)}, initial=False):
        eventually(lambda: receipt("later").state == Receipt.STATE_WHOLE)
        assert not reader.lookup("later", range(50)).found.any()


@pytest.mark.parametrize("is_trainer", [False, True])
def test_rows_that_wait_until_they_change_end_no_first_load(publisher, receipt, is_trainer):
    killed = RecordLoadRequest(name="killed", tables=["partial"], trainer=is_trainer)
    publisher._origin(lambda: True).record_load(killed)
    with pytest.raises(FreshetError, match="Attach with initial=True"):
        freshet.torch.attach(publisher, [], {"partial": nn.Embedding(50, 8)}, initial=False).close()
    assert receipt("partial").state == Receipt.STATE_FIRST_LOAD


def test_rows_that_wait_until_they_change_make_up_for_no_killed_import(publisher, eventually, receipt):
    items = nn.Embedding(50, 8)
    publisher.publish("half_imported", range(20), items.weight.detach().numpy()[:20])
    publisher._origin(lambda: True).record_load(RecordLoadRequest(name="killed", tables=["half_imported"]))
    with freshet.torch.attach(publisher, [], {"half_imported": items}, initial=False):
        eventually(lambda: receipt("half_imported").options)
        assert receipt("half_imported").state == Receipt.STATE_OPEN
    freshet.torch.attach(publisher, [], {"half_imported": items}).close()
    assert receipt("half_imported").state == Receipt.STATE_WHOLE


def test_a_refused_attach_opens_no_table(publisher, receipt):
    freshet.torch.attach(publisher, [], {"refused": nn.Embedding(50, 8)}).close()
    before = receipt("refused")
    for options in {"other_run": "refuse"}, {"other_run": "replace", "extra_rows": "refuse"}:
        with pytest.raises(ValueError, match="attach with"):
            freshet.torch.attach(publisher, [], {"refused": nn.Embedding(40, 8)}, **options)
    assert receipt("refused") == before


def test_a_receipt_has_the_options_and_follows_a_table_that_grows(publisher, receipt):
    bag = nn.EmbeddingBag(50, 8, mode="max")
    with freshet.torch.attach(publisher, [], {"grown": bag}) as mirror:
        mirror.flush()
        assert unpack(receipt("grown").options).items() >= {"mode": "max", "num_embeddings": 50}.items()
        bag.weight = nn.Parameter(torch.ones(60, 8))
    assert unpack(receipt("grown").options)["num_embeddings"] is None
    freshet.torch.attach(publisher, [], {"grown": bag}).close()
    assert unpack(receipt("grown").options)["num_embeddings"] is None
    assert receipt("grown").state == Receipt.STATE_WHOLE


def test_options_fit_their_receipt_however_many_features_there_are():
    facts = {"mode": "sum", "feature_names": [f"{number**9:x}" for number in range(200)]}
    assert unpack(pack(facts)) == {"mode": "sum"}


def test_a_flush_raises_after_an_import_into_its_table_until_a_new_attach(cluster, publisher, tmp_path):
    def import_into(table):
        save_file({f"{table}.weight": torch.randn(50, 8)}, tmp_path / "model.safetensors")
        subprocess.run(["freshet", "import", tmp_path / "model.safetensors", "--config", cluster.config], check=True)

    items = nn.Embedding(50, 8)
    mirror = freshet.torch.attach(publisher, [], {"imported": items})
    mirror.flush()
    import_into("other")
    mirror.flush()
    import_into("imported")
    with pytest.raises(FreshetError, match="an import has written to table 'imported'"), mirror:
        pass
    freshet.torch.attach(publisher, [], {"imported": items}).close()
    held = publisher._origin(lambda: True).read(publisher.table("imported"), np.arange(50, dtype=np.uint64))
    assert b"".join(held) == items.weight.detach().numpy().tobytes()
