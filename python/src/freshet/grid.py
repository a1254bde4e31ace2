"""Rounds rows to multiples of a power of two, to the same bits as the Go client. docs/api.md states the rule.

The bits below that step are mostly noise, and a link that need not carry them carries several times as many rows.
"""

import math
from dataclasses import dataclass, field
from typing import Self

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Array, Ids, as_ids
from freshet.formats import Format, as_matrix, encode, encode_blocks
from freshet.v1 import directory_pb2

#: Each format's smallest positive value, and its largest.
_SMALLEST = {Format.FP32: 2.0**-149, Format.FP16: 2.0**-24, Format.BF16: 2.0**-133}
_LARGEST = {Format.FP32: (2 - 2.0**-23) * 2.0**127, Format.FP16: 65504.0, Format.BF16: (2 - 2.0**-7) * 2.0**127}
_GOLDEN_RATIO = np.uint64(0x9E3779B97F4A7C15)


@dataclass(frozen=True)
class Grid:
    """What a publisher rounds a table's weights to. Grid() does not round."""

    #: A power of two, or zero. No row gets a coarser step, so a published weight is within half of it
    #: from the true one, besides the format's own rounding.
    step: float = 0.0
    #: The share of the rows, from 0 up to but not including 1, that get half of step.
    finer_share: float = 0.0
    #: The table's rows expire. So publish each row that is trained, even if it rounds to the bytes that it had.
    has_ttl: bool = field(default=False, compare=False, repr=False)

    def __post_init__(self) -> None:
        if self.step != 0 and not (math.frexp(self.step)[0] == 0.5 and self.step < 2.0**128):
            raise ValueError(f"step is {self.step}: give a power of two such as 2**-10, or 0 for no rounding")
        if not 0 <= self.finer_share < 1:
            raise ValueError(f"finer_share is {self.finer_share}: give a number from 0 up to but not including 1")

    @classmethod
    def told(cls, message: directory_pb2.Grid) -> Self:
        """The grid that an origin node gave. One that is not valid is taken for exact, which is always safe."""
        try:
            return cls(message.step, message.finer_share, message.has_ttl)
        except ValueError:
            return cls(has_ttl=message.has_ttl)

    @property
    def exact(self) -> bool:
        return self.step == 0

    def encode(self, format: Format, ids: Array, weights: Array) -> NDArray[np.uint8]:
        """As freshet.encode, for rows of a table that has this grid. These are the bytes that a Publisher publishes."""
        if self.exact or format is Format.INT8:
            return encode(format, weights)
        with np.errstate(all="ignore"):
            rows, checked = as_matrix(weights), as_ids(ids)
            if len(checked) != len(rows):
                raise ValueError(f"got {len(rows)} rows for {len(checked)} ids: give one row for each id")
            squares = np.einsum("ij,ij->i", rows, rows)
            steps = self._row_steps(format, checked, rows, squares)
            limits, suspect = _overflow_limits(steps, squares, _LARGEST[format])

        def rounded_block(block: slice) -> NDArray[np.float32]:
            rounded = _round_to_multiples(rows[block], steps[block])
            if suspect[block].any():
                huge = suspect[block, np.newaxis] & (np.abs(rows[block]) > limits[block, np.newaxis])
                np.copyto(rounded, rows[block], where=huge)
            return rounded

        return encode_blocks(format, rows.shape, rounded_block)

    def _row_steps(
        self, format: Format, ids: Ids, rows: NDArray[np.float32], squares: NDArray[np.float32]
    ) -> NDArray[np.float64]:
        finer = (ids * _GOLDEN_RATIO >> np.uint64(32)) / 2.0**32 < self.finer_share
        steps = np.where(finer, self.step / 2, self.step)
        # A sum in float32 depends on its order, so it only picks out the rows that are surely large enough
        # for their step. The margin covers its errors, unless it overflows or nears the subnormals.
        margin = 4
        enough = np.maximum(margin * rows.shape[1] * (2 * steps) ** 2, 2.0**-100)
        doubtful = np.flatnonzero(~(np.isfinite(squares) & (squares > enough)))
        steps[doubtful] = np.minimum(steps[doubtful], _half_rms(rows[doubtful]))
        return np.maximum(steps, _SMALLEST[format])


def _half_rms(rows: NDArray[np.float32]) -> NDArray[np.float64]:
    """For each row, the largest power of two that is at most half of its root mean square.

    It is infinite, and so limits nothing, if all weights are zero or one is not finite. Each weight is first truncated
    to a whole number of units, of which the largest has 16 bits' worth. Their squares add up exactly, in any order.
    """
    peak = np.abs(rows).max(axis=1)
    unit = np.ldexp(1.0, np.frexp(peak)[1] - 16)
    units = (rows / unit[:, np.newaxis]).astype(np.int64)
    mean_square = np.einsum("ij,ij->i", units, units) // rows.shape[1]
    log2_mean_square = np.frexp(mean_square)[1] - 1
    return np.where((peak > 0) & np.isfinite(peak), np.ldexp(unit, log2_mean_square // 2 - 1), np.inf)


def _round_to_multiples(rows: NDArray[np.float32], steps: NDArray[np.float64]) -> NDArray[np.float32]:
    """Ties go to the even multiple. Dividing and multiplying by a power of two lose nothing that matters."""
    # A process may flush subnormals to zero, and a step of zero would give NaN.
    is_normal = steps.min(initial=1) >= np.finfo(np.float32).smallest_normal
    column = (steps.astype(np.float32) if is_normal else steps)[:, np.newaxis]
    rounded = rows / column
    np.rint(rounded, out=rounded)
    rounded *= column
    narrow: NDArray[np.float32] = rounded.astype(np.float32, copy=False)
    narrow += np.float32(0)  # turns negative zero into zero
    return narrow


def _overflow_limits(
    steps: NDArray[np.float64], squares: NDArray[np.float32], largest: float
) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
    """For each row, the magnitude above which rounding may overflow, and whether any of its weights may be that large.

    Such weights are left as they are. They lie beyond the last multiple that the format holds, or so many steps
    from zero that they are multiples already.
    """
    limits = np.minimum(2.0**64 * steps, np.floor(largest / steps) * steps)
    return limits, ~(np.maximum(squares, 2.0**-100) < (limits / 4) ** 2)
