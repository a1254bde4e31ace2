"""Tables that are keyed by raw id, as under TorchRec's managed collisions.

Each of the trainer's shards owns a range of ids, and gives the most used of them a slot: a row of its matrix. All its
other ids share its last slot. The cluster has a row for each id that has a slot, and each shard's shared row under an
id of its own. So a ranker needs no map of slots: for an id that is not found, it takes the owner's shared row.
"""

from dataclasses import dataclass
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Ids, Positions

#: The id of shard 0's shared row. That of shard n is n less.
FIRST_SHARED_ID = 2**63 - 1
MOST_SHARDS = 1 << 16
#: Stands in a map of slots for one that no id has.
EMPTY = np.uint64(FIRST_SHARED_ID - MOST_SHARDS)


@dataclass(frozen=True)
class IdSpace:
    """Ids below size are dealt to the shards in equal ranges, and the others in turn."""

    size: int
    shards: int

    def shared_ids(self) -> Ids:
        return np.uint64(FIRST_SHARED_ID) - np.arange(self.shards, dtype=np.uint64)

    def owners(self, ids: Ids) -> Positions:
        block = -(-self.size // self.shards)
        in_range = ids < np.uint64(block * self.shards)
        return np.where(in_range, ids // np.uint64(max(block, 1)), ids % np.uint64(self.shards)).astype(np.intp)

    def keepers(self, ids: Ids) -> Positions:
        """The shard that publishes or deletes each row. Shard 0 has the shared rows of shards that are no more."""
        shards = np.uint64(FIRST_SHARED_ID) - ids
        shared_by = np.where(shards < self.shards, shards, 0).astype(np.intp)
        return np.where(are_shared(ids), shared_by, self.owners(ids))


def are_shared(ids: Ids) -> NDArray[np.bool_]:
    return np.uint64(FIRST_SHARED_ID) - ids < MOST_SHARDS


class Reassignment(NamedTuple):
    """Slots, and the ids that they have from one safe moment on."""

    slots: Positions
    ids: Ids


class SlotMap(Protocol):
    space: IdSpace
    shard: int

    def has_changed(self) -> bool:
        """Whether the map may differ from what was last taken."""

    def take_reassignment(self) -> Reassignment | None:
        """What has changed since the last call. Before the first, all slots were empty."""
