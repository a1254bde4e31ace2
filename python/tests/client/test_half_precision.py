"""The library makes fp16 and bf16 by arithmetic on bits, a block of rows at a time."""

import numpy as np
import pytest

from freshet import Format, Grid, encode


def test_fp16_has_numpys_bits_at_and_beside_every_tie():
    ties = np.arange(0, 0x477F_F000, 1 << 12, dtype=np.uint32)
    bits = np.concatenate([ties, ties + 1, ties + 0xFFF])
    weights = np.stack([bits, bits | 0x8000_0000], axis=1).view(np.float32)
    assert np.array_equal(encode(Format.FP16, weights), weights.astype("<f2").view(np.uint8))
    assert np.array_equal(encode(Format.FP16, weights.reshape(1, -1)).ravel(), encode(Format.FP16, weights).ravel())


@pytest.mark.parametrize(
    ("format", "weight"), [*((format, np.nan) for format in Format), (Format.FP16, -65520), (Format.BF16, 3.4e38)]
)
def test_a_bad_weight_is_found_in_any_block(format, weight):
    weights = np.ones((5000, 128), np.float32)
    weights[4321, 5] = weight
    with pytest.raises(ValueError, match="row 4321 has"):
        Grid(2**-10).encode(format, np.arange(5000), weights)


def test_a_row_gets_the_same_bytes_in_any_block():
    weights = np.random.default_rng(1).standard_normal((5000, 128), np.float32)
    weights[4321, 5] = 65504
    weights[4322] /= 1e6
    grid, ids = Grid(2**10, 0.5), np.arange(5000)
    alone = grid.encode(Format.FP16, ids[4300:4400], weights[4300:4400])
    assert np.array_equal(grid.encode(Format.FP16, ids, weights)[4300:4400], alone)
