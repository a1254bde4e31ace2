"""Modules that hold no weights, and look their rows up in a region."""

from typing import Any

import torch
from torch import nn
from torch.nn import functional

from freshet.errors import FreshetError
from freshet.reader import Reader
from freshet.torch.connections import Connection, reader_named
from freshet.torch.operator import Source, describe, look_up, parse
from freshet.torch.record import Facts, options_of

#: The functions that compute a plain embedding's output.
_PLAIN_FORWARDS = (nn.Embedding.forward, nn.EmbeddingBag.forward)
#: In the order in which PyTorch numbers them.
_MODES = ["sum", "mean", "max"]


class _NoWeightError(FreshetError, AttributeError):
    """It is an AttributeError too, so that hasattr works in code that goes through all of a model's modules."""


class ConnectedModule(nn.Module):
    """A module that reads from a region. Assign to its reader to have it use another."""

    def __init__(self, reader: Reader) -> None:
        super().__init__()
        self.reader = reader

    @property
    def reader(self) -> Reader:
        return reader_named(self._connection.name)

    @reader.setter
    def reader(self, reader: Reader) -> None:
        self._connection = Connection(reader)

    def _facts(self) -> list[tuple[str, Facts]]:
        """Each table that it reads, with what it takes the trainer's module to be."""
        return []

    def _put_facts_in_sources(self) -> None:
        """Lookups carry them, so that they outlast an export."""
        pairs = zip(parse(self._sources), self._facts(), strict=True)
        self._sources: str = describe([source.with_facts(facts) for source, (_, facts) in pairs])


class _StandIn(ConnectedModule):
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
        super().__init__(reader)
        source = Source.find(reader, table, embedding_dim, num_embeddings)
        if padding_idx is not None and num_embeddings is not None:
            if not -num_embeddings <= padding_idx < num_embeddings:
                raise ValueError(f"padding_idx of table {table!r} is {padding_idx}: give one within num_embeddings")
            padding_idx %= num_embeddings
        self.table, self._sources = table, describe([source])
        self.num_embeddings, self.embedding_dim = num_embeddings, source.dimension
        self.padding_idx, self.max_norm, self.norm_type = padding_idx, max_norm, norm_type
        self.scale_grad_by_freq, self.sparse = scale_grad_by_freq, sparse  # These change only gradients.
        self.register_buffer("_sample", torch.empty(0, device=device, dtype=dtype), persistent=False)
        self._put_facts_in_sources()

    def __getattr__(self, name: str) -> Any:
        if name == "weight":
            raise _NoWeightError(
                f"the stand-in for table {self.table!r} has no weight: call it with the ids whose rows you need"
            )
        return super().__getattr__(name)

    def extra_repr(self) -> str:
        return f"{self.table!r}, {self.embedding_dim}"

    def _facts(self) -> list[tuple[str, Facts]]:
        rows = None if self.num_embeddings is None else int(self.num_embeddings)
        return [(self.table, options_of(self) | {"num_embeddings": rows})]

    def _look_up(self, input: torch.Tensor) -> torch.Tensor:
        """Returns a matrix with a row for each id."""
        [rows] = look_up([input.reshape(-1)], self._sources, self._connection.name)
        rows = rows.to(self._sample.dtype)
        if self.max_norm is None:
            return rows
        # A step can take a row past max_norm, and it is published so.
        return functional.embedding(_places(input).flatten(), rows, max_norm=self.max_norm, norm_type=self.norm_type)


class Embedding(_StandIn):
    """Stands in for nn.Embedding. Give it the trainer's options, or let stand_in copy them.

    A row that was never published is zeros. With num_embeddings, an id outside that range is an IndexError.
    """

    def forward(self, input: torch.Tensor) -> torch.Tensor:
        if input.is_nested:
            return torch.nested.nested_tensor_from_jagged(self.forward(input.values()), _offsets(input, self.table))
        return self._look_up(input).view(*input.shape, self.embedding_dim)


class EmbeddingBag(_StandIn):
    """Stands in for nn.EmbeddingBag. It has the options of Embedding too, and needs num_embeddings to resolve a
    negative padding_idx.
    """

    def __init__(
        self, reader: Reader, table: str, *, mode: str = "mean", include_last_offset: bool = False, **options: Any
    ) -> None:
        super().__init__(reader, table, **options)
        if mode not in _MODES:
            raise ValueError(f"mode of table {table!r} is {mode!r}: give 'sum', 'mean' or 'max'")
        if self.padding_idx is not None and self.padding_idx < 0:
            raise ValueError(
                f"padding_idx of table {table!r} is {self.padding_idx}, which counts from the end: "
                "give the trainer's num_embeddings too"
            )
        self.mode, self.include_last_offset = mode, include_last_offset
        self._put_facts_in_sources()

    def forward(
        self, input: torch.Tensor, offsets: torch.Tensor | None = None, per_sample_weights: torch.Tensor | None = None
    ) -> torch.Tensor:
        include_last_offset = self.include_last_offset
        if input.is_nested:
            offsets, include_last_offset = _offsets(input, self.table), True
            input = input.values()
            per_sample_weights = None if per_sample_weights is None else per_sample_weights.values()
        rows, places = self._look_up(input), _places(input)
        if per_sample_weights is not None:  # TorchRec's kernels weigh rows of 16 bits in float32.
            rows = rows.to(torch.promote_types(rows.dtype, per_sample_weights.dtype))
        if self.padding_idx is None:
            return functional.embedding_bag(
                places,
                rows,
                offsets,
                mode=self.mode,
                per_sample_weights=per_sample_weights,
                include_last_offset=include_last_offset,
            )
        if (input.dim(), offsets is None) not in [(1, False), (2, True)]:
            raise ValueError(f"give table {self.table!r} a vector of ids with offsets, or a matrix without")
        if per_sample_weights is not None and self.mode != "sum":
            raise NotImplementedError(f"table {self.table!r} was given per_sample_weights, which need mode='sum'")
        if offsets is None:
            offsets, include_last_offset = torch.arange(input.shape[0], device=input.device) * input.shape[1], False
        # All padding goes to a new first row. The public function would fix the number of ids in a graph.
        as_int64 = (int(self.padding_idx) + 2**63) % 2**64 - 2**63  # A tensor has ids from 2**63 up as negative.
        return torch._embedding_bag(
            functional.pad(rows, (0, 0, 1, 0)),
            torch.where(input.long() == as_int64, 0, places + 1).flatten(),
            offsets,
            mode=_MODES.index(self.mode),
            per_sample_weights=None if per_sample_weights is None else per_sample_weights.flatten(),
            include_last_offset=include_last_offset,
            padding_idx=0,
        )[0]


def _places(input: torch.Tensor) -> torch.Tensor:
    """Where each id's row is in the matrix from _look_up."""
    return torch.arange(input.numel(), device=input.device).view(input.shape)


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
