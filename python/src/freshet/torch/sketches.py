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


def sketch_of(tensor: torch.Tensor) -> Sketch:
    sketch: Sketch = {"shape": list(tensor.shape)}
    if not (tensor.is_floating_point() or tensor.is_complex()):
        return sketch | {"digest": xxhash.xxh3_64_hexdigest(tensor.to("cpu", torch.long, copy=True).numpy().tobytes())}
    kind = torch.finfo(tensor.dtype)
    values = tensor.detach().to("cpu", torch.complex128 if tensor.is_complex() else torch.float64, copy=True).numpy()
    values = np.ascontiguousarray(values).ravel().view(np.float64)
    values = np.pad(values, (0, -len(values) % _SUMS))
    factors = _factors(len(values))
    sums, norms = [], []
    for limit in (limit for limit in _LIMITS if limit <= kind.max):
        terms = (np.nan_to_num(values.clip(-limit, limit), nan=limit / 3) * factors).reshape(-1, _SUMS)
        sums.append(terms.sum(0).tolist())
        norms.append(np.linalg.norm(terms, axis=0).tolist())
        if (np.abs(values) <= limit).all():
            break
    underflow = kind.tiny * kind.eps * math.sqrt(len(values))
    slack = 2 * max(kind.eps, _LEAST_ROUNDING) * np.array(norms) + underflow
    return sketch | {"sums": _short(sums), "slack": _short(slack.tolist())}


def are_alike(ours: Sketch, theirs: Sketch) -> bool:
    """Whether the tensors differ by no more than the coarser one's rounding. Integers must be equal."""
    if "sums" not in ours or "sums" not in theirs or ours["shape"] != theirs["shape"]:
        return ours == theirs
    at_each_limit = zip(ours["sums"], theirs["sums"], ours["slack"], theirs["slack"], strict=False)
    return all((abs(np.subtract(one, other)) <= np.maximum(*slacks)).all() for one, other, *slacks in at_each_limit)


def _short(rows: list[list[float]]) -> list[list[float]]:
    return [[float(f"{number:.7g}") for number in row] for row in rows]


def _factors(count: int) -> NDArray[np.float64]:
    """From 1 to 2, with either sign. NumPy promises that this generator's raw bits never change."""
    uniform = (np.random.PCG64(0).random_raw(count) >> np.uint64(11)) * 2.0**-52 - 1
    factors: NDArray[np.float64] = uniform + np.copysign(1, uniform)
    return factors
