"""The Go client's tests read the same vectors."""

import json
from pathlib import Path

import numpy as np
import pytest

from freshet import Format, Grid, Table, decode, encode
from freshet.arrays import as_ids

VECTORS = json.loads((Path(__file__).parents[3] / "api/testdata/vectors.json").read_text())


@pytest.mark.parametrize("format", Format)
def test_conversion_is_bit_equal_to_go(format):
    name = format.name.lower()
    for vector in VECTORS["rows"]:
        weights = np.frombuffer(bytes.fromhex(vector["weights"]), "<f4")
        matrix = np.stack([np.ones_like(weights), weights])
        if name in vector["encoded"]:
            packed = encode(format, matrix)
            assert packed[1].tobytes().hex() == vector["encoded"][name], vector["name"]
            assert decode(format, packed)[1].tobytes().hex() == vector["decoded"][name], vector["name"]
        else:
            with pytest.raises(ValueError, match="row 1 has a weight that is NaN, infinite or too large"):
                encode(format, matrix)


@pytest.mark.parametrize("format", [Format.FP32, Format.FP16, Format.BF16])
def test_rounding_to_a_grid_is_bit_equal_to_go(format):
    for vector in VECTORS["grids"]:
        grid, ids = Grid(vector["step"], vector["finer_share"]), [5, int(vector["id"])]
        weights = np.frombuffer(bytes.fromhex(vector["weights"]), "<f4")
        matrix = np.stack([np.ones_like(weights), weights])
        if expected := vector["encoded"].get(format.name.lower()):
            assert grid.encode(format, ids, matrix)[1].tobytes().hex() == expected, vector["name"]
        else:
            with pytest.raises(ValueError, match="row 1 has a weight that is NaN, infinite or too large"):
                grid.encode(format, ids, matrix)


def test_rows_are_placed_as_in_go():
    for vector in VECTORS["places"]:
        table = Table(vector["table"], Format[vector["format"].upper()], vector["dimension"])
        assert table.partitions(as_ids([int(vector["id"])]), vector["partitions"]) == [vector["partition"]], vector


def test_ids_keep_all_their_bits():
    assert as_ids([1, 2**64 - 1]).tolist() == as_ids(np.array([1, -1])).tolist() == [1, 2**64 - 1]
    for wrong in ([1.5], np.array([1.0]), [[1]]):
        with pytest.raises(TypeError):
            as_ids(wrong)
