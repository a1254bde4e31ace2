"""Rounding to a table's grid, against a real cluster."""

import json
import subprocess

import numpy as np
import pytest
from safetensors.numpy import save_file

from freshet import Format, Grid, Precision, Publisher, decode, encode
from freshet.local import Cluster

FORMATS = ["fp32", "fp16", "bf16"]
DIMENSION, STEP = 19, 2**-10


@pytest.fixture(scope="module")
def cluster():
    tables = [{"name": name, "format": name, "dimension": DIMENSION, "precision": 0.001} for name in FORMATS]
    with Cluster([*tables, {"name": "changing", "format": "fp16", "dimension": DIMENSION}]) as cluster:
        yield cluster


def normal(rows, seed=1):
    return np.random.default_rng(seed).normal(0, 0.1, (rows, DIMENSION)).astype(np.float32)


@pytest.mark.parametrize("table", FORMATS)
def test_hosts_serve_the_bytes_of_the_receipt(publisher, reader, eventually, table):
    weights = normal(500)
    receipt = publisher.submit(table, range(500), weights)  # the first thing that this publisher does
    assert (receipt.grid, publisher.table(table).precision) == (Grid(STEP), Precision.FIXED)
    assert np.array_equal(weights, normal(500))
    format = Format[table.upper()]
    assert np.array_equal(receipt.values, encode(format, np.rint(weights / STEP) * STEP + 0.0))
    versions = receipt.wait()
    eventually(lambda: np.array_equal(reader.lookup(table, range(500)).values, receipt.values))

    weights[::2] += 0.01
    again = publisher.publish(table, range(500), weights)
    assert np.array_equal(again[1::2], versions[1::2])
    assert (again[::2] > versions[::2]).all()
    eventually(lambda: np.array_equal(reader.lookup(table, range(500)).versions, again))


def test_only_the_origin_drops_a_write(cluster, publisher, reader, eventually):
    ours = publisher.submit("fp16", [900], normal(1))
    ours.wait()
    with Publisher(cluster.origin_addresses, "other") as other:
        theirs = other.publish("fp16", [900], normal(1, seed=2))
    assert publisher.publish("fp16", [900], normal(1)) > theirs
    eventually(lambda: np.array_equal(reader.lookup("fp16", [900]).values, ours.values))


@pytest.mark.parametrize("weight", [np.nan, np.inf, -65520])
def test_what_the_format_cannot_hold_is_still_refused(publisher, weight):
    weights = normal(3)
    weights[2, 5] = weight
    with pytest.raises(ValueError, match="row 2 has a weight that is NaN, infinite or too large"):
        publisher.publish("fp16", range(3), weights)


def test_precision_changes_without_a_restart(cluster, publisher, reader, eventually):
    early = publisher.round("changing", [1], normal(1))
    settings = json.loads(cluster.config.read_text())
    settings["tables"][-1]["precision"] = "2^-6"
    cluster.config.write_text(json.dumps(settings))
    eventually(lambda: publisher.grid("changing") == Grid(2**-6))
    publisher.submit_batch(early).wait()
    publisher.publish("changing", [2], normal(1))
    publisher.submit_batch(publisher.round("changing", [3], normal(1), grid=Grid())).wait()
    exact, rounded = encode(Format.FP16, normal(1)), encode(Format.FP16, np.rint(normal(1) * 64) / 64 + 0.0)
    eventually(lambda: np.array_equal(reader.lookup("changing", [1, 2, 3]).values, np.vstack([exact, rounded, exact])))


@pytest.mark.parametrize("table", FORMATS)
def test_go_rounds_random_rows_to_the_same_bits(cluster, reader, eventually, tmp_path, table):
    """`freshet import` is the Go client. Rows are of all sizes, and many lie near the edge between two steps."""
    random, format, rows = np.random.default_rng(3), Format[table.upper()], 30_000
    sizes = 2.0 ** random.integers(*((-30, 13) if format is Format.FP16 else (-152, 125)), (rows, 1))
    sizes[::2] = 2.0 ** random.integers(-14, -6, (rows // 2, 1))
    weights = random.normal(size=(rows, DIMENSION))
    weights[::3] /= np.sqrt(np.square(weights[::3]).mean(axis=1, keepdims=True))
    weights[::6] *= 1 + random.uniform(0, 1e-4, (rows // 6, 1))
    weights[1::7] = np.rint(weights[1::7] * 8) / 8
    weights = (weights * sizes).astype(np.float32)
    ids = random.integers(2**62, size=rows)
    save_file({f"{table}.weight": weights, f"{table}.ids": ids}, tmp_path / "rows.safetensors")
    subprocess.run(["freshet", "import", tmp_path / "rows.safetensors", "--config", cluster.config], check=True)

    eventually(lambda: reader.lookup(table, ids).found.all())
    served = reader.lookup(table, ids).values
    assert np.array_equal(served, Grid(STEP).encode(format, ids, weights))
    assert not np.array_equal(decode(format, served), decode(format, encode(format, weights)))
