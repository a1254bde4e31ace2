"""Attaches Freshet to a sharded TorchRec model, through its delta tracker.

The tracker is asked only for ids. They count from the start of this rank's shard, and any states that come with
them are old values or the optimizer's. So the rows are read from the shard itself.
"""

import collections
import contextlib
from collections.abc import Iterator, Mapping
from typing import Any

from torch import nn
from torchrec.distributed import DistributedModelParallel
from torchrec.distributed.model_tracker.types import DeltaTrackerConfig

from freshet.changes import Changes
from freshet.mirror import Mirror, OnPublished
from freshet.publisher import Publisher
from freshet.table import Table
from freshet.torch.sources import Matrix, track_layers

CONSUMER = "freshet"
#: Other kernels keep a row's newest value in a cache, or have no matrix at all.
_KERNELS = ("dense", "fused", "fused_uvm")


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
    tracker = model.init_torchrec_delta_tracker(DeltaTrackerConfig(consumers=[CONSUMER]))
    if CONSUMER not in tracker.per_consumer_batch_idx:
        raise ValueError(f"the model's delta tracker does not know {CONSUMER!r}: add that to its consumers")
    first = model._env.rank == 0
    tracked: list[tuple[str | None, Changes]] = []
    for name, source in tables.items():
        table = publisher.table(name)
        if table.dense == isinstance(source, str):
            raise TypeError(f"table {name!r}: give a module for a dense table, and a TorchRec table's name for another")
        if isinstance(source, str):
            tracked += _track_shards(table, tracker, source, first)
        elif first:
            tracked.append((None, track_layers(table, source)))
    changes = [changes for _, changes in tracked]
    mirror = TrackerMirror(
        publisher, changes, every=every, dense_every=dense_every, initial=initial, on_published=on_published
    )
    mirror._tracker, mirror._tracked = tracker, tracked
    return mirror


class TrackerMirror(Mirror):
    """A mirror that is told of each step, because fused optimizers change rows during the backward pass."""

    _tracker: Any
    #: Each shard, with the name under which the tracker reports all its changes, if it does.
    _tracked: list[tuple[str | None, Changes]]

    @contextlib.contextmanager
    def step(self) -> Iterator[None]:
        """Put a batch's forward pass, backward pass and optimizer step inside one."""
        self._begin_step()
        try:
            yield
        finally:
            looked_up = self._tracker.get_unique_ids(CONSUMER)
            self._tracker.step()  # Lookups made after a read, in the same step of the tracker, are never reported.
            for name, changes in self._tracked:
                changes.notice_edits()  # A fused kernel's are not counted, so these are the trainer's own.
                if name is None:
                    changes.suspect_all()
                elif name in looked_up:
                    changes.mark(looked_up[name].cpu().numpy())
            self._end_step()


def _track_shards(table: Table, tracker: Any, name: str, first: bool) -> list[tuple[str | None, Changes]]:
    """Returns what this rank publishes of a TorchRec table."""
    owners = [module for module in tracker.get_tracked_modules().values() if name in module.module_sharding_plan]
    if len(owners) != 1:
        raise ValueError(f"the tracker follows {len(owners)} tables named {name!r}: give a name that one table has")
    plan, path = owners[0].module_sharding_plan[name], tracker.table_to_fqn[name]
    if plan.sharding_type not in ("table_wise", "row_wise", "table_row_wise", "data_parallel"):
        raise ValueError(f"table {name!r} is {plan.sharding_type}, so no rank has whole rows: shard it by table or row")
    if plan.compute_kernel not in _KERNELS:
        raise ValueError(f"table {name!r} has the kernel {plan.compute_kernel}: constrain it to one of {_KERNELS}")
    weight = next(weight for key, weight in owners[0].state_dict().items() if key.endswith(f".{name}.weight"))
    if plan.sharding_type == "data_parallel":  # Other ranks' lookups move its rows too.
        return [(None, Changes(table, _matrix(weight, 0)))] if first else []
    # The tracker credits a feature that several tables share to only one of them.
    features = tracker.fqn_to_feature_names()
    uses = collections.Counter(feature for listed in features.values() for feature in listed)
    exact = plan.compute_kernel != "dense" and all(uses[feature] == 1 for feature in features[path])
    return [
        (path if exact else None, Changes(table, _matrix(shard.tensor, shard.metadata.shard_offsets[0])))
        for shard in weight.local_shards()
    ]


def _matrix(weight: Any, first_id: int) -> Matrix:
    return Matrix(lambda: weight, first_id)
