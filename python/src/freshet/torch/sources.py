"""A model's weights, as a mirror reads them."""

from collections.abc import Callable

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn

from freshet.arrays import Positions, as_numpy
from freshet.changes import Changes, Revision
from freshet.table import MAX_LAYER_BYTES, Table


class Matrix:
    """An embedding table, or a shard of one. It is asked for each time, since a module may replace its weight."""

    def __init__(self, weight: Callable[[], torch.Tensor], first_id: int = 0) -> None:
        self._weight = weight
        self.first_id = first_id
        self.rows, self.dimension = weight().shape

    def read(self, rows: Positions) -> NDArray[np.float32]:
        weight = self._weight().detach()
        return as_numpy(weight.index_select(0, torch.from_numpy(rows).to(weight.device)))

    def revision(self) -> Revision:
        # The last one is held until now, or a weight that is replaced or computed could get its address.
        self._last = self._weight().detach()
        return Revision(self._last.data_ptr(), self._last._version)  # autograd counts every edit in place


class Layers:
    """A module's dense weights as the one row 0, so that hosts swap them all together."""

    first_id, rows = 0, 1

    def __init__(self, module: nn.Module) -> None:
        self._module = module
        self.dimension = sum(tensor.numel() for tensor in dense_tensors(module))

    def read(self, rows: Positions) -> NDArray[np.float32]:
        return np.concatenate([as_numpy(tensor).ravel() for tensor in dense_tensors(self._module)])[np.newaxis]

    def revision(self) -> Revision:
        """Layers are compared in every round, since not all their edits are counted."""
        return Revision(0, 0)


def track_layers(table: Table, module: nn.Module) -> Changes:
    layers = Layers(module)
    if layers.dimension == 0 or table.format.width(layers.dimension) > MAX_LAYER_BYTES:
        raise ValueError(
            f"table {table.name!r} is dense, and its module has {layers.dimension} weights outside embeddings: "
            "give each dense table a module with some, and at most 64 MiB"
        )
    return Changes(table, layers)


def dense_tensors(module: nn.Module) -> list[torch.Tensor]:
    """The floating-point tensors of a module's state dict, apart from those of embeddings.

    They are in the order of their names, in which `freshet import` joins them too.
    """
    named = {
        f"{path}.{name}" if path else name: tensor
        for path, part in module.named_modules()
        if not isinstance(part, nn.Embedding | nn.EmbeddingBag)
        for name, tensor in (*part.named_parameters(recurse=False), *part.named_buffers(recurse=False))
        if tensor.is_floating_point() and name not in part._non_persistent_buffers_set
    }
    return [named[name] for name in sorted(named)]
