"""Modules that hold no weights, and look their rows up in a region."""

import contextlib
import functools
import time
from collections.abc import Sequence

import torch
from torch import nn
from torch.nn import functional

from freshet.errors import FreshetError
from freshet.reader import Reader
from freshet.torch.layout import LAYOUT_ID, Layout, seals_id, seals_in

#: How long load_dense waits for a seal that its weights have overtaken, and how often it looks.
_SEAL_PATIENCE, _SEAL_PAUSE = 5.0, 0.02


class _StandIn(nn.Module):
    #: Has no elements. Casting the model casts it, and rows take its type.
    _sample: torch.Tensor

    def __init__(self, reader: Reader, table: str, *, max_norm: float | None = None, norm_type: float = 2.0) -> None:
        super().__init__()
        self.max_norm, self.norm_type = max_norm, norm_type
        if reader.table(table).dense:
            raise ValueError(f"table {table!r} is dense: use load_dense")
        self.reader, self.table, self.embedding_dim = reader, table, reader.table(table).dimension
        self.register_buffer("_sample", torch.empty(0), persistent=False)

    def extra_repr(self) -> str:
        return f"{self.table!r}, {self.embedding_dim}"

    @torch.compiler.disable  # type: ignore[untyped-decorator]  # A lookup cannot be traced.
    def _fetch(self, ids: torch.Tensor) -> torch.Tensor:
        if torch.jit.is_tracing():  # type: ignore[attr-defined, no-untyped-call]
            raise RuntimeError("a trace would keep this lookup's rows for all ids: use torch.compile instead")
        return torch.from_numpy(self.reader.lookup(self.table, ids).weights()).to(ids.device, self._sample.dtype)


class Embedding(_StandIn):
    """Stands in for nn.Embedding. A row that was never published is zeros.

    Give it the trainer's max_norm and norm_type. A step can take a row past that norm, and it is published so.
    """

    def forward(self, input: torch.Tensor) -> torch.Tensor:
        ids, places = torch.unique(input, return_inverse=True)
        return functional.embedding(places, self._fetch(ids), max_norm=self.max_norm, norm_type=self.norm_type)


class EmbeddingBag(_StandIn):
    """Stands in for nn.EmbeddingBag, with the same arguments. A row that was never published is zeros.

    It has the options that affect a forward pass: give it the same as the trainer's.
    padding_idx is an id: it does not count from the end when negative, since a table has no end.
    """

    def __init__(
        self,
        reader: Reader,
        table: str,
        *,
        max_norm: float | None = None,
        norm_type: float = 2.0,
        mode: str = "mean",
        include_last_offset: bool = False,
        padding_idx: int | None = None,
    ) -> None:
        super().__init__(reader, table, max_norm=max_norm, norm_type=norm_type)
        self.mode, self.include_last_offset, self.padding_idx = mode, include_last_offset, padding_idx

    def forward(
        self, input: torch.Tensor, offsets: torch.Tensor | None = None, per_sample_weights: torch.Tensor | None = None
    ) -> torch.Tensor:
        ids, places = torch.unique(input, return_inverse=True)
        padding = [] if self.padding_idx is None else (ids == self.padding_idx).nonzero().flatten().tolist()
        return functional.embedding_bag(
            places,
            self._fetch(ids),
            offsets,
            max_norm=self.max_norm,
            norm_type=self.norm_type,
            mode=self.mode,
            per_sample_weights=per_sample_weights,
            include_last_offset=self.include_last_offset,
            padding_idx=padding[0] if padding else None,
        )


def load_dense(reader: Reader, table: str, module: nn.Module) -> int:
    """Copies into a module the dense weights of one like it, mirrored or imported, and returns their version.

    Call it as often as they should be fresh, but not while another thread runs the module.
    If it raises, the module is as it was.
    """
    layout = Layout(module)
    layout.check("the module")
    rows, tensors = reader.lookup(table, [0]), layout.tensors
    if not rows.found[0]:
        raise FreshetError(f"the region has no weights of table {table!r} yet: try again once a trainer has published")
    weights, sizes = torch.from_numpy(rows.weights()[0]), [tensor.numel() for tensor in tensors]
    if len(weights) != sum(sizes):
        raise ValueError(
            f"table {table!r} has {len(weights)} weights, and the module {sum(sizes)}: build it as the trainer does, "
            "with a freshet.torch.Embedding or EmbeddingBag for each embedding that has a table of its own"
        )
    described = reader.lookup(table, [LAYOUT_ID])
    matches = layout.matches(described.weights()[0] if described.found[0] else None)
    if matches is False:
        raise ValueError(
            f"table {table!r} has the weights of a module whose tensors have other names or shapes, or whose integer "
            "buffers have other values: build it as the trainer does"
        )
    seal = layout.seal(rows.values[0])
    if matches:
        _wait_for_seal(reader, table, seal)
    elif not _has_seal(reader, table, seal):  # While a table changes size, that row may be for the other weights.
        raise FreshetError(
            f"the region has no weights of table {table!r} yet whose layout it knows: try again. If this lasts, they "
            "were published as plain numbers, or imported by an earlier release: mirror or import the module with "
            "those same weights"
        )
    _copy_all_or_none(tensors, torch.split(weights, sizes))
    return int(rows.versions[0])


def _has_seal(reader: Reader, table: str, seal: bytes) -> bool:
    id = seals_id(reader.table(table), len(reader._routes.places))
    return seal in seals_in(reader.lookup(table, [id]).weights()[0])


def _wait_for_seal(reader: Reader, table: str, seal: bytes) -> None:
    deadline = time.monotonic() + min(reader.timeout, _SEAL_PATIENCE)
    while not _has_seal(reader, table, seal):
        if time.monotonic() > deadline:
            raise FreshetError(
                f"the region has weights of table {table!r} whose layout it does not know yet: try again. If this "
                "lasts, they were published as plain numbers, or by an earlier release: mirror or import the module"
            )
        time.sleep(_SEAL_PAUSE)


@torch.no_grad()
def _copy_all_or_none(tensors: Sequence[torch.Tensor], pieces: Sequence[torch.Tensor]) -> None:
    """Tensors that share memory, or are expanded, cannot hold all weights. Only writing them shows whether they can."""
    wanted = [piece.view(tensor.shape).to(tensor) for tensor, piece in zip(tensors, pieces, strict=True)]
    with contextlib.ExitStack() as undo:
        for tensor, values in zip(tensors, wanted, strict=True):
            before = tensor.clone()
            tensor.copy_(values)
            undo.callback(tensor.copy_, before)
        if not all(map(functools.partial(torch.allclose, rtol=0, atol=0, equal_nan=True), tensors, wanted)):
            raise ValueError("some of the module's tensors share memory: build it as the trainer does")
        undo.pop_all()
