"""Converts between float32 weights and the serving formats, to the same bits as the Go client.

Rounding is to nearest, ties to even. It happens once, before publication: from then on a value is only copied.
"""

import enum
import math
from collections.abc import Callable

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Array, as_numpy

#: FBGEMM's guard against dividing by the range of a constant row.
_RANGE_EPSILON = np.float32(1e-8)
#: An int8 row ends with a float32 scale and a float32 bias.
_GRID_BYTES = 8
#: How many weights are rounded at a time.
_BLOCK_WEIGHTS = 128 << 10
#: Parts of a float32's bits.
_MAGNITUDE, _EXPONENT = 0x7FFF_FFFF, 0x7F80_0000
#: The bits of the least float32 that each format rounds to infinity.
_FP16_OVERFLOW, _BF16_OVERFLOW = 0x477F_F000, 0x7F7F_8000
_LEAST_FP16_EXPONENTS = np.full(_BLOCK_WEIGHTS, 2.0**-14, "<f4").view("<u4")


class Format(enum.Enum):
    """How a row's weights are laid out. All formats are little-endian."""

    FP32 = 1
    FP16 = 2
    BF16 = 3
    #: FBGEMM's fused row-wise layout: a byte for each weight, then a scale and a bias.
    INT8 = 4

    def width(self, dimension: int) -> int:
        """The bytes in a row of that many weights."""
        if self is Format.INT8:
            return dimension + _GRID_BYTES
        return dimension * (4 if self is Format.FP32 else 2)


def encode(format: Format, weights: Array) -> NDArray[np.uint8]:
    """Rounds a matrix of weights to a new matrix of bytes, row for row.

    Raises ValueError for a weight that is NaN, infinite, or too large for the format.
    """
    with np.errstate(all="ignore"):
        rows = as_matrix(weights)
    return encode_blocks(format, rows.shape, rows.__getitem__)


def encode_blocks(
    format: Format, shape: tuple[int, ...], weights_of: Callable[[slice], NDArray[np.float32]]
) -> NDArray[np.uint8]:
    """As encode, for a matrix that is worked out a few rows at a time, so that they stay in the processor's cache."""
    count, dimension = shape
    packed = np.empty((count, format.width(dimension)), np.uint8)
    step = max(_BLOCK_WEIGHTS // dimension, 1)
    with np.errstate(all="ignore"):
        for start in range(0, count, step):
            block = slice(start, start + step)
            bad_row = _ENCODERS[format](weights_of(block), packed[block])
            if bad_row is not None:
                raise ValueError(
                    f"row {start + bad_row} has a weight that is NaN, infinite or too large for {format.name.lower()}: "
                    "publish only finite weights that the format can hold"
                )
    return packed


def as_matrix(weights: Array) -> NDArray[np.float32]:
    """Returns weights as rows of float32, without a copy if they are that already."""
    rows = np.ascontiguousarray(as_numpy(weights), dtype="<f4")
    if rows.ndim != 2 or rows.shape[1] == 0:
        raise ValueError(f"weights have shape {rows.shape}: give a matrix with one row for each id")
    return rows


def decode(format: Format, packed: NDArray[np.uint8]) -> NDArray[np.float32]:
    """Returns the weights that a matrix of bytes stands for, in a new matrix."""
    packed = np.ascontiguousarray(packed)
    if format is Format.INT8:
        scale, bias = _grid(packed)
        return packed[:, :-_GRID_BYTES].astype(np.float32) * scale + bias
    if format is Format.BF16:
        return (packed.view("<u2").astype(np.uint32) << np.uint32(16)).view(np.float32)
    return packed.view("<f4" if format is Format.FP32 else "<f2").astype(np.float32)


# Each encoder fills packed, and returns the first row that the format cannot hold, if there is one.


def _encode_fp32(rows: NDArray[np.float32], packed: NDArray[np.uint8]) -> int | None:
    packed[...] = rows.view(np.uint8)
    return _first_bad_row(np.isfinite(packed.view("<f4")))


def _encode_fp16(rows: NDArray[np.float32], packed: NDArray[np.uint8]) -> int | None:
    """Gives the bits of astype(float16), which takes over twice as long because it uses no vector instructions.

    Adding a power of two that is 2^13 times a weight's own has the processor round it to 11 bits, and leaves those at
    the low end of the sum. Weights below 2^-14 all get the same power, which makes them subnormal.
    """
    bits = rows.view("<u4")
    work = bits & np.uint32(_MAGNITUDE)
    if work.max() >= _FP16_OVERFLOW:
        return _first_bad_row(work < _FP16_OVERFLOW)
    spare = work & np.uint32(_EXPONENT)
    np.maximum(spare, _least_fp16_exponents(spare.shape), out=spare)
    spare += np.uint32(13 << 23 | 2048)  # In 16 bits, 2048 is -126 << 10, which will correct the exponent's bias.
    np.add(work.view("<f4"), spare.view("<f4"), out=work.view("<f4"))
    work += np.right_shift(work, np.uint32(13), out=spare)  # the exponent
    np.right_shift(bits, np.uint32(16), out=spare)
    spare &= np.uint32(0x8000)
    work ^= spare  # the sign
    packed.view("<u2")[...] = work
    return None


def _least_fp16_exponents(shape: tuple[int, ...]) -> NDArray[np.uint32]:
    """NumPy's maximum is far quicker with two whole arrays than with a number."""
    size = math.prod(shape)
    return _LEAST_FP16_EXPONENTS[:size].reshape(shape) if size <= _BLOCK_WEIGHTS else _LEAST_FP16_EXPONENTS[:1]


def _encode_bf16(rows: NDArray[np.float32], packed: NDArray[np.uint8]) -> int | None:
    bits = rows.view("<u4")
    work = bits & np.uint32(_MAGNITUDE)
    if work.max() >= _BF16_OVERFLOW:
        return _first_bad_row(work < _BF16_OVERFLOW)
    np.right_shift(bits, np.uint32(16), out=work)
    work &= np.uint32(1)  # so that ties go to even
    work += np.uint32(0x7FFF)
    work += bits
    work >>= np.uint32(16)
    packed.view("<u2")[...] = work
    return None


def _encode_int8(rows: NDArray[np.float32], packed: NDArray[np.uint8]) -> int | None:
    low, high = rows.min(axis=1, keepdims=True), rows.max(axis=1, keepdims=True)
    # NumPy's minimum of two zeros may have either sign. Go's is the negative one.
    zero = low[:, 0] == 0
    low[zero, 0] = np.where(np.signbit(rows[zero]).any(axis=1), -0.0, 0.0)
    span = high - low
    codes = rows - low
    codes *= np.float32(255) / (span + _RANGE_EPSILON)
    packed[:, :-_GRID_BYTES] = np.rint(codes, out=codes)
    packed[:, -_GRID_BYTES:] = np.hstack([span / np.float32(255), low]).astype("<f4").view(np.uint8)
    scale, bias = _grid(packed)
    return _first_bad_row(np.isfinite(np.float32(255) * scale + bias))


_ENCODERS = {Format.FP32: _encode_fp32, Format.FP16: _encode_fp16, Format.BF16: _encode_bf16, Format.INT8: _encode_int8}


def _grid(packed: NDArray[np.uint8]) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    grid = packed[:, -_GRID_BYTES:].copy().view("<f4")
    return grid[:, :1], grid[:, 1:]


def _first_bad_row(good: NDArray[np.bool_]) -> int | None:
    return None if good.all() else int(np.argmin(good.all(axis=1)))
