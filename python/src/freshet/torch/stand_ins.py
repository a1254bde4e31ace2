"""Modules that hold no weights, and look their rows up in a region."""

from typing import Any, NoReturn, Self

import torch
from torch import nn
from torch.nn import functional

from freshet.errors import FreshetError
from freshet.reader import Reader

#: The functions that compute a plain embedding's output.
_PLAIN_FORWARDS = (nn.Embedding.forward, nn.EmbeddingBag.forward)


class _NoWeightError(FreshetError, AttributeError):
    """It is an AttributeError too, so that hasattr works in code that goes through all of a model's modules."""


class _SharedReader:
    """Lets a ranker be copied, as to refresh one copy while another serves. Both then use the same connections."""

    def __init__(self, reader: Reader, table: str) -> None:
        self.reader, self._table = reader, table

    def __deepcopy__(self, memo: object) -> Self:
        return self

    def __reduce__(self) -> NoReturn:
        raise TypeError(
            f"the stand-in for table {self._table!r} has a freshet.Reader, which cannot be pickled: "
            "save the ranker's state_dict, and make the stand-ins in each process"
        )


class _StandIn(nn.Module):
    #: Has no elements. Casting the model casts it, and rows take its type.
    _sample: torch.Tensor

    def __init__(
        self,
        reader: Reader,
        table: str,
        *,
        num_embeddings: int | None = None,
        embedding_dim: int | None = None,
        padding_idx: int | None = None,
        max_norm: float | None = None,
        norm_type: float = 2.0,
        scale_grad_by_freq: bool = False,
        sparse: bool = False,
        device: torch.device | str | None = None,
        dtype: torch.dtype | None = None,
    ) -> None:
        super().__init__()
        known = reader.table(table)
        if known.dense:
            raise ValueError(f"table {table!r} is dense: use load_dense")
        if embedding_dim not in (None, known.dimension):
            raise ValueError(
                f"table {table!r} has dimension {known.dimension}, not {embedding_dim}: name another table"
            )
        if padding_idx is not None and num_embeddings is not None:
            if not -num_embeddings <= padding_idx < num_embeddings:
                raise ValueError(f"padding_idx of table {table!r} is {padding_idx}: give one within num_embeddings")
            padding_idx %= num_embeddings
        self.table, self._shared = table, _SharedReader(reader, table)
        self.num_embeddings, self.embedding_dim = num_embeddings, known.dimension
        self.padding_idx, self.max_norm, self.norm_type = padding_idx, max_norm, norm_type
        self.scale_grad_by_freq, self.sparse = scale_grad_by_freq, sparse  # These change only gradients.
        self.register_buffer("_sample", torch.empty(0, device=device, dtype=dtype), persistent=False)

    @property
    def reader(self) -> Reader:
        return self._shared.reader

    @reader.setter
    def reader(self, reader: Reader) -> None:
        self._shared = _SharedReader(reader, self.table)

    def __getattr__(self, name: str) -> Any:
        if name == "weight":
            raise _NoWeightError(
                f"the stand-in for table {self.table!r} has no weight: call it with the ids whose rows you need"
            )
        return super().__getattr__(name)

    def extra_repr(self) -> str:
        return f"{self.table!r}, {self.embedding_dim}"

    def _look_up(self, input: torch.Tensor) -> tuple[torch.Tensor, torch.Tensor, torch.Tensor]:
        """Returns the distinct ids, the place of each input among them, and their rows."""
        is_exporting = getattr(torch.compiler, "is_exporting", lambda: False)  # since PyTorch 2.7
        if torch.jit.is_tracing() or is_exporting():  # type: ignore[attr-defined, no-untyped-call]
            raise RuntimeError(
                f"a trace would keep this lookup's rows of table {self.table!r} for all ids, and so would an export: "
                "use torch.compile instead"
            )
        ids, places = torch.unique(input, return_inverse=True)
        return ids, places, self._fetch(ids)

    @torch.compiler.disable  # type: ignore[untyped-decorator]  # A lookup cannot be traced.
    def _fetch(self, ids: torch.Tensor) -> torch.Tensor:
        if self.num_embeddings is not None and len(ids):
            least, greatest = int(ids[0]), int(ids[-1])
            if least < 0 or greatest >= self.num_embeddings:
                raise IndexError(
                    f"got ids from {least} to {greatest}, and table {self.table!r} has {self.num_embeddings} rows: "
                    "leave num_embeddings out to get zeros for other ids"
                )
        return torch.from_numpy(self.reader.lookup(self.table, ids).weights()).to(ids.device, self._sample.dtype)


class Embedding(_StandIn):
    """Stands in for nn.Embedding. Give it the trainer's options, or let stand_in copy them.

    A row that was never published is zeros. With num_embeddings, an id outside that range is an IndexError.
    """

    def forward(self, input: torch.Tensor) -> torch.Tensor:
        if input.is_nested:
            return torch.nested.nested_tensor_from_jagged(self.forward(input.values()), _offsets(input, self.table))
        _, places, rows = self._look_up(input)
        # A step can take a row past max_norm, and it is published so.
        return functional.embedding(places, rows, max_norm=self.max_norm, norm_type=self.norm_type)


class EmbeddingBag(_StandIn):
    """Stands in for nn.EmbeddingBag. It has the options of Embedding too, and needs num_embeddings to resolve a
    negative padding_idx.
    """

    def __init__(
        self, reader: Reader, table: str, *, mode: str = "mean", include_last_offset: bool = False, **options: Any
    ) -> None:
        super().__init__(reader, table, **options)
        if mode not in ("sum", "mean", "max"):
            raise ValueError(f"mode of table {table!r} is {mode!r}: give 'sum', 'mean' or 'max'")
        if self.padding_idx is not None and self.padding_idx < 0:
            raise ValueError(
                f"padding_idx of table {table!r} is {self.padding_idx}, which counts from the end: "
                "give the trainer's num_embeddings too"
            )
        self.mode, self.include_last_offset = mode, include_last_offset

    def forward(
        self, input: torch.Tensor, offsets: torch.Tensor | None = None, per_sample_weights: torch.Tensor | None = None
    ) -> torch.Tensor:
        include_last_offset = self.include_last_offset
        if input.is_nested:
            offsets, include_last_offset = _offsets(input, self.table), True
            input = input.values()
            per_sample_weights = None if per_sample_weights is None else per_sample_weights.values()
        ids, places, rows = self._look_up(input)
        if per_sample_weights is not None:  # TorchRec's kernels weigh rows of 16 bits in float32.
            rows = rows.to(torch.promote_types(rows.dtype, per_sample_weights.dtype))
        return functional.embedding_bag(
            places,
            rows,
            offsets,
            max_norm=self.max_norm,
            norm_type=self.norm_type,
            mode=self.mode,
            per_sample_weights=per_sample_weights,
            include_last_offset=include_last_offset,
            padding_idx=self._place_of_padding(ids),
        )

    def _place_of_padding(self, ids: torch.Tensor) -> int | None:
        if self.padding_idx is None:
            return None
        as_int64 = (int(self.padding_idx) + 2**63) % 2**64 - 2**63  # A tensor has ids from 2**63 up as negative.
        places = (ids.long() == as_int64).nonzero()
        return int(places[0]) if len(places) else None


def _offsets(nested: Any, table: str) -> torch.Tensor:
    if nested.layout != torch.jagged or not nested.is_contiguous():
        raise ValueError(f"the ids for table {table!r} are nested: give them layout=torch.jagged, with no gaps")
    offsets: torch.Tensor = nested.offsets()
    return offsets


def stand_in(reader: Reader, table: str, module: nn.Embedding | nn.EmbeddingBag) -> Embedding | EmbeddingBag:
    """Returns a stand-in with all the options of a module built as the trainer's, which may be on the meta device."""
    if type(module).forward not in _PLAIN_FORWARDS or module._forward_hooks or module._forward_pre_hooks:
        raise ValueError(
            f"the {type(module).__name__} for table {table!r} has a forward pass or hooks of its own, which a stand-in "
            "would not run: give a plain nn.Embedding or nn.EmbeddingBag, and do the rest in a module around it"
        )
    names = "num_embeddings", "embedding_dim", "padding_idx", "max_norm", "norm_type"
    options = {name: getattr(module, name) for name in names}
    options["dtype"] = module.weight.dtype
    if isinstance(module, nn.Embedding):
        return Embedding(reader, table, **options)
    return EmbeddingBag(reader, table, mode=module.mode, include_last_offset=module.include_last_offset, **options)
