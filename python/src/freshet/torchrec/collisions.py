"""Follows the map by which TorchRec's managed collisions give raw ids their slots. slots.py says what is published."""

from typing import Any

import numpy as np
import torch
from torchrec.modules.mc_modules import MCHManagedCollisionModule

from freshet.slots import EMPTY, FIRST_SHARED_ID, IdSpace, Reassignment

#: What TorchRec has for the id of a slot that is free.
_FREE = torch.iinfo(torch.int64).max


def check_known_kind(manager: object, table: str) -> None:
    if type(manager) is not MCHManagedCollisionModule:
        raise ValueError(
            f"table {table!r} gets its slots from a {type(manager).__name__}, under which a ranker cannot tell what an "
            "id without a slot reads: use an MCHManagedCollisionModule"
        )


class ManagedSlots:
    """One shard's map, as of the last safe moment. It is a slots.SlotMap, and takes 8 bytes a slot on the device."""

    def __init__(self, collisions: Any, table: str, *, is_sharded: bool) -> None:
        """collisions is the ManagedCollisionCollection, or its sharded form."""
        manager = collisions._managed_collision_modules[table]
        check_known_kind(manager, table)
        if is_sharded and manager._input_hash_func and not collisions.need_preprocess:
            raise ValueError(
                f"table {table!r} has an input_hash_func, which rankers would apply and this trainer does not: "
                "remove it, or give need_preprocess=True"
            )
        segments = manager._output_segments_tensor.tolist()
        self.space = IdSpace(manager.input_size(), manager.buckets() if is_sharded else 1)
        self.shard: int = segments.index(manager._output_global_offset)
        self._manager = manager
        self._table = table
        self._ids = torch.full_like(manager._mch_sorted_raw_ids, _FREE)
        self._revision: list[tuple[int, int]] = []
        self._last_eviction = manager._evicted_emb_indices

    def has_evicted(self) -> bool:
        """Whether TorchRec has run an eviction since the last call."""
        before, self._last_eviction = self._last_eviction, self._manager._evicted_emb_indices
        return before is not self._last_eviction

    def has_changed(self) -> bool:
        return self._current_revision() != self._revision

    def _current_revision(self) -> list[tuple[int, int]]:
        tensors = self._manager._mch_sorted_raw_ids, self._manager._mch_remapped_ids_mapping
        return [(tensor.data_ptr(), tensor._version) for tensor in tensors]

    def take_reassignment(self) -> Reassignment | None:
        """It waits for the device only if the map has changed, and TorchRec has then done so too."""
        raw_ids, slots = self._manager._mch_sorted_raw_ids, self._manager._mch_remapped_ids_mapping
        if not self.has_changed():
            return None
        ids = torch.full_like(raw_ids, _FREE).scatter_(0, slots - self._manager._output_global_offset, raw_ids)
        changed = (ids != self._ids)[:-1].nonzero().flatten()
        changed_slots, new_ids = changed.numpy(force=True), ids[changed].numpy(force=True).astype(np.uint64)
        is_free = new_ids == np.uint64(_FREE)
        self._check_owned(new_ids[~is_free])
        new_ids[is_free] = EMPTY
        if not self._revision:
            changed_slots = np.append(changed_slots, len(ids) - 1)
            new_ids = np.append(new_ids, self.space.shared_ids()[self.shard])
        self._ids, self._revision = ids, self._current_revision()
        return Reassignment(changed_slots, new_ids)

    def _check_owned(self, ids: Any) -> None:
        """Two shards that had one id would overwrite each other."""
        is_reserved = (ids >= EMPTY) & (ids <= np.uint64(FIRST_SHARED_ID))
        if is_reserved.any():
            raise ValueError(
                f"table {self._table!r} has the id {ids[is_reserved][0]}, and those from {EMPTY} to {FIRST_SHARED_ID} "
                "are kept for shared rows: hash ids to a smaller range"
            )
        foreign = ids[self.space.owners(ids) != self.shard]
        if len(foreign):
            raise ValueError(
                f"shard {self.shard} of table {self._table!r} has a slot for the id {foreign[0]}, which is another "
                "shard's: load its checkpoint with the number of ranks and the input_hash_size that it was saved with"
            )
