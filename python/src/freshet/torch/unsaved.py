"""A tower's buffers that are not persistent. No row carries them, and a ranker has those that it was built with."""

from collections.abc import Collection, Sequence

import torch
from torch import nn

from freshet.torch.copies import Constant
from freshet.torch.layout import WRAPPERS
from freshet.torch.writes import is_plain


class UnsavedBuffers:
    """They must stay as they were at attach, apart from those that the trainer says no ranker needs."""

    def __init__(self, table: str, tower: nn.Module, mirrored: Collection[nn.Module]) -> None:
        self.table = table.partition("@")[0]
        #: Each as the table's name, a dot and the buffer's path.
        self.left_out: set[str] = set()
        self._tower, self._mirrored = tower, mirrored
        self._as_attached = {name: each.detach().to("cpu", copy=True) for name, each in self._buffers().items()}

    def constants(self) -> list[Constant]:
        return [
            Constant(tensor, self._as_attached.get(name), _changed(name))
            for name, tensor in self._buffers().items()
            if name not in self.left_out
        ]

    def _buffers(self) -> dict[str, torch.Tensor]:
        """A wrapper that comes after attach, as that of torch.compile, changes no name."""
        return {
            ".".join([self.table, *(step for step in path.split(".") if step and step not in WRAPPERS), name]): buffer
            for path, part in self._tower.named_modules()
            if part._non_persistent_buffers_set and part not in self._mirrored
            for name, buffer in part._buffers.items()
            if name in part._non_persistent_buffers_set and buffer is not None and is_plain(buffer)
        }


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
