"""Finds the edits that a trainer makes between two updates: after a step, and before the next training pass.

Such an edit may end the last update, as a clamp does, or be noise for the next one. The two can make the very same
writes, so only the trainer can say which it is. This module finds every such edit, and judges none.

Neither of its two tests is enough alone. Taking noise off and putting the same noise on leaves the values as they were,
and a write through NumPy or in compiled code is not counted.
"""

from collections.abc import Collection
from dataclasses import dataclass, replace
from typing import NamedTuple, Protocol

import torch

from freshet.torch.copies import same_bits
from freshet.torch.memory import rows_like
from freshet.torch.watchdog import checksum
from freshet.torch.writes import WriteCounter, counter_of, is_plain


class Watched(NamedTuple):
    table: str
    tensor: torch.Tensor
    #: The rows whose values are compared, or None for all.
    rows: torch.Tensor | None = None


class _State(Protocol):
    """What is known of a tensor as of some moment."""

    @property
    def table(self) -> str: ...

    def is_edited(self) -> bool: ...

    def as_of_now(self) -> "_State": ...


@dataclass
class _AsStepped:
    table: str
    tensor: torch.Tensor
    rows: torch.Tensor | None
    counter: WriteCounter
    #: The count of writes up to which it is unedited.
    writes: int
    #: None once a lookup may have changed them.
    values: torch.Tensor | None
    shape: torch.Size

    def is_edited(self) -> bool:
        if self.counter.count() > self.writes or self.tensor.shape != self.shape:
            return True
        if self.values is None or not is_readable(self.tensor):
            return False
        now = self.tensor.detach() if self.rows is None else _copy(self.tensor, self.rows)
        return not same_bits(now.to(self.values), self.values)

    def as_of_now(self) -> "_AsStepped":
        return _as_stepped(Watched(self.table, self.tensor, self.rows), self.counter)


@dataclass
class _AsFlushed:
    """The trainer has called these weights whole, so writes that leave them equal do no harm. A copy would not fit."""

    table: str
    tensor: torch.Tensor
    dtype: torch.dtype
    checksum: int

    def is_edited(self) -> bool:
        is_comparable = is_readable(self.tensor) and self.tensor.dtype == self.dtype
        return is_comparable and checksum(self.tensor) != self.checksum

    def as_of_now(self) -> "_AsFlushed":
        return _as_flushed(self.table, self.tensor)


class Edits:
    """Watches tensors from a step or a flush until `end_watch`. All that reads them may wait for the device."""

    def __init__(self) -> None:
        self._states: dict[torch.Tensor, _State] = {}
        self._counters: dict[torch.Tensor, WriteCounter] = {}  # They outlast a watch, and so know older aliases.
        self._undeclared: set[str] = set()  # the tables in which earlier watches have found edits

    @property
    def is_watching(self) -> bool:
        return bool(self._states)

    def watch_from_flush(self, watched: list[Watched]) -> None:
        self._counters = {each.tensor: counter_of(each.tensor) for each in watched}
        self._states = {each.tensor: _as_flushed(each.table, each.tensor) for each in watched}
        self._undeclared.clear()

    def watch_from_step(self, watched: list[Watched], stepped: Collection[int] | None) -> None:
        """stepped is None for an update's first step. A later one accounts only for the tensors with those ids."""
        self._counters = {each.tensor: self._counters.get(each.tensor) or counter_of(each.tensor) for each in watched}
        kept = (
            {} if stepped is None else {each: state for each, state in self._states.items() if id(each) not in stepped}
        )
        self._states = {
            each.tensor: kept.get(each.tensor) or _as_stepped(each, self._counters[each.tensor]) for each in watched
        }

    def allow_renorm(self, weight: torch.Tensor) -> None:
        """A lookup under max_norm is about to write to the weight once, which is no edit of the trainer's."""
        state = self._states.pop(weight, None)
        if state and state.is_edited():
            self._undeclared.add(state.table)
        if isinstance(state, _AsStepped):
            self._states[weight] = replace(state, writes=state.writes + 1, values=None)

    def declare(self, tables: Collection[str]) -> None:
        """The trainer has said that the edits so far are meant to stay."""
        self._undeclared.difference_update(tables)
        self._states |= {tensor: state.as_of_now() for tensor, state in self._states.items() if state.table in tables}

    def edited_tables(self) -> set[str]:
        edited = set(self._undeclared)
        for state in self._states.values():
            if state.table not in edited and state.is_edited():
                edited.add(state.table)
        return edited

    def end_watch(self) -> list[str]:
        """Returns the tables that have undeclared edits. They count as edited until they are declared."""
        self._undeclared, self._states = self.edited_tables(), {}
        return sorted(self._undeclared)

    def forget(self) -> None:
        """Ends the watch, and declares all edits."""
        self._undeclared, self._states = set(), {}

    def close(self) -> None:
        self.forget()
        self._counters = {}


def undeclared_edit(table: str) -> ValueError:
    return ValueError(
        f"the weights of table {table!r} were edited between two updates, or in rows that no step has trained, and the "
        "mirror cannot tell whether that is meant to stay, as a clamp is, or is noise for one pass: put each update "
        "inside `with mirror.step():`, or call mirror.mark(table) after an edit that stays. If no training pass "
        'ever runs on weights that must not be served, attach with edits="publish"'
    )


def _as_stepped(watched: Watched, counter: WriteCounter) -> _AsStepped:
    table, tensor, rows = watched
    has_values = is_readable(tensor) and (rows is None or len(rows) > 0)
    values = _copy(tensor, rows) if has_values else None
    return _AsStepped(table, tensor, rows, counter, counter.count(), values, tensor.shape)


def _as_flushed(table: str, tensor: torch.Tensor) -> _AsFlushed:
    return _AsFlushed(table, tensor, tensor.dtype, checksum(tensor) if is_readable(tensor) else 0)


def _copy(tensor: torch.Tensor, rows: torch.Tensor | None) -> torch.Tensor:
    tensor = tensor.detach()
    if tensor.dim() != 2:
        return tensor.clone() if rows is None else tensor[rows.to(tensor.device)]
    if rows is None:
        return rows_like(tensor, len(tensor)).copy_(tensor)
    rows = rows.to(tensor.device).clamp(max=len(tensor) - 1)  # The table may have shrunk, which is refused later.
    return torch.index_select(tensor, 0, rows, out=rows_like(tensor, len(rows)))


def is_readable(tensor: torch.Tensor) -> bool:
    """One that has become sharded or sparse, or has been freed, is refused by the next safe moment."""
    return is_plain(tensor) and not tensor.is_meta and tensor.numel() > 0 and tensor.untyped_storage().nbytes() > 0
