"""Converts between float32 weights and the serving formats, to the same bits as the Go client.

Rounding is to nearest, ties to even. It happens once, before publication: from then on a value is only copied.
"""

import enum

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Array, as_numpy

#: FBGEMM's guard against dividing by the range of a constant row.
_RANGE_EPSILON = np.float32(1e-8)
#: An int8 row ends with a float32 scale and a float32 bias.
_GRID_BYTES = 8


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
        if format is Format.INT8:
            packed = _encode_int8(rows)
        elif format is Format.BF16:
            packed = _encode_bf16(rows)
        else:
            packed = rows.astype("<f4" if format is Format.FP32 else "<f2").view(np.uint8)
        finite = _finite(format, packed)
    if not finite.all():
        raise ValueError(
            f"row {np.argmin(finite)} has a weight that is NaN, infinite or too large for {format.name.lower()}: "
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


def _encode_bf16(rows: NDArray[np.float32]) -> NDArray[np.uint8]:
    bits = rows.view("<u4")
    rounded: NDArray[np.uint16] = ((bits + (0x7FFF + (bits >> 16 & 1))) >> 16).astype("<u2")
    rounded[np.isnan(rows)] = 0x7FC0  # rounding could carry a NaN round to zero
    return rounded.view(np.uint8)


def _encode_int8(rows: NDArray[np.float32]) -> NDArray[np.uint8]:
    low, high = rows.min(axis=1, keepdims=True), rows.max(axis=1, keepdims=True)
    # NumPy's minimum of two zeros may have either sign. Go's is the negative one.
    zero = low[:, 0] == 0
    low[zero, 0] = np.where(np.signbit(rows[zero]).any(axis=1), -0.0, 0.0)
    span = high - low
    codes = rows - low
    codes *= np.float32(255) / (span + _RANGE_EPSILON)
    grid = np.hstack([span / np.float32(255), low]).astype("<f4")
    return np.hstack([np.rint(codes, out=codes).astype(np.uint8), grid.view(np.uint8)])


def _grid(packed: NDArray[np.uint8]) -> tuple[NDArray[np.float32], NDArray[np.float32]]:
    grid = packed[:, -_GRID_BYTES:].copy().view("<f4")
    return grid[:, :1], grid[:, 1:]


def _finite(format: Format, packed: NDArray[np.uint8]) -> NDArray[np.bool_]:
    """For each row, whether all its weights are finite."""
    if format is Format.INT8:
        scale, bias = _grid(packed)
        finite = np.isfinite(np.float32(255) * scale + bias)
    elif format is Format.FP32:
        finite = np.isfinite(packed.view("<f4"))
    else:
        exponent = 0x7C00 if format is Format.FP16 else 0x7F80
        finite = packed.view("<u2") & exponent != exponent
    return np.asarray(finite.all(axis=1))
