"""A few numbers that stand for a tensor, by which a ranker compares a buffer that does not travel with its trainer's.

A digest would not do for floating-point values: a table of sines differs in its last bits between two devices, and
after a cast. So a sketch has sums of the values under fixed random factors. Rounding hardly moves those.
"""

import math
from typing import Any, TypeAlias

import numpy as np
import torch
import xxhash
from numpy.typing import NDArray

#: It survives JSON unchanged.
Sketch: TypeAlias = dict[str, Any]

#: Value i goes to the sum i % _SUMS, so a tensor that has no more values than this is compared value by value.
_SUMS = 8
#: A mask's -1e9 is an infinity in float16. So values are summed as cut off at each limit that both types can hold.
_LIMITS = 6e4, 3e38
#: How far two devices may disagree. A sine at position 5,000 has 5,000 times the error of its frequency.
_LEAST_ROUNDING = 2.0**-13
#: So many values are widened at a time.
_CHUNK = 1 << 18


def sketch_of(tensor: torch.Tensor) -> Sketch:
    sketch: Sketch = {"shape": list(tensor.shape)}
    if not (tensor.is_floating_point() or tensor.is_complex()):
        return sketch | {"digest": xxhash.xxh3_64_hexdigest(tensor.to("cpu", torch.long, copy=True).numpy().tobytes())}
    kind = torch.finfo(tensor.dtype)
    limits = [min(_LIMITS[0], kind.max), *(limit for limit in _LIMITS[1:] if limit <= kind.max)]
    sums, squares = np.zeros((2, len(limits), _SUMS))
    generator, has_large_values = np.random.PCG64(0), False
    for chunk in tensor.detach().reshape(-1).split(_CHUNK):  # type: ignore[no-untyped-call]
        wide = chunk.to("cpu", torch.complex128 if tensor.is_complex() else torch.float64, copy=True)
        values = wide.numpy().view(np.float64)
        values = np.pad(values, (0, -len(values) % _SUMS))
        factors = _factors(generator, len(values))
        has_large_values |= not (np.abs(values) <= _LIMITS[0]).all()
        for index, limit in enumerate(limits):
            terms = (np.nan_to_num(values.clip(-limit, limit), nan=limit / 3) * factors).reshape(-1, _SUMS)
            sums[index] += terms.sum(0)
            squares[index] += np.square(terms).sum(0)
    underflow = kind.tiny * kind.eps * math.sqrt(max(tensor.numel(), _SUMS))
    slack = 2 * max(kind.eps, _LEAST_ROUNDING) * np.sqrt(squares) + underflow
    needed = slice(None if has_large_values else 1)
    return sketch | {"sums": _short(sums[needed]), "slack": _short(slack[needed])}


def are_alike(ours: Sketch, theirs: Sketch) -> bool:
    """Whether the tensors differ by no more than the coarser one's rounding. Integers must be equal."""
    if "sums" not in ours or "sums" not in theirs or ours["shape"] != theirs["shape"]:
        return ours == theirs
    at_each_limit = zip(ours["sums"], theirs["sums"], ours["slack"], theirs["slack"], strict=False)
    return all((abs(np.subtract(one, other)) <= np.maximum(*slacks)).all() for one, other, *slacks in at_each_limit)


def _short(rows: NDArray[np.float64]) -> list[list[float]]:
    return [[float(f"{number:.7g}") for number in row] for row in rows]


def _factors(generator: np.random.PCG64, count: int) -> NDArray[np.float64]:
    """From 1 to 2, with either sign. NumPy promises that this generator's raw bits never change."""
    uniform = (generator.random_raw(count) >> np.uint64(11)) * 2.0**-52 - 1
    factors: NDArray[np.float64] = uniform + np.copysign(1, uniform)
    return factors
