"""Whether a dense table's format and grid keep a module's tensors well enough for it to score as it was trained.

One row carries all of a module's tensors, so in int8 they share one scale, and on a grid one step. A running variance
of 900 then makes the step 3.5, which rounds every weight of the next layer to zero.

The errors are worked out from the rounded weights alone, so a ranker can judge any tower, whoever published it.
`freshet import` applies the same limits before it publishes, in internal/tool/snapshot/lossy.go.
"""

from collections.abc import Iterable, Mapping

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from freshet.formats import Format
from freshet.table import Precision, Table

#: How far a step that all tensors share may move a weight, as a share of the size of the weights for the same input.
_WEIGHT_TOLERANCE = 0.1
#: How far rounding may move a running mean, in standard deviations, and a running variance, as a share of itself.
_STATISTIC_TOLERANCE = 0.05
#: A matrix with fewer rows is judged as a whole, since a few weights may all be near zero by chance.
_FEWEST_ROWS = 8
_DTYPES = {Format.FP16: torch.float16, Format.BF16: torch.bfloat16}


def check_rounding(
    table: Table, module: nn.Module, tensors: Mapping[str, torch.Tensor], row: NDArray[np.float32]
) -> None:
    """Raises ValueError if rounding may have changed what a module computes. row has its tensors, rounded, in order."""
    if table.format is Format.FP32 and table.precision is not Precision.FIXED:
        return
    pieces = torch.split(torch.from_numpy(row), [tensor.numel() for tensor in tensors.values()])
    rounded = {name: piece.view(tensors[name].shape) for name, piece in zip(tensors, pieces, strict=True)}
    owners = dict(module.named_modules(remove_duplicate=False))
    shared_error = _shared_step(table, row) / 2
    for name, tensor in tensors.items():
        path, _, leaf = name.rpartition(".")
        variance = rounded.get(name.removesuffix(leaf) + "running_var")
        if leaf in ("running_mean", "running_var") and variance is not None and variance.shape == tensor.shape:
            variance = variance.clamp(min=0) + getattr(owners[path], "eps", 1e-5)
            unit = variance if leaf == "running_var" else variance.sqrt()
            errors = shared_error + _own_errors(table.format, tensor, rounded[name])
            is_harmed = bool((errors > _STATISTIC_TOLERANCE * unit).any())
        elif leaf in owners[path]._parameters:
            # A bias is off by no more than one weight is, at an input of 1.
            is_judged = shared_error > 0 and "bias" not in leaf and tensor.numel() > 0
            is_harmed = is_judged and shared_error > _WEIGHT_TOLERANCE * _smallest_size(rounded[name])
        else:
            # Nothing says what another buffer is for. It may have the edges of buckets, so it must arrive exactly.
            errors = shared_error + _own_errors(table.format, tensor, rounded[name])
            is_harmed = bool(errors.any()) and not torch.equal(rounded[name].to(tensor), tensor)
        if is_harmed:
            how = table.format.name.lower() + (" on a grid" if table.precision is Precision.FIXED else "")
            raise ValueError(
                f"table {table.name!r} is {how}, which is too coarse for the module's {name}, so a ranker would not "
                "score as the trainer does: give the module a table with format fp32 and precision exact"
            )


def check_exact(table: Table, tensors: Iterable[torch.Tensor]) -> None:
    """No limit on the weights bounds the error of a score: an input in the thousands multiplies it by as much."""
    dtypes = {tensor.dtype for tensor in tensors}
    if torch.float64 in dtypes:
        raise ValueError(
            f"the module for table {table.name!r} has a float64 tensor, and rankers would get it as float32, which "
            "moves a Unix time by up to a minute: make it float32, or a constant with persistent=False. Or attach "
            "with round_towers=True, if seven digits are enough"
        )
    keeps_them = table.format is Format.FP32 or dtypes <= {_DTYPES.get(table.format)}
    if not keeps_them or table.precision is Precision.FIXED:
        raise ValueError(
            f"table {table.name!r} would round its module's weights, which can move scores far: give it format fp32 "
            "and no precision. Or attach with round_towers=True, if all the module's inputs are normalised"
        )


def _finest_step(weights: NDArray[np.float32]) -> float:
    """The largest power of two of which all weights are multiples, or zero if all are zero."""
    fractions, exponents = np.frexp(weights[weights != 0])
    digits = (fractions * 2**24).astype(np.int32)
    steps = np.ldexp((digits & -digits).astype(np.float64), exponents - 24)
    return float(steps.min()) if len(steps) else 0.0


def _shared_step(table: Table, row: NDArray[np.float32]) -> float:
    if table.format is Format.INT8:
        return float(row.max() - row.min()) / 255
    if table.precision is not Precision.FIXED:
        return 0.0
    # No grid's step is over half the root mean square. What lies on a far coarser one, as ones and zeros do, is exact.
    step = _finest_step(row)
    return step if step < np.sqrt(np.square(row).mean(dtype=np.float64)) else 0.0


def _own_errors(format: Format, tensor: torch.Tensor, rounded: torch.Tensor) -> torch.Tensor:
    """How far a format of 16 bits may have moved each weight. A tensor of that very type has lost nothing."""
    if format not in _DTYPES or tensor.dtype == _DTYPES[format]:
        return torch.zeros_like(rounded)
    limits = torch.finfo(_DTYPES[format])
    return rounded.abs().clamp(min=limits.smallest_normal) * (limits.eps / 2)


def _smallest_size(weights: torch.Tensor) -> float:
    """The least root mean square of a matrix's columns. Those for an input in the thousands are small, and matter."""
    if weights.dim() == 2 and len(weights) >= _FEWEST_ROWS:
        return float(weights.square().mean(dim=0).min().sqrt())
    return float(weights.square().mean().sqrt())
