"""Where each of a module's tensors lies in the one row that carries them all."""

import contextlib
import dataclasses
import functools
import itertools
import math
import secrets
import sys
import threading
from collections.abc import Callable, Collection, Mapping

import numpy as np
import torch
import xxhash
from numpy.typing import NDArray
from torch import nn

from freshet.batch import Batch
from freshet.errors import FencedError
from freshet.formats import Format, decode, encode
from freshet.grid import Grid
from freshet.publisher import Publisher
from freshet.table import Precision, Table
from freshet.torch import record
from freshet.torch.rounding import check_rounding

#: The id of the row that has the layout of a dense table's row 0. That takes 128 weights, which are 0 or 1 so that any
#: format holds them: the 64 bits of row 0's length, and then the 64 of the layout's digest. An earlier Freshet's
#: load_dense checks nothing unless this row is for as many weights, so it is brought up to date before each row 0.
LAYOUT_ID = 2**63 - 1
#: The id of the row that lists all the layouts of a table, once it has had several. A layout is in it before it leaves
#: the row LAYOUT_ID. Together the two are the table's list, which only grows, and has one layout for each length.
#: Deleting the row LAYOUT_ID empties it. `freshet import` keeps the same rows, in internal/tool/snapshot/layout.go.
HISTORY_ID = 2**63 - 2**32
#: How many tags are kept. A host's weights lag further the larger they and the other towers of their partition are,
#: so between these it is 1 for 64 weights of them all.
_FEWEST_TAGS, _MOST_TAGS = 16, 1024
#: The only writer of lists. Each change opens it before it reads the list, which fences any other change that began
#: with an older list.
_WRITER = "freshet-layouts"
#: What torch.compile, DistributedDataParallel and checkpoint_wrapper add to names. A ranker need not be wrapped as its
#: trainer is.
WRAPPERS = ("_orig_mod", "module", "_checkpoint_wrapped_module")


class Layout:
    """The floating-point tensors of a module's state dict, apart from those of the embeddings in mirrored.

    They are in the order of their names, in which `freshet import` joins them too. One with several names comes once,
    under the least, which is the one that safetensors keeps.
    """

    def __init__(self, module: nn.Module, mirrored: Collection[nn.Module] = ()) -> None:
        self._module = module
        self._named: dict[str, torch.Tensor] = {}
        self._left_out: list[torch.Tensor] = []
        self._collect(module, "", mirrored)
        self._names: dict[torch.Tensor, list[str]] = {}  # Tensors hash by identity.
        for name in sorted(self._named):
            self._names.setdefault(self._named[name], []).append(name)
        self.tensors = [tensor for tensor in self._names if tensor.is_floating_point()]

    def _collect(self, module: nn.Module, prefix: str, mirrored: Collection[nn.Module]) -> None:
        if module in mirrored:
            self._left_out += [*module.parameters(), *module.buffers()]
            return
        for name, tensor in (*module._parameters.items(), *module._buffers.items()):
            if tensor is not None and name not in module._non_persistent_buffers_set:
                self._named[prefix + name] = tensor
        for name, child in list(module._modules.items()):
            if child is not None:
                self._collect(child, f"{prefix}{name}.", mirrored)

    @functools.cached_property
    def size(self) -> int:
        return sum(tensor.numel() for tensor in self.tensors)

    def names(self) -> list[str]:
        """Those of all its parameters and persistent buffers, whatever their types."""
        return list(self._named)

    def by_name(self) -> dict[str, torch.Tensor]:
        """The tensors that travel, in order, each under its least name."""
        return {self._names[tensor][0]: tensor for tensor in self.tensors}

    def check_format(self, table: Table) -> None:
        """Refuses at once a table from which load_dense would refuse the module's present weights."""
        for name, tensor in self.by_name().items():
            if not isinstance(tensor, nn.Parameter) and not tensor.float().isfinite().all():
                raise ValueError(
                    f"{name} of the module for table {table.name!r} has a NaN or an infinity, which no table takes: "
                    "register a constant, such as a mask, with persistent=False"
                )
        if table.format is Format.FP32:
            return
        weights = torch.cat([tensor.detach().to("cpu", torch.float32).ravel() for tensor in self.tensors])
        try:
            rounded = decode(table.format, encode(table.format, weights[None]))[0]
        except ValueError as error:
            raise ValueError(f"the module for table {table.name!r}: {error}") from None
        check_rounding(dataclasses.replace(table, precision=Precision.EXACT), self._module, self.by_name(), rounded)

    def state(self) -> list[torch.Tensor]:
        """The tensors that have those names."""
        return list(self._named.values())

    def check(self, what: str) -> None:
        """Refuses a module with state that a row of weights cannot carry."""
        # Inside an FSDP wrapper, a module has plain tensors that hold only this rank's part, or has none.
        lacks_them = any(not getattr(part, "_fsdp_use_orig_params", True) for part in self._module.modules())
        if lacks_them or any(getattr(tensor, "_fsdp_flattened", False) for tensor in self._named.values()):
            raise ValueError(f"{what} is sharded by FSDP: list it in ignored_modules, or give a module built apart")
        check_not_gathered(self._module, what)
        for name, tensor in self._named.items():
            check_plain(tensor, f"{name} of {what}")
            if tensor.is_complex() or (isinstance(tensor, nn.Parameter) and not tensor.is_floating_point()):
                raise ValueError(f"{name} of {what} is {tensor.dtype}: keep its weights as real floating-point numbers")
        known = {id(tensor) for tensor in (*self._named.values(), *self._left_out)}
        for name, value in self._module.state_dict(keep_vars=True).items():
            if id(value) not in known and value is not None:
                raise ValueError(
                    f"{name} of {what} is neither a parameter nor a buffer, as in a quantized or sharded module: "
                    "give a module whose state is all of those kinds"
                )

    def shared_path(self) -> list[str]:
        """What all names begin with. It does not count, since a tower may be given alone, or inside its model."""
        levels = zip(*map(unwrapped, self._named), strict=False)
        return [parts[0] for parts in itertools.takewhile(lambda parts: len(set(parts)) == 1, levels)]

    @functools.cached_property
    def digest(self) -> int:
        """Equal for two modules only if each weight of the row means the same in both.

        Integer buffers, such as masks, flags and permutations, do not travel, so they must be equal too. Only
        BatchNorm's count of batches may differ, since no output depends on it.
        """
        paths, shared = {name: unwrapped(name) for name in self._named}, len(self.shared_path())
        digest = xxhash.xxh3_64()
        for tensor, names in self._names.items():
            if tensor.is_floating_point() or not names[0].endswith("num_batches_tracked"):
                digest.update(repr(([paths[name][shared:] for name in names], tuple(tensor.shape))).encode())
                if not tensor.is_floating_point():
                    digest.update(tensor.to("cpu", torch.long, copy=True).numpy().tobytes())
        return digest.intdigest()

    def row(self, table: Table) -> Batch:
        """The row LAYOUT_ID."""
        return _listing(table, LAYOUT_ID, self._bits())

    def matches(self, row: NDArray[np.float32] | None) -> bool | None:
        """Whether this is the layout that a list has for as many weights, or None if it has none."""
        ours = self._bits()
        for theirs in _listed(row):
            if np.array_equal(theirs[:64], ours[:64]):
                return np.array_equal(theirs, ours)
        return None

    def tag(self, values: NDArray[np.uint8]) -> bytes:
        """Says that these bytes of row 0 have this layout."""
        tag = xxhash.xxh3_64(np.packbits(self._bits()).tobytes())
        tag.update(np.ascontiguousarray(values).data)
        return tag.digest()

    def _bits(self) -> NDArray[np.uint8]:
        return np.unpackbits(np.array([self.size, self.digest], ">u8").view(np.uint8))


def unwrapped(name: str) -> list[str]:
    return [part for part in name.split(".") if part not in WRAPPERS]


def _listed(row: NDArray[np.float32] | None) -> NDArray[np.bool_]:
    return np.zeros((0, 128), np.bool_) if row is None or len(row) % 128 else (row > 0.5).reshape(-1, 128)


def whole_list(current: NDArray[np.float32] | None, history: NDArray[np.float32] | None) -> NDArray[np.float32]:
    """Joins the rows LAYOUT_ID and HISTORY_ID. If they disagree, an earlier Freshet has written the first since."""
    entries = [*_listed(history), *_listed(current)] if len(_listed(current)) else []
    by_length = {entry[:64].tobytes(): entry for entry in entries}
    return np.array(list(by_length.values()), np.float32).ravel()


def _listing(table: Table, id: int, bits: NDArray[np.uint8] | NDArray[np.float32]) -> Batch:
    """Layouts and tags are a few bytes, which go in the room that was granted for their weights."""
    batch = Batch.writing(table, [id], bits.astype(np.float32), None, Grid(), bulk=True)
    return dataclasses.replace(batch, paced=True)


@functools.cache
def tags_id(table: Table, partitions: int) -> int:
    """The id of the row with the tags of row 0's latest weights, oldest first.

    Anyone may write row 0, and only a tag says that its writer had a certain layout. It is a hash of that and of the
    weights' bytes, is published before them, and takes 8 weights from 0 to 255, which any format holds. One that is
    late or lost makes load_dense refuse, and never load wrongly. internal/tool/snapshot/tag.go tags imports.

    It is the highest id below LAYOUT_ID in row 0's partition. In another, a full link could keep it far behind row 0.
    """
    return _beside_the_weights(table, partitions, below=LAYOUT_ID)


def buffers_id(table: Table, partitions: int) -> int:
    """The id of the row with the bytes of the buffers that are not persistent. It is published before their record."""
    return _beside_the_weights(table, partitions, below=HISTORY_ID)


def _beside_the_weights(table: Table, partitions: int, below: int) -> int:
    wanted = _partition(table, 0, partitions)
    return next(id for id in range(below - 1, 0, -1) if _partition(table, id, partitions) == wanted)


def _partition(table: Table, id: int, partitions: int) -> int:
    return int(table.partitions(np.array([id], np.uint64), partitions)[0])


def eval_tag(tag: bytes) -> bytes:
    """Stands before the tag of weights that were copied in eval mode."""
    return xxhash.xxh3_64_digest(b"eval" + tag)


def tags_in(row: NDArray[np.float32] | None) -> list[bytes]:
    tags = bytes_in(row)
    return [] if len(tags) % 8 else [tags[start : start + 8] for start in range(0, len(tags), 8)]


def bytes_in(row: NDArray[np.float32] | None) -> bytes:
    """Each weight is one byte, unless they are below zero, as `_packed` makes them."""
    if row is not None and (row[:1] <= -1).any():
        return (-1 - row).astype("<u4").view(np.uint8).reshape(-1, 4)[:, :3].tobytes()
    return b"" if row is None else np.rint(row).clip(0, 255).astype(np.uint8).tobytes()


def room_for_buffers(table: Table) -> int:
    """How many bytes their row can have, and be no larger than 32 MiB."""
    return 24 << 20 if table.format is Format.FP32 else 16 << 20


def _packed(table: Table, row: bytes) -> NDArray[np.float32]:
    """A float32 holds every whole number up to 2^24, and so three bytes."""
    if table.format is not Format.FP32:
        return np.frombuffer(row, np.uint8).astype(np.float32)
    words = np.zeros((math.ceil(len(row) / 3), 4), np.uint8)
    words[:, :3].flat[: len(row)] = np.frombuffer(row, np.uint8)
    return -1 - words.view("<u4")[:, 0].astype(np.float32)


class LayoutRow:
    """A mirror's part in the rows LAYOUT_ID and HISTORY_ID, and in those of the tags and the buffers."""

    def __init__(
        self,
        table: Table,
        layout: Layout,
        trained_with: Callable[[], record.Record] = dict,
        buffers: Callable[[], bytes] = bytes,
    ) -> None:
        self._table, self._layout, self._trained_with, self._buffers = table, layout, trained_with, buffers
        self._recorded: record.Record = {}

    def has_changed(self) -> bool:
        return self._trained_with() != self._recorded

    def check(self, publisher: Publisher, withdrawn: threading.Event) -> None:
        self._longer_list(publisher, withdrawn)

    def publish(
        self,
        publisher: Publisher,
        values: NDArray[np.uint8],
        towers: Mapping[Table, int],
        withdrawn: threading.Event,
        *,
        in_eval: bool = False,
    ) -> None:
        """Returns once the origin lists the layout, and has the tag of some weights."""
        self._list(publisher, withdrawn)
        self._tag(publisher, values, towers, withdrawn, in_eval=in_eval)

    def _tag(
        self,
        publisher: Publisher,
        values: NDArray[np.uint8],
        towers: Mapping[Table, int],
        withdrawn: threading.Event,
        *,
        in_eval: bool,
    ) -> None:
        ours = _partition(self._table, 0, publisher._partitions)
        queued = sum(size for table, size in towers.items() if _partition(table, 0, publisher._partitions) == ours)
        tag, kept = self._layout.tag(values), min(max(queued // 64, _FEWEST_TAGS), _MOST_TAGS)
        id = tags_id(self._table, publisher._partitions)
        earlier, tags = record.split(tags_in(self._read(publisher, withdrawn, id)))
        new = [eval_tag(tag), tag] if in_eval else [tag]
        tags = [other for other in tags if other not in (tag, eval_tag(tag))] + new
        recorded, had = self._trained_with(), record.buffers_in(earlier)
        has_others = record.buffers_in(recorded) != had
        if any(facts != had.get(key, facts) for key, facts in record.buffers_in(recorded).items()):
            tags = new  # Older weights must not be loaded with these buffers.
        if self._buffers() and (has_others or not self._recorded):
            place = buffers_id(self._table, publisher._partitions)
            if not bytes_in(self._read(publisher, withdrawn, place)).startswith(self._buffers()):
                self._write(publisher, withdrawn, place, _packed(self._table, self._buffers()))
        self._recorded = recorded
        pieces = record.join(record.following(earlier, recorded), tags[-kept * len(new) :])
        self._write(publisher, withdrawn, id, np.frombuffer(b"".join(pieces), np.uint8).astype(np.float32))

    def _write(self, publisher: Publisher, withdrawn: threading.Event, id: int, row: NDArray[np.float32]) -> None:
        publisher.submit_batch(dataclasses.replace(_listing(self._table, id, row), withdrawn=withdrawn)).wait()

    def _list(self, publisher: Publisher, withdrawn: threading.Event) -> None:
        pause = 0.0
        while not np.array_equal(_listed(self._read(publisher, withdrawn)), [self._layout._bits()]):
            if self._longer_list(publisher, withdrawn) is None:
                # By the weights' own writer, so that a trainer which has been fenced cannot describe its successor's.
                publisher.submit_batch(dataclasses.replace(self._layout.row(self._table), withdrawn=withdrawn)).wait()
                break
            withdrawn.wait(secrets.SystemRandom().uniform(0, pause))  # Mirrors that start together fence each other.
            pause = min(2 * pause + 0.1, 10)
            with contextlib.suppress(FencedError), publisher._open_another(_WRITER) as writer:
                if longer := self._longer_list(publisher, withdrawn):
                    writer.submit_batch(longer).wait()

    def _longer_list(self, publisher: Publisher, withdrawn: threading.Event) -> Batch | None:
        """Returns the next write toward a list that has this layout and forgets no other, if any is needed."""
        # In the opposite order to that in which they are written.
        current, history = (self._read(publisher, withdrawn, id) for id in (LAYOUT_ID, HISTORY_ID))
        listed = whole_list(current, history)
        if not self._is_in(listed):
            listed = np.append(listed, self._layout._bits())
        entries = _listed(listed)
        if (len(entries) > 1 or history is not None) and not np.array_equal(_listed(history), entries):
            return _listing(self._table, HISTORY_ID, listed)
        return None if len(_listed(current)) else self._layout.row(self._table)

    def _read(
        self, publisher: Publisher, withdrawn: threading.Event, id: int = LAYOUT_ID
    ) -> NDArray[np.float32] | None:
        return publisher._read(self._table, id, lambda: not withdrawn.is_set())

    def _is_in(self, row: NDArray[np.float32] | None) -> bool:
        matches = self._layout.matches(row)
        if matches is False:
            raise ValueError(
                f"table {self._table.name!r} has had as many weights from a module whose tensors have other names or "
                "shapes, or whose integer buffers have other values, and a ranker could load one as the other: give "
                f"this module a new table. Or, if no ranker loads from the table, delete its rows 0 and {LAYOUT_ID}"
            )
        return bool(matches)


def check_plain(tensor: torch.Tensor, what: str) -> None:
    if nn.parameter.is_lazy(tensor) or tensor.is_meta:
        raise ValueError(f"{what} has no values yet: initialise the module first")
    if type(tensor.detach()) is not torch.Tensor or tensor.layout != torch.strided or tensor.is_quantized:
        raise ValueError(f"{what} is sharded, sparse or quantized: give a module with plain tensors")
    check_not_a_flat_view(tensor, what)


def check_not_a_flat_view(tensor: torch.Tensor, what: str) -> None:
    """An FSDP wrapper may leave such views in a module after a forward pass. They may be rounded, and are freed."""
    if getattr(tensor._base, "_is_flat_param", False):
        raise ValueError(f"{what} is sharded by FSDP: list it in ignored_modules, or give a module built apart")


def check_not_gathered(module: nn.Module, what: str) -> None:
    """After a forward pass, fully_shard may leave plain copies in a module, which may be rounded and are freed."""
    parts, seen = [module], {id(module)}
    for part in parts:  # Not modules(), which fails if the trainer adds one meanwhile.
        new = {id(child): child for child in list(part._modules.values()) if id(child) not in seen}
        parts += [child for child in new.values() if child is not None]
        seen.update(new)
        if _is_hooked_by_fsdp(part) or _is_tied_to_a_shard(part):
            raise ValueError(f"{what} is sharded by FSDP: list it in ignored_params, or give a module built apart")


def _is_hooked_by_fsdp(module: nn.Module) -> bool:
    """fully_shard hooks the state dict of the first module that has each parameter which it shards."""
    homes = (str(getattr(hook, "__module__", "")) for hook in list(module._state_dict_pre_hooks.values()))
    return any(home.startswith("torch.distributed.fsdp._fully_shard") for home in homes)


def _is_tied_to_a_shard(module: nn.Module) -> bool:
    """Only FSDP's own records name the others. Its mark on them is also on some that it ignores, and on copies."""
    registry = sys.modules.get("torch.distributed._composable_state")
    if not (registry and vars(module).get("_is_fsdp_managed_module") and module._parameters):
        return False
    roots = [root() for root in registry._module_state_mapping.keyrefs()]
    states = [registry._get_module_state(root) for root in roots if root is not None]
    groups = [
        group
        for state in states
        for group in getattr(state, "_fsdp_param_groups", None) or [getattr(state, "_fsdp_param_group", None)]
    ]
    return any(module in each._module_info.shared_modules for group in groups if group for each in group.fsdp_params)
