"""Takes lists and the arrays of NumPy, PyTorch, JAX and TensorFlow alike, without importing the last three."""

import array
import sys
from collections.abc import Iterator
from typing import Any, TypeAlias

import numpy as np
from numpy.typing import ArrayLike, NDArray

#: A list, a torch tensor on any device, or anything that NumPy makes an array of.
Array: TypeAlias = ArrayLike
Ids: TypeAlias = NDArray[np.uint64]
Positions: TypeAlias = NDArray[np.intp]


def as_numpy(values: Array) -> NDArray[Any]:
    torch = sys.modules.get("torch")
    if torch is not None and isinstance(values, torch.Tensor):
        tensor = values.detach().cpu()
        return np.asarray(tensor.float() if tensor.is_floating_point() else tensor)  # NumPy has no bfloat16
    result = np.asarray(values)
    return result.astype(np.float32) if result.dtype.name == "bfloat16" else result  # as JAX and TensorFlow give it


def as_ids(values: Array) -> Ids:
    """Copies ids. A negative id stands for the unsigned one with the same 64 bits, since torch has only signed ids."""
    ids = as_numpy(values)
    if ids.dtype.kind == "f" and isinstance(values, list | tuple):
        ids = np.asarray(array.array("Q", values))  # NumPy makes floats of a list with both small and huge integers
    if ids.ndim != 1 or (ids.dtype.kind not in "iu" and len(ids) > 0):
        raise TypeError(f"ids are {ids.dtype} of shape {ids.shape}: give a vector of 64-bit integers")
    return ids.astype(np.uint64)


def split(labels: NDArray[np.uint16]) -> Iterator[tuple[int, Positions]]:
    """Yields each label that occurs, with its positions. NumPy sorts 16 bits in linear time."""
    order = np.argsort(labels, kind="stable")
    counts = np.bincount(labels)
    ends = np.cumsum(counts)
    for label in np.flatnonzero(counts).tolist():
        yield label, order[ends[label] - counts[label] : ends[label]]
