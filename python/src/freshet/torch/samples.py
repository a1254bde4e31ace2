"""Tells whether a trainer has edited its weights between two points of its loop, even through `.data`."""

import math
from collections.abc import Mapping
from typing import NamedTuple

import torch
from torch import nn

#: About how many weights of a tensor are sampled, evenly spread. A smaller tensor is compared whole.
_WEIGHTS = 4096
#: An edit is undone once less than this share of it is left. Not all goes if the trainer has also clamped its weights.
_MOST_LEFT = 0.75
#: New noise passes for less than this share of the old, if that is on so many weights, and the new is not far larger.
_LEFT_BY_CHANCE = 1 / 3
_FEWEST_EDITED = 32
_MOST_GROWTH = 3
#: Noise makes one of two neighbouring weights grow and the other shrink half the time, and a rescaling far more seldom.
_MOST_FLIPS_OF_A_RESCALING = 1 / 8
#: A change of so many roundings is no edit: normalising a unit row again may flip it between neighbouring floats.
_ROUNDINGS = 4


class Watched(NamedTuple):
    """One table's trained tensors."""

    tensors: list[torch.Tensor]
    #: The rows of an embedding that steps have marked. Each gives one more weight, since they are copied next.
    rows: list[torch.Tensor]


class Sample:
    """Some weights of each table, as they are now. Comparing two waits for the device."""

    def __init__(self, tables: Mapping[str, Watched]) -> None:
        self._tables = tables
        self._outlines = {name: list(map(_outline, watched.tensors)) for name, watched in tables.items()}
        self._weights = {name: _some_weights(watched) for name, watched in tables.items()}

    def again(self) -> "Sample":
        return Sample(self._tables)

    def edited_since(self, earlier: "Sample") -> list[str]:
        """The tables that differ. One of the two samples must be from the other's `again`, or both from a third's."""
        return [
            name
            for name, outlines in self._outlines.items()
            if outlines != earlier._outlines[name] or not _are_equal(self._weights[name], earlier._weights[name])
        ]

    def change_since(self, earlier: "Sample", table: str) -> torch.Tensor:
        """Of the evenly spread weights, which are the same in every sample. It is empty if the table's shape is not."""
        now, then = (sample.spread(table) for sample in (self, earlier))
        if now.shape != then.shape:
            return now[:0]
        dtype = self._weights[table].dtype
        rounding = _ROUNDINGS * torch.finfo(dtype).eps if dtype.is_floating_point else 0
        return (now - then).where((now - then).abs() > rounding * then.abs(), 0)

    def spread(self, table: str) -> torch.Tensor:
        watched = self._tables[table]
        return self._weights[table][len(watched.tensors) * sum(map(len, watched.rows)) :].cpu().double()

    def undone_by(self, later: "Sample", earlier: "Sample") -> list[str]:
        """The tables that have since moved back toward their earlier weights. Noise seldom comes off to the bit."""
        return [
            name
            for name, start in earlier._weights.items()
            if _distance(later._weights[name], start) < _MOST_LEFT * _distance(self._weights[name], start)
        ]


class FirstEdits:
    """Finds noise that stays on through the step, where one edit takes the last noise off and puts the next on.

    Only a table's first two edits are compared. Among millions of clamps, some two would look like that by chance.
    """

    def __init__(self) -> None:
        #: By table, the change that its first edit made. None once that has been compared, or if it cannot be noise.
        self._first: dict[str, torch.Tensor | None] = {}

    def is_first_undone(self, table: str, earlier: Sample, later: Sample) -> bool:
        """Takes note of an edit between two samples."""
        if table not in self._first:
            change = later.change_since(earlier, table)
            self._first[table] = None if _is_rescaling(change, earlier.spread(table)) else change
            return False
        first, self._first[table] = self._first[table], None
        if first is None or first.count_nonzero() < _FEWEST_EDITED:
            return False
        second = later.change_since(earlier, table)
        if second.shape != first.shape or second.norm() > _MOST_GROWTH * first.norm():
            return False
        return bool(abs((first + second) @ first) < _LEFT_BY_CHANCE * (first @ first))


def _is_rescaling(change: torch.Tensor, weights: torch.Tensor) -> bool:
    """Whether neighbouring weights grew or shrank together. Two such edits can cancel out in a sound trainer."""
    if change.shape != weights.shape:
        return False
    growth = (change * weights)[change != 0].sign()
    return bool(growth.all() and growth.diff().count_nonzero() < _MOST_FLIPS_OF_A_RESCALING * len(growth))


def _are_equal(some: torch.Tensor, others: torch.Tensor) -> bool:
    """As bytes, so that a NaN equals itself."""
    return torch.equal(some.view(torch.uint8), others.view(torch.uint8))


def _distance(some: torch.Tensor, others: torch.Tensor) -> float:
    return float(torch.dist(some.cpu().double(), others.cpu().double())) if some.shape == others.shape else math.inf


def _outline(tensor: torch.Tensor) -> object:
    """PyTorch's count of edits speaks for the weights that a sample leaves out."""
    if not _is_readable(tensor):
        return None
    edits = tensor._version if _stride(tensor) > 1 and not tensor.is_inference() else None
    return tensor.shape, tensor.device, edits


def _some_weights(watched: Watched) -> torch.Tensor:
    """Those of the marked rows come first."""
    tensors = [tensor.detach() for tensor in watched.tensors if _is_readable(tensor)]
    pieces = [each[rows.to(each.device).clamp(0, len(each) - 1), 0] for each in tensors for rows in watched.rows]
    pieces += [tensor.reshape(-1)[:: _stride(tensor)] for tensor in tensors]
    if not pieces:
        return torch.empty(0, device="cpu")
    with torch._C._DisableAutocast():
        return torch.cat([piece.to(pieces[0].device) for piece in pieces])


def _stride(tensor: torch.Tensor) -> int:
    """Odd, so that it meets many columns."""
    return tensor.numel() // _WEIGHTS | 1


def _is_readable(tensor: torch.Tensor) -> bool:
    """One that has become sharded or sparse, or has been freed, is refused by the next safe moment."""
    is_plain = type(tensor) in (torch.Tensor, nn.Parameter) and tensor.layout == torch.strided
    return is_plain and not tensor.is_meta and tensor.numel() > 0 and tensor.untyped_storage().nbytes() > 0
