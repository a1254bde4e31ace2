"""Publishing and looking up, on a cluster that is well."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from freshet import FencedError, Format, FreshetError, Publisher, Reader, decode, encode
from freshet.local import Cluster
from freshet.results import Results
from freshet.v1.lookup_pb2 import LookupManyResponse

random = np.random.default_rng(1)


@pytest.mark.parametrize("format", Format)
def test_rows_are_served_as_published(publisher, reader, eventually, format):
    table = format.name.lower()
    ids, weights = random.integers(2**64, size=1000, dtype=np.uint64), random.standard_normal((1000, 8))
    versions = publisher.publish(table, ids, weights, importance=random.random(1000))
    asked = np.concatenate([ids[::-1], ids[:1], np.zeros(1, np.uint64)])
    places = [*range(999, -1, -1), 0]

    def check():
        rows = reader.lookup(table, asked)
        assert np.array_equal(rows.found, [True] * 1001 + [False])
        assert np.array_equal(rows.versions[:-1], versions[places])
        assert np.array_equal(rows.values[:-1], encode(format, weights)[places])
        assert np.array_equal(rows.weights(), [*decode(format, encode(format, weights))[places], [0] * 8])

    eventually(check)


def test_a_batch_may_be_larger_than_any_request(publisher, reader, eventually):
    ids, weights = np.arange(300_000), random.standard_normal((300_000, 8), np.float32)
    publisher.publish("items", ids, weights)
    eventually(lambda: np.array_equal(reader.lookup("items", ids).weights(), weights))


def test_a_huge_lookup_does_not_overload_a_host():
    with (
        Cluster([{"name": "wide", "format": "fp32", "dimension": 1024}]) as cluster,
        Reader(cluster.relay_addresses, timeout=120) as reader,
    ):
        assert not reader.lookup("wide", np.arange(100_000)).found.any()


def test_a_batch_may_be_empty(publisher, reader):
    assert len(publisher.publish("int8", [], np.zeros((0, 8)))) == 0
    assert reader.lookup("int8", []).weights().shape == (0, 8)


def test_deletes(publisher, reader, eventually):
    publisher.publish("users", [1, 2], np.ones((2, 8)))
    [deleted] = publisher.delete("users", [1])

    def check():
        rows = reader.lookup("users", [1, 2])
        assert rows.found.tolist() == [False, True]
        assert rows.versions[0] >= deleted

    eventually(check)


def test_a_dense_layer_larger_than_grpcs_default_limit(publisher, reader, eventually):
    layer = random.standard_normal((1200, 1000), np.float32)
    assert reader.lookup("tower", [3]).weights().shape == (1, 0)
    publisher.publish("tower", [3], layer)
    eventually(lambda: np.array_equal(reader.lookup("tower", [3]).weights()[0], layer.ravel()))


def test_batches_are_copied_and_take_effect_in_order(publisher, reader, eventually):
    ids, weights, receipts = np.arange(100, 200), np.zeros((100, 8), np.float32), []
    for _ in range(100):
        weights += 1
        receipts.append(publisher.submit("users", ids, weights))
    weights[:] = ids[:] = -1
    versions = np.stack([receipt.wait() for receipt in receipts])
    assert (versions[1:] > versions[:-1]).all()
    eventually(lambda: (reader.lookup("users", range(100, 200)).weights() == 100).all())


def test_threads_can_share_a_publisher_and_a_reader(publisher, reader, eventually):
    def work(thread):
        ids = np.arange(50) + 1000 * (thread + 1)
        for turn in range(20):
            publisher.publish("users", ids, np.full((50, 8), float(turn)))
        eventually(lambda: (reader.lookup("users", ids).weights() == 19).all())

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(work, range(8)))


@pytest.mark.parametrize(
    ("table", "ids", "weights", "importance", "complaint"),
    [
        ("nothing", [7], np.ones((1, 8)), None, "unknown table"),
        ("users", [7, 8, 7], np.ones((3, 8)), None, "id 7 appears twice"),
        ("users", [7], np.ones((1, 9)), None, r"give \(1, 8\)"),
        ("users", [7, 8], [[1.0] * 8, [np.nan] * 8], None, "row 1 has a weight that is NaN"),
        ("users", [7], np.ones((1, 8)), [-1], "importance"),
        ("tower", [7, 8], np.ones((2, 8)), None, "one layer at a time"),
    ],
)
def test_a_bad_batch_is_refused_before_it_is_sent(publisher, table, ids, weights, importance, complaint):
    with pytest.raises(ValueError, match=complaint):
        publisher.submit(table, ids, weights, importance=importance)


def test_a_replaced_trainer_is_fenced_in_every_group(cluster, publisher, reader, eventually):
    ids = np.arange(300, 400)
    with Publisher(cluster.origin_addresses, "trainer") as successor:
        successor.publish("users", ids, np.ones((100, 8)))
        for receipt in [publisher.submit("users", [id], np.zeros((1, 8))) for id in ids]:
            with pytest.raises(FencedError):
                receipt.wait()
    eventually(lambda: (reader.lookup("users", ids).weights() == 1).all())


def test_a_table_added_later_is_found(cluster, publisher, reader, eventually):
    config = json.loads(cluster.config.read_text())
    config["tables"].append({"name": "later", "format": "fp16", "dimension": 2})
    cluster.config.write_text(json.dumps(config))

    def check():
        try:
            publisher.publish("later", [1], [[1.0, 2.0]])
            return reader.lookup("later", [1]).weights().tolist() == [[1, 2]]
        except ValueError:
            return False

    eventually(check)


def test_an_answer_of_the_wrong_shape_is_refused(reader):
    rows, first = Results([(reader.table("users"), np.ones(1, np.uint64))]), np.array([0])
    with pytest.raises(FreshetError, match="does not fit"):
        rows.take(first, rows.question(first), LookupManyResponse(versions=bytes(8), found=b"\1"), bytes(31))


def test_closed_clients_say_so(publisher, reader):
    publisher.close()
    reader.close()
    with pytest.raises(FreshetError, match="closed"):
        publisher.publish("users", [1], np.ones((1, 8)))
    with pytest.raises(FreshetError, match="closed"):
        reader.lookup("users", [1])


def test_the_wrong_kind_of_node_is_explained(cluster):
    with pytest.raises(FreshetError, match="give the address of one of the origin nodes"):
        Publisher(cluster.relay_addresses, "trainer")
    with pytest.raises(FreshetError, match="give the address of one of the relay nodes"):
        Reader(cluster.origin_addresses)


def test_pytorch_is_not_imported():
    subprocess.run([sys.executable, "-c", "import sys, freshet; assert 'torch' not in sys.modules"], check=True)
