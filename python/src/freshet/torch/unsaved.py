"""A tower's buffers that are not persistent, and so are not in its row of weights.

The mirror holds them to their values at attach. It records digests of each, and publishes the values once, in a row of
their own. A table of sines differs in its last bits between two devices, and no comparison can tell that from a small
mistake. So a ranker's buffer has the trainer's digest, or is given the trainer's values, or is refused.
"""

import contextlib
import posixpath
import zlib
from collections.abc import Callable, Collection, Iterator, Sequence, Set

import torch
import xxhash
from torch import nn

from freshet.errors import FreshetError
from freshet.table import Table
from freshet.torch.copies import Constant, same_bits
from freshet.torch.layout import Layout, room_for_buffers, unwrapped
from freshet.torch.record import Facts, Record, buffers_in, with_buffers
from freshet.torch.writes import is_plain

#: A buffer that is further than this share of its largest value from the trainer's was built in another way. It is
#: refused, since it would be served as it is with imported weights, which come with no buffers.
_NEAR = 2.0**-7
#: A model may be cast to any of them, on either side.
_FLOATS = torch.float64, torch.float32, torch.float16, torch.bfloat16
#: The attribute of a module that names those of its buffers which a hook of load_state_dict has changed.
_FILLED = "_freshet_filled"


class UnsavedBuffers:
    """They must stay as they were at attach, apart from those that the trainer says no ranker needs."""

    def __init__(self, table: Table, tower: nn.Module, mirrored: Collection[nn.Module]) -> None:
        self.table = table.name.partition("@")[0]
        self._room = room_for_buffers(table)  # for compressed values. The smallest buffers go first.
        #: Each as the table's name, a dot and the buffer's path.
        self.left_out: set[str] = set()
        self._tower, self._mirrored = tower, mirrored
        self._as_attached = {name: each.detach().to("cpu", copy=True) for name, each in self._buffers().items()}
        shared = Layout(tower, mirrored).shared_path()
        self._keys = {f"{self.table}.{name}": _key(name, shared) for name in _unsaved(tower, mirrored)}
        self._described: tuple[Record, bytes] | None = None

    def constants(self) -> list[Constant]:
        return [
            Constant(tensor, self._as_attached.get(name), _changed(name))
            for name, tensor in self._buffers().items()
            if name not in self.left_out
        ]

    def described(self) -> tuple[Record, bytes]:
        """Their part of the tower's record, and their row. Only the mirror's thread asks, once left_out is known."""
        if self._described is None:
            kept = {key: self._as_attached.get(name) for name, key in self._keys.items() if name not in self.left_out}
            facts: dict[str, Facts] = {key: {} for key in kept}
            row, tensors = b"", {key: each for key, each in kept.items() if each is not None}
            for key, tensor in sorted(tensors.items(), key=lambda item: item[1].nbytes):
                kinds = _types_of(tensor)
                digests = {str(kind): xxhash.xxh3_64_hexdigest(_bytes_of(tensor, kind)) for kind in kinds}
                facts[key] = {"shape": list(tensor.shape), "digests": digests}
                packed = b"" if kinds == [torch.long] else zlib.compress(_bytes_of(tensor, kinds[0]), 1)
                if 0 < len(packed) <= self._room - len(row):
                    facts[key]["place"] = [len(row), len(row := row + packed)]
            self._described = with_buffers(facts), row
        return self._described

    def _buffers(self) -> dict[str, torch.Tensor]:
        buffers = _unsaved(self._tower, self._mirrored)
        return {f"{self.table}.{name}": buffer for name, buffer in buffers.items() if buffer is not None}


def unsaved_in(tower: nn.Module) -> set[torch.Tensor]:
    return {buffer for buffer in _unsaved(tower, ()).values() if buffer is not None}


@contextlib.contextmanager
def noting_filled(module: nn.Module) -> Iterator[None]:
    """Marks the buffers whose values a hook changes, as when it fills them from the weights at each load.

    Those have been compared once, and never can be again. The mark is an attribute, so copies and pickles have it.
    """
    before = {name: each if each is None else each.detach().clone() for name, each in _unfilled(module).items()}
    yield
    for path, part in module.named_modules():
        for name in part._non_persistent_buffers_set:
            full, now = _name_at(path, name), part._buffers.get(name)
            if full in before and now is not None and is_plain(now) and not _is_same(before[full], now):
                vars(part)[_FILLED] = {name, *vars(part).get(_FILLED, ())}


def _is_same(before: torch.Tensor | None, now: torch.Tensor) -> bool:
    return (
        before is not None
        and (before.dtype, before.device) == (now.dtype, now.device)
        and same_bits(before, now.detach().resolve_conj())
    )


def _unfilled(tower: nn.Module) -> dict[str, torch.Tensor | None]:
    filled = {_name_at(path, name) for path, part in tower.named_modules() for name in vars(part).get(_FILLED, ())}
    return {name: buffer for name, buffer in _unsaved(tower, ()).items() if name not in filled}


def buffers_to_load(
    table: str, tower: nn.Module, record: Record, row: Callable[[], bytes], fixed: Set[torch.Tensor]
) -> dict[torch.Tensor, torch.Tensor]:
    """Returns the trainer's values for those of a ranker's buffers that differ a little. Raises if one differs more."""
    trained, shared, wanted = buffers_in(record), Layout(tower).shared_path(), {}
    for name, buffer in _unfilled(tower).items():
        theirs = trained.get(_key(name, shared))
        if theirs is None or buffer is None or buffer in fixed:  # One that is None has yet to be computed.
            continue
        if theirs.get("shape") == list(buffer.shape):
            kind = next((each for each in _types_of(buffer) if str(each) in theirs["digests"]), None)
            if kind and xxhash.xxh3_64_hexdigest(_bytes_of(buffer, kind)) == theirs["digests"][str(kind)]:
                continue
            if "place" in theirs and _is_near(buffer, values := _values_in(row(), theirs, table)):
                if 0 in buffer.stride():  # An expanded tensor cannot be written.
                    buffer.data = buffer.contiguous()
                wanted[buffer] = values
                continue
        listed = f"{table.partition('@')[0]}.{name}"
        raise ValueError(
            f"the buffer {listed} is not persistent, and has other values than its trainer's: register it with "
            "persistent=True, or build the module as the trainer does and do not call it first. If the two may "
            f"differ, as with a cache, attach with unpublished=[{listed!r}]"
        )
    return wanted


def _is_near(buffer: torch.Tensor, values: torch.Tensor) -> bool:
    """A mask's -1e9 is an infinity in float16, so values are cut off where the narrower of their types ends."""
    if (buffer.is_floating_point(), buffer.is_complex()) != (values.is_floating_point(), values.is_complex()):
        return False
    wide = torch.complex128 if values.is_complex() else torch.float64
    flat = (each.detach().to("cpu", wide).flatten().view(torch.float64) for each in (buffer, values))
    limit = 6e4 if torch.float16 in (buffer.dtype, values.dtype) else 3e38
    ours, theirs = (each.nan_to_num().clamp(-limit, limit) for each in flat)
    return bool((ours - theirs).abs().max() <= _NEAR * theirs.abs().max())


def _values_in(row: bytes, theirs: Facts, table: str) -> torch.Tensor:
    kind, digest = next(iter(theirs["digests"].items()))
    with contextlib.suppress(zlib.error):
        if xxhash.xxh3_64_hexdigest(values := zlib.decompress(row[slice(*theirs["place"])])) == digest:
            return torch.frombuffer(bytearray(values), dtype=getattr(torch, kind.removeprefix("torch.")))
    raise FreshetError(f"the region does not have the buffers that go with table {table!r} yet: try again")


def _types_of(tensor: torch.Tensor) -> list[torch.dtype]:
    """One that holds its values, and then the narrower ones. Two buffers are compared in the widest that both have."""
    if tensor.dtype in _FLOATS:
        return [tensor.dtype, *(each for each in _FLOATS if each.itemsize < tensor.element_size())]
    return [torch.complex64 if tensor.is_complex() else torch.float32 if tensor.is_floating_point() else torch.long]


def _bytes_of(tensor: torch.Tensor, kind: torch.dtype) -> bytes:
    flat = torch.empty(tensor.shape, dtype=kind, device="cpu").copy_(tensor.detach()).view(-1)
    return flat.view(torch.uint8).numpy().tobytes() if len(flat) else b""


def _unsaved(tower: nn.Module, mirrored: Collection[nn.Module]) -> dict[str, torch.Tensor | None]:
    return {
        _name_at(path, name): buffer
        for path, part in tower.named_modules()
        if part._non_persistent_buffers_set and part not in mirrored
        for name, buffer in part._buffers.items()
        if name in part._non_persistent_buffers_set and (buffer is None or is_plain(buffer))
    }


def _name_at(path: str, name: str) -> str:
    """A wrapper that comes after attach, as that of torch.compile, changes no name."""
    return ".".join([*filter(None, unwrapped(path)), name])


def _key(name: str, shared: list[str]) -> str:
    """It is the same whether a tower is given alone or inside its model."""
    return posixpath.relpath("/" + name.replace(".", "/"), "/" + "/".join(shared))


def leave_out(names: Collection[str], towers: Sequence[UnsavedBuffers]) -> None:
    """A buffer may be registered later, so only the table in each name is checked."""
    for name in names:
        owners = [tower for tower in towers if name.startswith(f"{tower.table}.")]
        if not owners:
            raise ValueError(f"unpublished has {name!r}: give a dense table's name, a dot, and the path of its buffer")
        for tower in owners:
            tower.left_out.add(name)


def _changed(name: str) -> ValueError:
    return ValueError(
        f"the buffer {name} has changed, and is not persistent, so no ranker would get its new value: register it "
        "with persistent=True. If rankers do not need it, as with a counter or a cache, attach with "
        f"unpublished=[{name!r}]"
    )
