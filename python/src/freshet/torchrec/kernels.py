"""This rank's rows of TorchRec's tables, and the kernels that look them up and change them.

A fused kernel changes rows in the backward pass of the lookup that used them, and a pipeline may run that a step or
more after the lookup. So rows are marked when the gradient of the lookup's result comes.

A kernel keeps its tables one after another in one buffer. Neighbours of one width are therefore one matrix, a Stack,
and a step marks and copies their rows with a handful of operations, however many tables there are.
"""

import itertools
import time
from collections.abc import Iterator
from typing import Any

import numpy as np
import torch
from torch.nn import functional
from torch.nn.parallel import DistributedDataParallel

from freshet.arrays import Positions
from freshet.changes import Copy, Weights, size_of_copy
from freshet.table import Table
from freshet.torch.copies import copy_rows
from freshet.torch.sources import Matrix

#: How often a kernel is asked whether the weights are still where they were.
_LOOK_EVERY = 1.0
#: With more steps than this since a safe moment, their marks are merged.
_MOST_RECENT = 64


class Kernel:
    def __init__(self, module: Any) -> None:
        self.module = module
        self.configs = module.config.embedding_tables
        self._weights: list[torch.Tensor] = []
        self._look_at = 0.0

    def weights(self) -> list[torch.Tensor]:
        """Each table's, as the kernel had them lately."""
        if time.monotonic() >= self._look_at:
            self.look()
        return self._weights

    def look(self) -> None:
        self._weights = self.module.split_embedding_weights()
        self._look_at = time.monotonic() + _LOOK_EVERY


class Shard(Matrix):
    """This rank's rows of one table."""

    def __init__(self, table: Table, kernel: Kernel, index: int, *, is_fused: bool) -> None:
        config = kernel.configs[index]
        first_id = config.local_metadata.shard_offsets[0] if config.local_metadata else 0
        is_last_shard = first_id + config.local_rows == config.num_embeddings
        super().__init__(table, kernel.weights()[index], first_id, is_last_shard=is_last_shard)
        self.kernel = kernel
        #: Its place among the kernel's tables.
        self.index = index
        #: Whether only this rank's lookups move its rows. Otherwise an optimizer, or another rank, may move any.
        self.is_fused = is_fused
        #: Whether PyTorch counts an edit when managed collisions reset the slots that they have reassigned.
        self.evictions_are_edits = False

    def look(self) -> None:
        if self.kernel.weights()[self.index].data_ptr() != self._weight.data_ptr():
            raise moved(self.kernel.configs[self.index].name)
        super().look()

    def follows(self, other: "Shard") -> bool:
        """Whether its rows are the next ones of the matrix that the other is in."""
        is_next = self.kernel is other.kernel and self.index == other.index + 1
        is_alike = self._weight.shape[1] == other._weight.shape[1] and self.shares_buffer_with(other)
        return is_next and is_alike and self._weight.data_ptr() == other._weight.data_ptr() + other._weight.nbytes

    def shares_buffer_with(self, other: "Shard") -> bool:
        return self._weight.untyped_storage().data_ptr() == other._weight.untyped_storage().data_ptr()


class Stack:
    """Fused shards that are one matrix. Its rows are numbered through, from the first shard's first."""

    def __init__(self, shards: list[Shard]) -> None:
        self.shards = shards
        self.kernel = shards[0].kernel
        self._starts = np.cumsum([0, *(shard.rows for shard in shards)])
        [first] = shards[0].tensors()
        self._matrix = first.as_strided((int(self._starts[-1]), first.shape[1]), first.stride())
        counts = [config.num_features() for config in self.kernel.configs]
        self._features = slice(sum(counts[: shards[0].index]), sum(counts[: shards[-1].index + 1]))
        self._has_all_features = self._features == slice(0, sum(counts))
        spans = [
            (start, shard.rows - 1)
            for shard, start in zip(shards, self._starts.tolist(), strict=False)
            for _ in range(counts[shard.index])
        ]
        # For each feature: its table's first row in the stack, and its greatest id.
        self._first_rows, self._last_ids = torch.tensor(spans, device=first.device).T.contiguous()
        self._recent: list[torch.Tensor] = []
        self._deferred: torch.Tensor | None = None  # a flag for each row that has found no room
        self._edits = self._matrix._version
        #: Since when some rows have been deferred.
        self.deferred_since: float | None = None

    def rows_in(self, features: Any) -> torch.Tensor:
        """The rows that the kernel's input names. FBGEMM takes an id out of range for row 0, which the sweep covers."""
        ids = features.values()
        if self._has_all_features and not features.variable_stride_per_key() and features.stride():
            starts = features.offsets()[: -1 : features.stride()]
            counts = functional.pad(starts, (0, 1), value=len(ids)).diff()
        else:  # This waits for the device, unless TorchRec has had to learn these numbers already.
            offsets = features.offset_per_key()
            ids = ids[offsets[self._features.start] : offsets[self._features.stop]]
            counts = torch.tensor(features.length_per_key()[self._features], device=ids.device)
        feature_of = torch.repeat_interleave(counts, output_size=len(ids))
        in_range = ids.clamp(min=0).minimum(self._last_ids.index_select(0, feature_of))
        rows: torch.Tensor = in_range + self._first_rows.index_select(0, feature_of)
        return rows

    def mark(self, rows: torch.Tensor) -> None:
        if len(rows):
            self._recent.append(rows)
        if len(self._recent) > _MOST_RECENT:
            self._defer_recent()

    def take_marks(self) -> Positions:
        """Returns the marked rows, for a caller that copies them itself. It waits for the device."""
        if self._deferred is not None:
            self._recent.append(self._deferred.nonzero().flatten())
            self._deferred = self.deferred_since = None
        return self._take_recent().cpu().numpy() if self._recent else np.zeros(0, np.intp)

    def was_edited(self) -> bool:
        """Whether PyTorch has seen an edit of the buffer since the last call. It sees none of the kernel's."""
        before, self._edits = self._edits, self._matrix._version
        return before != self._edits

    def copy_recent(self, room: int) -> list[Copy]:
        """Returns a copy for each shard, or nothing. Rows that find no room wait for hand_back, as do later ones."""
        if not self._recent:
            return []
        size = size_of_copy(sum(map(len, self._recent)) // len(self.shards) + 1, self._matrix.shape[1])
        if self._deferred is not None or size * len(self.shards) > room:
            self._defer_recent()
            return []
        whole = _StackCopy(copy_rows(self._matrix, self._take_recent()), self._starts)
        return [_ShardCopy(whole, index, size) for index in range(len(self.shards))]

    def hand_back(self) -> None:
        """Puts the rows that have found no room in their shards' backlogs."""
        if self._deferred is not None and self.deferred_since is not None:
            for shard, start in zip(self.shards, self._starts.tolist(), strict=False):
                shard.defer(self._deferred[start : start + shard.rows], self.deferred_since)
        self._deferred = self.deferred_since = None

    def _defer_recent(self) -> None:
        if self._deferred is None:
            self._deferred = torch.zeros(len(self._matrix), dtype=torch.bool, device=self._matrix.device)
            self.deferred_since = time.monotonic()
        self._deferred.index_fill_(0, self._take_recent(), True)

    def _take_recent(self) -> torch.Tensor:
        recent, self._recent = self._recent, []
        return torch.cat(recent) if len(recent) > 1 else recent[0]


class _StackCopy:
    """Rows of several shards. Only the mirror's thread learns which belong to which."""

    def __init__(self, copy: Copy, starts: Positions) -> None:
        self._copy = copy
        self._starts = starts
        self._parts: list[tuple[Positions, Weights]] = []

    def part(self, index: int) -> tuple[Positions, Weights]:
        if not self._parts:
            rows, weights = self._copy.read()
            shard_of = np.searchsorted(self._starts[1:], rows, side="right")
            if (shard_of[1:] < shard_of[:-1]).any():  # It has the rows of several lookups.
                order = np.argsort(shard_of, kind="stable")
                rows, weights, shard_of = rows[order], weights.take(order, axis=0), shard_of[order]
            rows = rows - self._starts.take(shard_of)
            bounds = np.searchsorted(shard_of, np.arange(len(self._starts))).tolist()
            self._parts = [(rows[start:end], weights[start:end]) for start, end in itertools.pairwise(bounds)]
        return self._parts[index]


class _ShardCopy:
    """It is a changes.Copy. Each shard is charged an equal share of the stack's copy."""

    def __init__(self, whole: _StackCopy, index: int, size: int) -> None:
        self.size = size
        self._whole = whole
        self._index = index

    def read(self) -> tuple[Positions, Weights]:
        return self._whole.part(self._index)


def stack_up(shards: list[Shard]) -> list[Stack]:
    """Puts each fused shard in a stack."""
    groups: list[list[Shard]] = []
    for shard in sorted(shards, key=lambda shard: (id(shard.kernel), shard.index)):
        if not shard.is_fused:
            continue
        if groups and shard.follows(groups[-1][-1]):
            groups[-1].append(shard)
        else:
            groups.append([shard])
    return [Stack(group) for group in groups]


def kernels_of(collection: Any) -> Iterator[Any]:
    for lookup in collection._lookups:
        while isinstance(lookup, DistributedDataParallel):
            lookup = lookup.module
        yield from lookup._emb_modules


def moved(name: str) -> ValueError:
    return ValueError(f"table {name!r} was moved or sharded anew: attach a new mirror")
