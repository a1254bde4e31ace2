"""A model's weights, as the trainer's thread marks and copies them. No step waits for the device here."""

import contextlib
import functools
import gc
import itertools
import operator
import time
from collections.abc import Callable, Collection, Hashable, Iterable
from typing import NamedTuple, cast

import torch
from torch import nn
from torch.nn.utils import parametrizations, parametrize

from freshet.arrays import Positions
from freshet.changes import CHUNK, Copy, size_of_copy
from freshet.lag import Laps, earliest
from freshet.sender import Description
from freshet.slots import SlotMap
from freshet.succession import Lineage, Part
from freshet.table import MAX_LAYER_BYTES, Table
from freshet.torch.copies import Constant, LayersSnapshot, copy_range, copy_rows, reshaped
from freshet.torch.edits import undeclared_edit
from freshet.torch.layout import Layout, LayoutRow, check_not_gathered, check_plain
from freshet.torch.modes import check_one_mode, is_in_eval
from freshet.torch.record import Facts, Record, options_of
from freshet.torch.rounding import check_exact
from freshet.torch.row_sums import RowSums
from freshet.torch.runs import ModuleLineage, unlearnt_statistics, weights_of
from freshet.torch.unsaved import UnsavedBuffers
from freshet.torch.writes import address_of, writes_to

#: Parametrizations that draw random numbers, or change their own state when they are read.
_UNSTEADY = (nn.modules.dropout._DropoutNd, parametrizations._SpectralNorm)
#: A table of up to so many weights is copied in about a millisecond or less, and so at each safe moment if need be.
_SMALL_ON_CPU, _SMALL_ON_GPU = 2 << 20, 24 << 20
#: With more steps than this since a safe moment, their marks are merged.
_MOST_RECENT = 64


class Revision(NamedTuple):
    """Where weights are stored, and how often PyTorch has seen them edited there."""

    address: Hashable
    edits: int


class Matrix:
    """An embedding table, or a shard of one. It is a mirror.RowSource.

    A row is marked in one of three ways, from the cheapest to copy to the dearest: its id is in _recent, it is among
    the _unread rows from _cursor on, or it is set in _deferred. Only the last needs an answer from the device.
    """

    #: It is set by whoever knows the module that has these rows.
    lineage: Lineage

    def __init__(self, table: Table, weight: torch.Tensor, first_id: int = 0, *, is_last_shard: bool = True) -> None:
        if weight.dim() != 2 or not weight.is_floating_point():
            raise ValueError(
                f"the weight of the module for table {table.name!r} is {weight.dtype} of shape {tuple(weight.shape)}: "
                "mirror a module that has its whole rows in a floating-point matrix"
            )
        if weight.shape[1] != table.dimension:
            raise ValueError(
                f"table {table.name!r} has dimension {table.dimension}, and its module {weight.shape[1]}: "
                "give each module a table of its own dimension"
            )
        self.table = table
        self.first_id = first_id
        self.is_last_shard = is_last_shard
        self.rows = len(weight)
        self.slots: SlotMap | None = None
        self._weight = weight.detach()
        self._revision = self._current_revision()
        self._recent: list[torch.Tensor] = []
        self._cursor = self._unread = 0
        self._deferred: torch.Tensor | None = None  # a flag for each row
        self._deferred_cursor = 0
        self._unread_laps, self._deferred_laps = Laps(), Laps()

    def tensors(self) -> list[torch.Tensor]:
        """Those in which the model keeps the rows."""
        return [self._weight]

    def look(self) -> None:
        self.notice_edits()

    def notice_edits(self) -> None:
        """Catches what has changed weights outside a step, such as loading a checkpoint."""
        revision = self._current_revision()
        if revision != self._revision:
            self.mark_all()
            self._revision = revision

    def accept_one_edit(self) -> None:
        """Ends a step that has edited the weight once, and whose rows are marked. Any further edit is still noticed."""
        self._revision = Revision(self._revision.address, self._revision.edits + 1)

    def _current_revision(self) -> Revision:
        tensors = self.tensors()
        return Revision(tuple(map(address_of, tensors)), sum(map(writes_to, tensors)))

    def mark(self, ids: torch.Tensor) -> None:
        """Keeps a copy of the ids, on their device."""
        if ids.numel():
            self._recent.append(ids.to(torch.long, copy=True))
        if len(self._recent) > _MOST_RECENT:
            self._defer_recent()

    def mark_slots(self, slots: Positions) -> None:
        self.mark(torch.from_numpy(slots).to(self._weight.device))

    def mark_all(self) -> None:
        self._unread_laps.begin(self.rows, self._deferred_laps.since() or time.monotonic())
        self._unread = self.rows
        self._deferred = None
        self._deferred_laps = Laps()

    def defer(self, flags: torch.Tensor, since: float) -> None:
        """Adds rows to the backlog. It takes the flags over."""
        self._deferred = flags if self._deferred is None else flags.logical_or_(self._deferred)
        self._deferred_laps.begin(self.rows, since)

    def marked_since(self) -> float | None:
        return earliest(self._unread_laps.since(), self._deferred_laps.since())

    def has_deferred_rows(self) -> bool:
        return self._deferred is not None

    def mark_next(self, rows: int) -> None:
        self._unread = min(self._unread + rows, self.rows)

    def has_backlog(self) -> bool:
        return self._unread > 0 or self._deferred is not None

    def copy_some(self, rows: Positions) -> Copy:
        return self._copy_rows(torch.from_numpy(rows).to(self._weight.device))

    def is_small(self) -> bool:
        return self._weight.numel() <= (_SMALL_ON_CPU if self._weight.is_cpu else _SMALL_ON_GPU)

    def copy_whole(self, room: int) -> list[Copy]:
        if not self.is_small() or not 0 < self.rows == self._unread or self._rows_in(room) < self.rows:
            return []
        copy = self._copy_range(0, self.rows)
        self._recent, self._unread, self._deferred = [], 0, None
        self._unread_laps, self._deferred_laps = Laps(), Laps()
        return [copy]

    def copy_recent(self, room: int) -> list[Copy]:
        if not self._recent:
            return []
        # Rows that have had to wait go first. Otherwise a busy trainer's new rows would take all the room for ever.
        if self._deferred is not None or sum(map(len, self._recent)) > self._rows_in(room):
            self._defer_recent()
            return []
        copy = self._copy_rows(self._recent_ids())
        self._recent = []
        return [copy]

    def copy_backlog(self, room: int) -> list[Copy]:
        """Deferred rows, which are known to have moved, get at least half of the room."""
        copies = self._copy_unread(room if self._deferred is None else room // 2)
        return copies + self.copy_deferred(room - sum(copy.size for copy in copies))

    def _copy_unread(self, room: int) -> list[Copy]:
        copies: list[Copy] = []
        while True:
            chunk = max(CHUNK // self.table.dimension, 1)
            count = min(self._unread, self.rows - self._cursor, chunk, self._rows_in(room))
            if count <= 0:
                return copies
            copies.append(self._copy_range(self._cursor, count))
            room -= copies[-1].size
            self._cursor = (self._cursor + count) % self.rows
            self._unread -= count
            self._unread_laps.advance(count)

    def copy_deferred(self, room: int) -> list[Copy]:
        most = self._rows_in(room)
        if self._deferred is None or most <= 0:
            return []
        chunk = max(CHUNK // self.table.dimension, 1)
        copies: list[Copy] = []
        unsearched = self.rows
        while unsearched and most:
            start = self._deferred_cursor
            flags = self._deferred[start : start + min(unsearched, 4 * CHUNK)]
            ids = flags.nonzero().flatten()
            searched = len(flags) if len(ids) <= most else int(ids[most])
            ids = ids[:most] + start
            copies += [self._copy_rows(some) for some in ids.split(chunk) if len(some)]  # type: ignore[no-untyped-call]
            flags[:searched] = False
            self._deferred_cursor = (start + searched) % self.rows
            self._deferred_laps.advance(searched)
            unsearched -= searched
            most = max(self._rows_in(room - sum(copy.size for copy in copies)), 0)  # Each copy has its overhead.
        if not unsearched:
            self._deferred = None
        return copies

    def _defer_recent(self) -> None:
        if self._deferred is None:
            self._deferred = torch.zeros(self.rows, dtype=torch.bool, device=self._weight.device)
        self._deferred.index_fill_(0, self._recent_ids(), True)
        self._deferred_laps.begin(self.rows, time.monotonic())
        self._recent = []

    def _recent_ids(self) -> torch.Tensor:
        """FBGEMM takes an id that is out of range for row 0. The sweep covers that row."""
        ids = torch.cat(self._recent) if len(self._recent) > 1 else self._recent[0]
        return ids.to(self._weight.device).clamp(0, self.rows - 1)

    def _copy_rows(self, ids: torch.Tensor) -> Copy:
        self._check_rows(ids)
        return copy_rows(self._weight, ids)

    def _copy_range(self, first: int, count: int) -> Copy:
        self._check_rows(slice(first, first + count))
        return copy_range(self._weight, first, count)

    def _check_rows(self, rows: torch.Tensor | slice) -> None:
        """Raises ValueError if rows that are about to be copied must not be."""

    def _rows_in(self, room: int) -> int:
        empty = size_of_copy(0, self.table.dimension)
        return (room - empty) // (size_of_copy(1, self.table.dimension) - empty)


class EmbeddingRows(Matrix):
    """The rows of an nn.Embedding or nn.EmbeddingBag, whose weight may be replaced or extended at any time."""

    def __init__(self, table: Table, module: nn.Embedding | nn.EmbeddingBag) -> None:
        self.module = module
        self._what = f"the module for table {table.name!r}"
        self._checked: list[torch.Tensor] = []  # the module's tensors at the last look
        self.sums = RowSums()
        #: Whether rows are being copied without the trainer's word, and so must be as steps have left them.
        self.checks_sums = False
        super().__init__(table, self._find_weight())
        self.options = options_of(module)
        self.lineage = ModuleLineage(table, module, self.tensors)
        self._rows_at_attach = self.rows

    def facts(self) -> Facts:
        rows = self.rows if self.rows == self._rows_at_attach else None
        size = {"input_hash_size": self.slots.space.size} if self.slots else {"num_embeddings": rows}
        return self.options | {"input_hash_size": None} | size

    def tensors(self) -> list[torch.Tensor]:
        return tensors_of(self.module)

    def look(self) -> None:
        weight = self._find_weight()
        if weight.shape[1:] != (self.table.dimension,):
            raise ValueError(
                f"the weight of {self._what} now has the shape {tuple(weight.shape)}: give it a table of that dimension"
            )
        if len(weight) < self.rows:
            raise ValueError(
                f"table {self.table.name!r} has shrunk from {self.rows} rows to {len(weight)}: "
                'attach a new mirror, with extra_rows="delete"'
            )
        self._weight = weight.detach()
        if len(weight) > self.rows:
            # The cursor keeps its place, or a table that grows often would never be read to its end.
            before, self.rows = self.rows, len(weight)
            self._unread_laps.lengthen(self.rows - before)
            self.mark_all()
            self.mark(torch.arange(before, self.rows, device=weight.device))
        self.notice_edits()

    def note_write(self, rows: torch.Tensor) -> None:
        """The weight gets one write, to these rows. After any write that is not noted, all rows count as moved."""
        self.mark(rows)
        self.accept_one_edit()
        self.sums.note_step(rows)

    def _check_rows(self, rows: torch.Tensor | slice) -> None:
        weight = self.module._parameters.get("weight")
        if self.checks_sums and weight is not None and self.sums.differ(weight, rows):
            raise undeclared_edit(self.table.name)

    def _find_weight(self) -> torch.Tensor:
        _check_embedding(self.module, self._what)
        tensors = self.tensors()
        if not are_the_same(tensors, self._checked):
            _check_not_summoned(self.module, self._what)
            self._checked = tensors
        weight = _weight_of(self.module)
        check_plain(weight, f"the weight of {self._what}")
        return weight


class Layers:
    """A module's dense weights as the one row 0, so that hosts swap them all together. It is a mirror.TowerSource."""

    def __init__(
        self, table: Table, module: nn.Module, mirrored: Collection[nn.Module], trained_with: Callable[[], Record]
    ) -> None:
        self.table = table
        self.module = module
        self._mirrored = mirrored
        self._what = f"the module for table {table.name!r}"
        layout = Layout(module, mirrored)
        layout.check(self._what)
        self.size = layout.size
        if self.size == 0 or table.format.width(self.size) > MAX_LAYER_BYTES:
            raise ValueError(
                f"table {table.name!r} is dense, and its module has {self.size} weights: give each dense table a "
                "module with some, and at most 64 MiB. An embedding inside it counts, unless it has a table of its own"
            )
        self._shapes = _shapes(layout)
        self._count = len(layout.tensors)
        self._digest = layout.digest
        self._integers = {name: tensor.to("cpu", copy=True) for name, tensor in _integer_buffers(layout).items()}
        layout.check_format(table)
        self.unsaved = unsaved = UnsavedBuffers(table, module, mirrored)
        self.description: Description = LayoutRow(
            table, layout, lambda: {**trained_with(), **unsaved.described()[0]}, lambda: unsaved.described()[1]
        )
        self.lineage: Lineage = ModuleLineage(table, module, lambda: list(self._with_descent().values()))

    def tensors(self) -> list[torch.Tensor]:
        return Layout(self.module, self._mirrored).tensors

    def _with_descent(self) -> dict[str, torch.Tensor]:
        """The tensors that need a proof, by name. Those speak for statistics, if there are any."""
        weights = {id(weight) for part in self.module.modules() for weight in weights_of(part).values()}
        by_name = Layout(self.module, self._mirrored).by_name()
        named = {name: each for name, each in by_name.items() if isinstance(each, nn.Parameter) or id(each) in weights}
        return named or by_name

    def parts(self) -> list[Part]:
        return self._parts_of(set(self._with_descent().values()))

    def unlearnt_parts(self) -> list[Part]:
        return self._parts_of({each for part in self.module.modules() for each in unlearnt_statistics(part)})

    def _parts_of(self, tensors: Collection[torch.Tensor]) -> list[Part]:
        parts, end = [], 0
        for name, tensor in Layout(self.module, self._mirrored).by_name().items():
            start, end = end, end + tensor.numel()
            if tensor in tensors:
                parts.append(Part(name, slice(start, end)))
        return parts

    def snapshot(self) -> LayersSnapshot:
        layout = Layout(self.module, self._mirrored)
        check_not_gathered(self.module, self._what)
        check_one_mode(self.module, self._what)
        for name, tensor in zip(layout.names(), layout.state(), strict=True):
            check_plain(tensor, f"{name} of {self._what}")
        shapes, integers = _shapes(layout), _integer_buffers(layout)
        if shapes != self._shapes or len(layout.tensors) != self._count:
            if layout.digest != self._digest:
                raise reshaped(self._what, sorted({name for name, _ in shapes.items() ^ self._shapes.items()}))
            # Only a wrapper has changed the names, as when a part is compiled.
            self._shapes = shapes
            self._integers = {name: tensor.to("cpu", copy=True) for name, tensor in integers.items()}
        constants = [
            Constant(tensor, self._integers.get(name), reshaped(self._what, [name]))
            for name, tensor in integers.items()
        ]
        return LayersSnapshot(layout.tensors, constants + self.unsaved.constants(), in_eval=is_in_eval(self.module))


def track_layers(
    table: Table,
    module: nn.Module,
    mirrored: Collection[nn.Module],
    trained_with: Callable[[], Record],
    *,
    may_round: bool,
) -> Layers:
    """The embeddings in mirrored are left out. The mirror's thread calls trained_with."""
    if not isinstance(module, nn.Module):
        raise TypeError(f"table {table.name!r} is dense, and was given a {type(module).__name__}: give it an nn.Module")
    layers = Layers(table, module, mirrored, trained_with)
    if not may_round:
        check_exact(table, layers.tensors())
    return layers


def record_of(embeddings: list[EmbeddingRows]) -> Record:
    return {source.table.name.partition("@")[0]: source.facts() for source in embeddings}


def track_towers(
    modules: Iterable[tuple[Table, nn.Module]], embeddings: list[EmbeddingRows], *, may_round: bool
) -> list[Layers]:
    trained_with = functools.partial(record_of, embeddings)
    mirrored = [source.module for source in embeddings]
    return [track_layers(table, module, mirrored, trained_with, may_round=may_round) for table, module in modules]


def track_embedding(table: Table, module: nn.Module) -> EmbeddingRows:
    if not isinstance(module, nn.Embedding | nn.EmbeddingBag):
        raise TypeError(
            f"table {table.name!r} is not dense, and was given a {type(module).__name__}: "
            "give it an nn.Embedding or nn.EmbeddingBag"
        )
    return EmbeddingRows(table, module)


def tensors_of(module: nn.Module) -> list[torch.Tensor]:
    """Its parameters and persistent buffers. Each step calls this, and parameters() takes several times as long."""
    tensors: list[torch.Tensor] = [tensor for _, tensor in module._parameters.items() if tensor is not None]
    for name, buffer in module._buffers.items():
        if buffer is not None and name not in module._non_persistent_buffers_set:
            tensors.append(buffer)
    for _, child in module._modules.items():
        if child is not None:
            tensors += tensors_of(child)
    return tensors


def are_the_same(some: list[torch.Tensor], others: list[torch.Tensor]) -> bool:
    return len(some) == len(others) and all(map(operator.is_, some, others))


def _shapes(layout: Layout) -> dict[str, torch.Size]:
    return {name: tensor.shape for name, tensor in zip(layout.names(), layout.state(), strict=True)}


def _integer_buffers(layout: Layout) -> dict[str, torch.Tensor]:
    """Those that must not change. No output depends on BatchNorm's count of batches."""
    return {
        name: tensor
        for name, tensor in zip(layout.names(), layout.state(), strict=True)
        if not tensor.is_floating_point() and not name.endswith("num_batches_tracked")
    }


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
    """
    marked = [part for part in module.modules() if not getattr(part, "_fsdp_use_orig_params", True)]
    holders = _types_that_refer_to([*marked, vars(marked[0]), marked[0]._parameters]) if marked else []
    if (
        any(getattr(tensor, "_fsdp_flattened", False) for tensor in Layout(module).state())
        or any(holder.__name__ in ("ParamInfo", "SharedParamInfo") for holder in holders)
        or (marked and type(marked[0]) not in holders)  # gc.freeze may hide the records too
    ):
        raise ValueError(f"{what} is sharded by FSDP: list it in ignored_modules, or give a module built apart")


def _types_that_refer_to(objects: list[object]) -> list[type]:
    """A tuple that another thread is making fails if anything else refers to it.

    So the referrers are found and let go within one call of list, in which no Python code, and no other thread, runs.
    """
    return list(map(type, itertools.chain.from_iterable(itertools.starmap(gc.get_referrers, [objects]))))
