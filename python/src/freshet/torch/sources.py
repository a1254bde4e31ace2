"""A model's weights, as a mirror reads them.

torch.export, functional_call and their like put other tensors into a module for a while. So the mirror's thread reads
only tensors that the trainer has found in the module, in one of its own calls to the mirror.
"""

import contextlib
import gc
import operator
from collections.abc import Callable, Collection
from typing import cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch import nn
from torch.nn.utils import parametrizations, parametrize

from freshet.arrays import Positions, as_numpy
from freshet.changes import Changes, Revision
from freshet.table import MAX_LAYER_BYTES, Table
from freshet.torch.layout import Layout, LayoutRow, check_not_a_flat_view, check_not_gathered, check_plain
from freshet.torch.sharing import unmoved
from freshet.torch.stacks import stacks

#: Parametrizations that draw random numbers, or change their own state when they are read.
_UNSTEADY = (nn.modules.dropout._DropoutNd, parametrizations._SpectralNorm)


class Matrix:
    """An embedding table, or a shard of one."""

    def __init__(self, weight: Callable[[], torch.Tensor], first_id: int = 0) -> None:
        self._weight = weight
        self.first_id = first_id
        _, self.dimension = weight().shape

    def count_rows(self) -> int:
        shape = tuple(self._weight().shape)
        if shape[1:] != (self.dimension,):
            raise ValueError(
                f"an embedding of dimension {self.dimension} now has the shape {shape}: give it a new table"
            )
        return shape[0]

    def read(self, rows: Positions) -> NDArray[np.float32]:
        weight = self._weight().detach()
        with unmoved(weight):
            copy = weight.index_select(0, torch.from_numpy(rows).to(weight.device))
        return as_numpy(copy)

    def revision(self) -> Revision:
        # The last one is held until now, or a weight that is replaced or computed could get its address.
        self._last = self._weight().detach()
        return Revision(self._last.data_ptr(), _edits(self._last))

    def pin(self) -> None:
        pass

    def needs_pinning(self) -> bool:
        return False


class EmbeddingRows(Matrix):
    """The rows of an nn.Embedding or nn.EmbeddingBag, which may be pruned or extended at any time."""

    def __init__(self, table: str, module: nn.Embedding | nn.EmbeddingBag) -> None:
        self._module, self._what = module, f"the module for table {table!r}"
        _check_embedding(module, self._what)
        check_plain(module.weight, f"the weight of {self._what}")
        if module.weight.dim() != 2 or not module.weight.is_floating_point():
            raise ValueError(
                f"the weight of {self._what} is not a floating-point matrix: mirror a module that has its whole rows"
            )
        _check_not_summoned(module, self._what)
        self._refusal: ValueError | None = None
        self._state: list[tuple[torch.Tensor, int]] = [(tensor, _edits(tensor)) for tensor in Layout(module).state()]
        self.pin()
        super().__init__(lambda: self._pinned)

    def pin(self) -> None:
        try:
            _check_embedding(self._module, self._what)
            if not _are_the_same(Layout(self._module).state(), [tensor for tensor, _ in self._state]):
                _check_not_summoned(self._module, self._what)
        except ValueError as error:
            self._refusal = error
        else:
            self._pinned = _weight_of(self._module)
            self._state = [(tensor, _edits(tensor)) for tensor in Layout(self._module).state()]

    def needs_pinning(self) -> bool:
        state, pinned = Layout(self._module).state(), self._state
        return not _are_the_same(state, [tensor for tensor, _ in pinned]) or any(
            tensor is not self._pinned and _edits(tensor) != edits for tensor, edits in pinned
        )

    def count_rows(self) -> int:
        if self._refusal:
            raise self._refusal
        check_plain(self._pinned, f"the weight of {self._what}")
        return super().count_rows()


class Layers:
    """A module's dense weights as the one row 0, so that hosts swap them all together."""

    first_id = 0

    def __init__(self, table: str, module: nn.Module, mirrored: Collection[nn.Module]) -> None:
        self._table, self._module, self._mirrored = table, module, mirrored
        self.layout = Layout(module, mirrored)
        self.layout.check(f"the module for table {table!r}")
        self.dimension = self.layout.size
        self._shapes, self._digest = [tensor.shape for tensor in self.layout.tensors], self.layout.digest

    def count_rows(self) -> int:
        """It is each snapshot that is checked."""
        return 1

    def read(self, rows: Positions) -> NDArray[np.float32]:
        return self.snapshot().read()

    def snapshot(self) -> "LayersSnapshot":
        return LayersSnapshot(self)

    def revision(self) -> Revision:
        tensors = self._look().tensors
        return Revision(tuple(tensor.data_ptr() for tensor in tensors), sum(map(_edits, tensors)))

    def pin(self) -> None:
        pass

    def needs_pinning(self) -> bool:
        return False

    def _look(self) -> Layout:
        return Layout(self._module, self._mirrored)


class LayersSnapshot:
    """Copies of a module's tensors. NumPy sees only these, since a tensor that it has seen can never be resized."""

    def __init__(self, layers: Layers) -> None:
        self._layers, self._layout = layers, layers._look()
        self._copies = [tensor.detach().clone() for tensor in self._layout.tensors]

    def read(self) -> NDArray[np.float32]:
        layers = self._layers
        check_not_gathered(layers._module, f"the module for table {layers._table!r}")
        for tensor, copy in zip(self._layout.tensors, self._copies, strict=True):
            check_not_a_flat_view(tensor, f"the module for table {layers._table!r}")
            check_plain(copy, f"a tensor of the module for table {layers._table!r}")
        if [copy.shape for copy in self._copies] != layers._shapes or self._layout.digest != layers._digest:
            raise ValueError(
                f"the module for table {layers._table!r} has gained, lost or reshaped a tensor, or changed an integer "
                "buffer, which a layer cannot carry: attach a new mirror, and register with persistent=False "
                "any buffer that rankers do not need"
            )
        return np.concatenate([as_numpy(copy).ravel() for copy in self._copies])[np.newaxis]

    def has_the_parameters(self) -> bool:
        # A scripted module's parameters may be plain tensors.
        return self._has(lambda tensor: isinstance(tensor, nn.Parameter) or tensor.requires_grad)

    def is_current(self) -> bool:
        return self._has(lambda _: True)

    def _has(self, counts: Callable[[torch.Tensor], bool]) -> bool:
        now = self._layers._look().tensors
        return len(now) == len(self._copies) and all(
            tensor is ours and _is_equal(ours.detach(), copy)
            for tensor, ours, copy in zip(now, self._layout.tensors, self._copies, strict=True)
            if counts(ours)
        )


def _are_the_same(some: list[torch.Tensor], others: list[torch.Tensor]) -> bool:
    return len(some) == len(others) and all(map(operator.is_, some, others))


def _is_equal(tensor: torch.Tensor, copy: torch.Tensor) -> bool:
    """NaN equals itself here, so that a model which has diverged is read, and refused."""
    with unmoved(tensor):
        return tensor.shape == copy.shape and torch.allclose(tensor, copy.to(tensor), rtol=0, atol=0, equal_nan=True)


def track_layers(table: Table, module: nn.Module, mirrored: Collection[nn.Module] = ()) -> tuple[Changes, LayoutRow]:
    """Returns the layers' changes, and the row that describes them. The embeddings in mirrored are left out."""
    layers = Layers(table.name, module, mirrored)
    if layers.dimension == 0 or table.format.width(layers.dimension) > MAX_LAYER_BYTES:
        raise ValueError(
            f"table {table.name!r} is dense, and its module has {layers.dimension} weights: give each dense table a "
            "module with some, and at most 64 MiB. An embedding inside it counts, unless it has a table of its own"
        )
    return Changes(table, layers), LayoutRow(table, layers.layout, layers.snapshot())


def track_embedding(table: Table, module: nn.Embedding | nn.EmbeddingBag) -> Changes:
    return Changes(table, EmbeddingRows(table.name, module))


def _weight_of(module: nn.Embedding | nn.EmbeddingBag) -> torch.Tensor:
    """module.weight would go through parametrize.cached(), whose cache all threads share, and leave a stale entry."""
    if not parametrize.is_parametrized(module, "weight"):
        return module.weight
    with torch.no_grad(), contextlib.ExitStack() as exact:  # The trainer may call from inside autocast.
        for device in {tensor.device.type for tensor in Layout(module).state()}:
            if torch.amp.is_autocast_available(device):
                exact.enter_context(torch.autocast(device, enabled=False))
        return cast(torch.Tensor, module.get_submodule("parametrizations.weight")())


def _check_embedding(module: nn.Module, what: str) -> None:
    """Refuses a module whose rows are not, at all times, those of its weight."""
    check_not_gathered(module, what)
    state = Layout(module).names()
    if "weight" not in state and not parametrize.is_parametrized(module, "weight"):
        raise ValueError(
            f"{what} computes its weight only in a forward pass, as with prune or the old weight_norm: "
            "use torch.nn.utils.parametrize"
        )
    if others := [name for name in state if name != "weight" and not name.startswith("parametrizations.weight.")]:
        raise ValueError(
            f"{what} also trains or keeps {others}, which no row would carry: fold them into its weight, "
            "and register with persistent=False any buffer that rankers do not need"
        )
    if parametrize.is_parametrized(module, "weight") and any(isinstance(part, _UNSTEADY) for part in module.modules()):
        raise ValueError(
            f"{what} has another weight each time that it is read, as with dropout or spectral_norm: "
            "apply those to its output"
        )


def _check_not_summoned(module: nn.Module, what: str) -> None:
    """Inside summon_full_params a weight looks whole. Its memory is then freed, and is later there before its values.

    Without use_orig_params, FSDP marks a module alike whether it shards or ignores the weight. Only its records of
    parameters tell, and nothing leads from a module to those. Finding them takes a pass over the heap.
    Not by gc.get_objects: a tuple that another thread is making fails if anything else refers to it.
    """
    marked = [part for part in module.modules() if not getattr(part, "_fsdp_use_orig_params", True)]
    holders = gc.get_referrers(*marked, vars(marked[0]), marked[0]._parameters) if marked else []
    if (
        any(getattr(tensor, "_fsdp_flattened", False) for tensor in Layout(module).state())
        or any(type(holder).__name__ in ("ParamInfo", "SharedParamInfo") for holder in holders)
        or (marked and not any(each is marked[0] for each in holders))  # gc.freeze may hide the records too
    ):
        raise ValueError(f"{what} is sharded by FSDP: list it in ignored_modules, or give a module built apart")


def _edits(tensor: torch.Tensor) -> int:
    """Autograd counts edits in place, apart from those of fused kernels and those through .data."""
    return 0 if tensor.is_inference() else tensor._version


def some_thread_is_loading() -> bool:
    """Whether a checkpoint may be half way in.

    Hooks could tell too, but would be copied and pickled with the model, and miss the end of a load that raises.
    """
    return any(code.co_name == "load_state_dict" for stack in stacks() for code in stack)
