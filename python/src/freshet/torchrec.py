"""Attaches Freshet to a sharded TorchRec model, through its delta tracker.

The tracker is asked only for ids. They count from the start of this rank's shard, and any states that come with
them are old values or the optimizer's. So the rows are read from the shard itself.
"""

import collections
import contextlib
import time
import weakref
from collections.abc import Iterator, Mapping
from typing import Any

from torch import nn
from torchrec.distributed import DistributedModelParallel
from torchrec.distributed.fp_embeddingbag import ShardedFeatureProcessedEmbeddingBagCollection
from torchrec.distributed.model_tracker.delta_store import DeltaStoreTrec
from torchrec.distributed.model_tracker.types import DeltaTrackerConfig
from torchrec.distributed.types import ShardedModule, ShardedTensor, ShardingEnv2D

from freshet.changes import Changes
from freshet.mirror import Mirror, OnPublished
from freshet.publisher import Publisher
from freshet.table import Table
from freshet.torch.sources import Matrix, some_thread_is_loading, track_layers

CONSUMER = "freshet"
#: Other kernels keep a row's newest value in a cache, or have no matrix at all.
_KERNELS = ("dense", "fused", "fused_uvm")
#: How often steps look whether tables are still where they were. That takes a state dict, which is too dear for each.
_LOOK_EVERY = 1.0


def attach(
    publisher: Publisher,
    model: DistributedModelParallel,
    tables: Mapping[str, str | nn.Module],
    *,
    every: float = 1,
    dense_every: float = 10,
    initial: bool = True,
    on_published: OnPublished | None = None,
) -> "TrackerMirror":
    """As freshet.torch.attach, but tables gives the name of a TorchRec table, or the module for a dense table.

    Call it on every rank, each with a writer of its own. A rank publishes its shards, and rank 0 what all ranks
    hold. If the model has a delta tracker already, "freshet" must be among its consumers.
    """
    if isinstance(model._env, ShardingEnv2D):  # Each replica has a rank 0, and they would overwrite each other.
        raise ValueError(
            "the model has replicas, as in a DMPCollection: shard it with a plain DistributedModelParallel"
        )
    tracker = model.init_torchrec_delta_tracker(DeltaTrackerConfig(consumers=[CONSUMER]))
    if CONSUMER not in tracker.per_consumer_batch_idx and tracker not in _mirrors:
        raise ValueError(f"the model's delta tracker does not know {CONSUMER!r}: add that to its consumers")
    if not _mirrors.setdefault(tracker, []):  # until the mirror has started, since the model may yet be refused
        _stop_consuming(tracker)
    tracked: list[tuple[str | None, Changes]] = []
    layouts, shards = {}, []
    for name, source in tables.items():
        table = publisher.table(name)
        if table.dense == isinstance(source, str):
            raise TypeError(f"table {name!r}: give a module for a dense table, and a TorchRec table's name for another")
        if isinstance(source, str):
            owner = _owner(tracker, source)
            tracked += _track_shards(table, model, tracker, owner, source)
            shards.append((owner, source, _addresses(owner.state_dict(), source)))
        elif any(isinstance(part, ShardedModule) for part in source.modules()):
            raise ValueError(f"the module for table {name!r} has sharded tables inside it: give only its dense part")
        elif model._env.rank == 0:
            changes, layout = track_layers(table, source)
            tracked.append((None, changes))
            layouts[changes] = layout
    mirror = TrackerMirror(
        publisher,
        [changes for _, changes in tracked],
        layouts,
        some_thread_is_loading,
        every=every,
        dense_every=dense_every,
        initial=initial,
        on_published=on_published,
    )
    mirror._tracker, mirror._tracked, mirror._shards = tracker, tracked, shards
    mirror._elsewhere = set(tables) - {changes.table.name for _, changes in tracked}
    mirror._start()
    if not _mirrors[tracker]:
        _start_consuming(tracker)
    _mirrors[tracker].append(mirror)
    return mirror


class TrackerMirror(Mirror):
    """A mirror that is told of each step, because fused optimizers change rows during the backward pass."""

    _tracker: Any
    #: Each shard, with the name under which the tracker reports all its changes, if it does.
    _tracked: list[tuple[str | None, Changes]]
    #: Each table's collection and name, and where its weights were at the start.
    _shards: list[tuple[Any, str, list[int]]]
    #: When a step is next to compare those.
    _look_at = 0.0
    #: The tables that only other ranks publish.
    _elsewhere: set[str]
    #: The dense tables that a step changed before it raised. A flush or a finished step makes them whole again.
    _halves: frozenset[Changes] = frozenset()

    @contextlib.contextmanager
    def step(self) -> Iterator[None]:
        """Put a batch's forward pass, backward pass and optimizer step inside one."""
        if time.monotonic() >= self._look_at:
            self._check_shards()
            self._look_at = time.monotonic() + _LOOK_EVERY
        self._begin_step(begins_update=not self._open_steps)
        self._open_steps += 1
        finished = cut_short = False
        try:
            yield
            finished = True
        except (SystemExit, KeyboardInterrupt):
            cut_short = True  # The step then lasts until the next step or flush, so that no half of it is copied.
            raise
        finally:
            self._open_steps -= 1
            try:
                if not finished:
                    self._note_failure()
                elif not self._open_steps:
                    self._halves = frozenset()
                self._mark_step()
            finally:
                if not cut_short:
                    self._end_step(ends_update=finished and not self._open_steps)

    def _is_mid_update(self, changes: Changes | None = None) -> bool:
        return bool(self._halves) if changes is None else changes in self._halves

    def _note_failure(self) -> None:
        """All count until they have been compared, since a signal may come meanwhile."""
        self._halves = frozenset(self._layouts)
        self._halves = frozenset(changes for changes in self._layouts if not self._whole[changes].has_the_parameters())

    def _take_as_whole(self) -> None:
        self._halves = frozenset()
        super()._take_as_whole()

    def mark(self, table: str) -> None:
        """Every rank may call it, whether or not it has a part of the table."""
        if table not in self._elsewhere:
            super().mark(table)

    def _flush(self, timeout: float | None, leaving: BaseException | None) -> bool:
        self._check_shards()
        return super()._flush(timeout, leaving)

    def _check_shards(self) -> None:
        """The mirror would go on reading the old tensors, which never change again."""
        states = {owner: owner.state_dict() for owner in {owner for owner, _, _ in self._shards}}
        for owner, name, addresses in self._shards:
            if _addresses(states[owner], name) != addresses:
                raise ValueError(f"table {name!r} was moved or sharded anew: attach a new mirror, with initial=True")

    def _stop(self, linger: float) -> None:
        _mirrors[self._tracker] = [mirror for mirror in _mirrors[self._tracker] if mirror is not self]
        if not _mirrors[self._tracker]:
            _stop_consuming(self._tracker)
        super()._stop(linger)

    def _mark_step(self) -> None:
        looked_up = _read_lookups(self._tracker) if _mirrors[self._tracker] else {}
        for mirror in _mirrors[self._tracker]:
            for name, changes in mirror._tracked:
                for lookup in looked_up.get(name, ()):
                    changes.mark(lookup.ids.cpu().numpy())
        misreported = any(_mixes_features_up(owner) for owner, _, _ in self._shards)
        for name, changes in self._tracked:
            if changes.table.dense:
                continue
            changes.notice_edits()  # A fused kernel's are not counted, so these are the trainer's own.
            if name is None or misreported:
                changes.suspect_all()


#: The open mirrors of each tracker. They are one consumer, so whichever reads the lookups tells them all.
_mirrors: weakref.WeakKeyDictionary[Any, list[TrackerMirror]] = weakref.WeakKeyDictionary()


class _NoStore(DeltaStoreTrec):  # type: ignore[misc]
    def append(self, *_: object, **__: object) -> None:
        pass


def _stop_consuming(tracker: Any) -> None:
    """A tracker cannot be taken off a model, and keeps each lookup until all its consumers have read it."""
    if tracker.per_consumer_batch_idx.keys() == {CONSUMER}:
        tracker.store = _NoStore(tracker.store.updateMode)
    else:
        tracker.per_consumer_batch_idx.pop(CONSUMER, None)


def _start_consuming(tracker: Any) -> None:
    if isinstance(tracker.store, _NoStore):
        tracker.store = DeltaStoreTrec(tracker.store.updateMode)
    tracker.per_consumer_batch_idx[CONSUMER] = tracker.curr_batch_idx


def _read_lookups(tracker: Any) -> Any:
    """Returns each table's lookups since the last call. The tracker's own get_unique_ids fails if a table has none."""
    read_up_to, end = tracker.per_consumer_batch_idx, tracker.curr_batch_idx + 1
    lookups = tracker.store.get_indexed_lookups(read_up_to[CONSUMER], end)
    read_up_to[CONSUMER] = end
    if tracker._delete_on_read:
        tracker.store.delete(up_to_idx=min(read_up_to.values()))
    tracker.step()  # Lookups made after a read, in the same step of the tracker, are never reported.
    return lookups


def _mixes_features_up(owner: Any) -> bool:
    """After reshard, a collection may skip the reordering that it needs, and look a feature up in another's table."""
    return bool(getattr(owner, "_features_order", None)) and not getattr(owner, "_has_features_permute", True)


def _owner(tracker: Any, name: str) -> Any:
    """The collection that has a table."""
    owners = [module for module in tracker.get_tracked_modules().values() if name in module.module_sharding_plan]
    if len(owners) != 1:
        raise ValueError(f"the tracker follows {len(owners)} tables named {name!r}: give a name that one table has")
    return owners[0]


def _weight(state: Mapping[str, Any], name: str) -> Any:
    return next(weight for key, weight in state.items() if key.endswith(f".{name}.weight"))


def _addresses(state: Mapping[str, Any], name: str) -> list[int]:
    weight = _weight(state, name)
    tensors = [shard.tensor for shard in weight.local_shards()] if isinstance(weight, ShardedTensor) else [weight]
    return [tensor.data_ptr() for tensor in tensors]


def _track_shards(
    table: Table, model: DistributedModelParallel, tracker: Any, owner: Any, name: str
) -> list[tuple[str | None, Changes]]:
    """Returns what this rank publishes of a TorchRec table."""
    wrappers = [
        module
        for module in model.module.modules()
        if isinstance(module, ShardedModule) and module is not owner and owner in module.modules()
    ]
    for wrapper in wrappers:
        if not isinstance(wrapper, ShardedFeatureProcessedEmbeddingBagCollection):
            raise ValueError(
                f"table {name!r} is inside a {type(wrapper).__name__}. With managed collisions or pruning its rows are "
                "slots, which rankers cannot find by id: mirror a plain EmbeddingBagCollection or EmbeddingCollection"
            )
    plan, path = owner.module_sharding_plan[name], tracker.table_to_fqn[name]
    if plan.sharding_type not in ("table_wise", "row_wise", "table_row_wise", "data_parallel"):
        raise ValueError(f"table {name!r} is {plan.sharding_type}, so no rank has whole rows: shard it by table or row")
    if plan.compute_kernel not in _KERNELS:
        raise ValueError(f"table {name!r} has the kernel {plan.compute_kernel}: constrain it to one of {_KERNELS}")
    weight = _weight(owner.state_dict(), name)
    if plan.sharding_type == "data_parallel":  # Other ranks' lookups move its rows too.
        return [(None, Changes(table, _matrix(weight, 0)))] if model._env.rank == 0 else []
    if not isinstance(weight, ShardedTensor):
        raise ValueError(f"table {name!r} is a {type(weight).__name__}: shard the model without output_dtensor")
    # The tracker credits a feature that several tables share to only one of them, and a wrapper goes round it.
    features = tracker.fqn_to_feature_names()
    uses = collections.Counter(feature for listed in features.values() for feature in listed)
    exact = not wrappers and plan.compute_kernel != "dense" and all(uses[feature] == 1 for feature in features[path])
    return [
        (path if exact else None, Changes(table, _matrix(shard.tensor, shard.metadata.shard_offsets[0])))
        for shard in weight.local_shards()
    ]


def _matrix(weight: Any, first_id: int) -> Matrix:
    if not weight.is_floating_point():
        raise ValueError(f"a table is stored as {weight.dtype}: train it in a floating-point type")
    return Matrix(lambda: weight, first_id)
