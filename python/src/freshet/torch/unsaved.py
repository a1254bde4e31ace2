"""A tower's buffers that are not persistent. No row carries them, and a ranker has those that it was built with.

So the mirror holds them to their values at attach, and records a sketch of each, which a ranker holds its own to.
"""

import posixpath
from collections.abc import Collection, Sequence, Set

import torch
from torch import nn

from freshet.torch.copies import Constant
from freshet.torch.layout import Layout, unwrapped
from freshet.torch.record import Record
from freshet.torch.sketches import Sketch, are_alike, sketch_of
from freshet.torch.writes import is_plain

#: The sketches' place in a record, whose other keys are tables' names.
_IN_RECORD = ""


class UnsavedBuffers:
    """They must stay as they were at attach, apart from those that the trainer says no ranker needs."""

    def __init__(self, table: str, tower: nn.Module, mirrored: Collection[nn.Module]) -> None:
        self.table = table.partition("@")[0]
        #: Each as the table's name, a dot and the buffer's path.
        self.left_out: set[str] = set()
        self._tower, self._mirrored = tower, mirrored
        self._as_attached = {name: each.detach().to("cpu", copy=True) for name, each in self._buffers().items()}
        shared = Layout(tower, mirrored).shared_path()
        self._sketches = {
            f"{self.table}.{name}": (_key(name, shared), _sketch(buffer))
            for name, buffer in _unsaved(tower, mirrored).items()
        }

    def constants(self) -> list[Constant]:
        return [
            Constant(tensor, self._as_attached.get(name), _changed(name))
            for name, tensor in self._buffers().items()
            if name not in self.left_out
        ]

    def record(self) -> Record:
        """For the tower's record. Only the mirror's thread calls it, once left_out is known."""
        sketches = {key: sketch for name, (key, sketch) in self._sketches.items() if name not in self.left_out}
        return {_IN_RECORD: {"buffers": sketches}} if sketches else {}

    def _buffers(self) -> dict[str, torch.Tensor]:
        buffers = _unsaved(self._tower, self._mirrored)
        return {f"{self.table}.{name}": buffer for name, buffer in buffers.items() if buffer is not None}


def check_unsaved(table: str, tower: nn.Module, record: Record, fixed: Set[torch.Tensor] = frozenset()) -> None:
    """Raises ValueError if a ranker's tower has another value than the trainer's in a buffer that both have."""
    trained = sketches_in(record)
    if not trained:
        return
    shared = Layout(tower).shared_path()
    for name, buffer in _unsaved(tower, ()).items():
        theirs = trained.get(_key(name, shared))
        if theirs is None or buffer is None or buffer in fixed:  # One that is None has yet to be computed.
            continue
        if not are_alike(sketch_of(buffer), theirs):
            listed = f"{table.partition('@')[0]}.{name}"
            raise ValueError(
                f"the buffer {listed} is not persistent, and has other values than its trainer's: register it with "
                "persistent=True, or build the module as the trainer does and do not call it first. If the two may "
                f"differ, as with a cache, attach with unpublished=[{listed!r}]"
            )


def sketches_in(record: Record) -> dict[str, Sketch]:
    return dict(record.get(_IN_RECORD, {}).get("buffers", {}))


def _unsaved(tower: nn.Module, mirrored: Collection[nn.Module]) -> dict[str, torch.Tensor | None]:
    """A wrapper that comes after attach, as that of torch.compile, changes no name."""
    return {
        ".".join([*filter(None, unwrapped(path)), name]): buffer
        for path, part in tower.named_modules()
        if part._non_persistent_buffers_set and part not in mirrored
        for name, buffer in part._buffers.items()
        if name in part._non_persistent_buffers_set and (buffer is None or is_plain(buffer))
    }


def _key(name: str, shared: list[str]) -> str:
    """It is the same whether a tower is given alone or inside its model."""
    return posixpath.relpath("/" + name.replace(".", "/"), "/" + "/".join(shared))


def _sketch(buffer: torch.Tensor | None) -> Sketch:
    return {} if buffer is None else sketch_of(buffer)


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
