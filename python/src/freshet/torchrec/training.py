"""Attaches Freshet to a sharded TorchRec model.

TorchRec's own delta tracker is not used. It cannot be taken off a model again, it fails the next forward pass of some
models, and it reports a lookup when it is made. Nor is state_dict, which writes every cached table's cache back.
"""

import functools
from collections.abc import Collection, Mapping
from typing import Any

import torch
from torch import nn
from torch.utils.hooks import unserializable_hook
from torchrec.distributed import DistributedModelParallel
from torchrec.distributed.model_tracker.delta_store import DeltaStoreTrec
from torchrec.distributed.types import ShardedModule, ShardingEnv2D

from freshet.first_publish import Share
from freshet.mirror import Mirror, RowSource, TowerSource
from freshet.publisher import Publisher
from freshet.releases import name_in
from freshet.sender import ExpiredRows, ExtraRows, OnPublished, Options, OtherRun, UndeclaredEdits
from freshet.table import Table
from freshet.torch.earlier_options import check_options
from freshet.torch.holders import Holders
from freshet.torch.moments import untraced
from freshet.torch.record import Facts, pack_all
from freshet.torch.sources import Layers, tensors_of, track_layers
from freshet.torch.streams import Streams
from freshet.torch.unsaved import leave_out
from freshet.torch.watchdog import Watchdog
from freshet.torchrec.by_column import ColumnTable, Occasion, exchange_all, host_group
from freshet.torchrec.collisions import ManagedSlots
from freshet.torchrec.columns import check_column_order
from freshet.torchrec.kernels import Kernel, Shard, Stack, stack_up
from freshet.torchrec.pooling import check_pooling
from freshet.torchrec.tables import ShardedTable, has_raw_ids, sharded_collections
from freshet.torchrec.unsharded import mirror_unsharded


def attach(
    publisher: Publisher,
    model: nn.Module,
    tables: Mapping[str, str | nn.Module],
    *,
    every: float = 1,
    dense_every: float = 10,
    initial: bool = True,
    extra_rows: ExtraRows = "refuse",
    on_published: OnPublished | None = None,
    # It halves or quarters a tower's bytes. It is off because a raw input multiplies the error of its weights. Turn it
    # on if all the tower's inputs are normalised. See journal/bugs/193-lossy-tower-scores-far-off.md.
    round_towers: bool = False,
    expired_rows: ExpiredRows = "refuse",
    # "publish" spares a loop that clamps or averages its weights the blocks. It is off because noise for a pass makes
    # the same writes, and would be served. Turn it on if no pass runs on such noise. See journal/undeclared-edits.md.
    edits: UndeclaredEdits = "refuse",
    # "replace" starts a table over with new weights. It is off because a trainer that has lost its checkpoint would
    # then have random ones served. Turn it on for one start only. See journal/proof-of-descent.md.
    other_run: OtherRun = "refuse",
    unpublished: Collection[str] = (),
    # It lets a planner order the tables freely. It is off because a model that reads .values() would then be served
    # wrongly. Turn it on if the model reads pooled embeddings only by key. See journal/scoring-as-the-trainer.md.
    any_column_order: bool = False,
) -> Mirror:
    """As freshet.torch.attach, but tables gives the name of a TorchRec table, or the module for a dense table.

    If several collections have a table of one name, put the collection's path before it, as in "deep.user".
    Call it on every rank, each with a writer of its own. A rank publishes its shards, and rank 0 what all ranks hold.
    Put each batch's forward pass, backward pass and optimizer step inside `with mirror.step():`.
    If a table is sharded by column, all ranks must attach, end blocks, flush and close together.
    A collection whose columns sharding has reordered is refused, unless any_column_order says that it is read by key.
    """
    options = Options(
        every, dense_every, initial, extra_rows, on_published, expired_rows, edits, other_run, unpublished
    )
    if not isinstance(tables, Mapping):
        raise TypeError(f"tables is a {type(tables).__name__}: give a dict whose keys are the cluster's tables")
    sources = {publisher.table(name): source for name, source in tables.items()}
    for table, source in sources.items():
        if not isinstance(source, nn.Module if table.dense else str):
            raise TypeError(
                f"table {table.name!r} was given a {type(source).__name__}: "
                "give a module for a dense table, and a TorchRec table's name for another"
            )
    if isinstance(model, DistributedModelParallel):
        mirror: Mirror = _mirror_sharded(
            publisher, model, sources, options, any_column_order=any_column_order, round_towers=round_towers
        )
        mirror._start()
        _leave_tracker(model.get_delta_tracker())
        return mirror
    if not isinstance(model, nn.Module) or _has_sharded_parts(model):
        raise TypeError(
            f"the model is a {type(model).__name__}: give its DistributedModelParallel, or an unsharded module"
        )
    mirror = mirror_unsharded(
        publisher, model, sources, options, any_column_order=any_column_order, round_towers=round_towers
    )
    mirror._start()
    return mirror


def _mirror_sharded(
    publisher: Publisher,
    model: DistributedModelParallel,
    sources: Mapping[Table, str | nn.Module],
    options: Options,
    *,
    any_column_order: bool,
    round_towers: bool,
) -> "ShardedMirror":
    if isinstance(model._env, ShardingEnv2D):  # Each replica has a rank 0, and they would overwrite each other.
        raise ValueError(
            "the model has replicas, as in a DMPCollection: shard it with a plain DistributedModelParallel"
        )
    tables, shards, by_column, towers = [], [], [], []
    trained_with: dict[str, Facts] = {}
    plans: dict[str, int] = {}
    kernel_for = functools.cache(Kernel)
    for table, source in sources.items():
        if isinstance(source, str):
            tables.append(ShardedTable(model, source))
            trained_with[table.name.partition("@")[0]] = tables[-1].facts(any_column_order=any_column_order)
            plans[table.name] = tables[-1].hash_of_plan()
            own = tables[-1].shards(table, model._env.rank, kernel_for)
            if tables[-1].is_by_column:
                by_column.append(ColumnTable(table, own, host_group(model._env.process_group)))
                by_column[-1].joined.lineage = tables[-1].lineage_of(by_column[-1].joined)
            else:
                shards += own
        elif _has_sharded_parts(source):
            raise ValueError(
                f"the module for table {table.name!r} has sharded tables inside it: give only its dense part"
            )
        elif model._env.rank == 0:
            towers.append(track_layers(table, source, (), trained_with.copy, may_round=round_towers))
    if model._env.rank == 0:
        leave_out(options.unpublished, [tower.unsaved for tower in towers])
    has_tower = any(table.dense for table in sources)  # It may read any collection.
    for _, collection in sharded_collections(model.module):
        if has_tower or any(each.collection is collection for each in tables):
            check_pooling(collection, has_raw_ids=has_raw_ids(model.module, collection))
            if not any_column_order:
                check_column_order(model.module, collection)
    share = Share(
        list(sources),
        functools.partial(pack_all, trained_with),
        functools.partial(check_options, trained_with, list(sources), publisher._partitions),
        model._env.rank,
        model._env.world_size,
        plans,
    )
    return ShardedMirror(publisher, tables, shards, by_column, towers, share, options)


def _has_sharded_parts(module: nn.Module) -> bool:
    return any(isinstance(part, ShardedModule) for part in module.modules())


class ShardedMirror(Mirror):
    """A mirror that is told of each step, because fused optimizers change rows during the backward pass."""

    def __init__(
        self,
        publisher: Publisher,
        tables: list[ShardedTable],
        shards: list[Shard],
        by_column: list[ColumnTable],
        towers: list[Layers],
        share: Share,
        options: Options,
    ) -> None:
        trained = shards + [piece for table in by_column for piece in table.pieces]
        tensors = [tensor for shard in trained for tensor in shard.tensors()]
        tensors += [tensor for tower in towers for tensor in tensors_of(tower.module)]
        one_on_each_device = list({tensor.device: tensor for tensor in tensors}.values())
        weights = {shard.table.name: shard.tensors() for shard in trained}
        weights |= {tower.table.name: list(tower.module.parameters()) for tower in towers}
        watchdog = Watchdog(lambda: weights, signs_in_an_update=4 + len(trained) + len(towers))
        self._joined = [table.joined for table in by_column if table.joined.rows]
        super().__init__(
            publisher, [*shards, *self._joined], towers, Streams(lambda: one_on_each_device), watchdog, share, options
        )
        self._one_of_each_collection = list({table.collection: table for table in reversed(tables)}.values())
        self._kernels = {shard.kernel for shard in trained}
        self._by_column = by_column
        self._wait_for_ranks: float | None = None  # the timeout of the flush that is under way
        self._stacks = stack_up(shards)
        self._unfused = [shard for shard in shards if not shard.is_fused]
        self._tower_weights = [weight for tower in towers for weight in tower.module.parameters()]
        self._holders = Holders({tower.module: tower.table.name for tower in towers})
        self._backward_pass = -1  # the id of the last one that has reached a tower

    def mark(self, table: str) -> None:
        """A table that is sharded by column waits for the end of the next block, since it takes all ranks to read."""
        super().mark(table)
        for each in self._by_column:
            if each.table.name == name_in(self._release, table):
                each.mark_all()
                self._note_change()

    def _install_hooks(self) -> None:
        self._hooks.enter_context(self._holders.listening())
        stacks = self._stacks + [stack for table in self._by_column for stack in table.stacks]
        for kernel in self._kernels:
            hook = _LookupHook(self, [stack for stack in stacks if stack.kernel is kernel])
            self._hooks.enter_context(kernel.module.register_forward_hook(hook, with_kwargs=True))
        before_gradient = unserializable_hook(functools.partial(self._before_gradient))  # type: ignore[no-untyped-call]
        for weight in self._tower_weights:
            if weight.requires_grad:
                self._hooks.enter_context(weight.register_hook(before_gradient))  # type: ignore[no-untyped-call]

    @untraced
    def _before_gradient(self, _: torch.Tensor) -> None:
        """A tower may be trained with no block, over tables whose kernels are not mirrored or take no gradient."""
        before, self._backward_pass = self._backward_pass, torch._C._current_graph_task_id()
        if before != self._backward_pass and not self._open_blocks and not self._device.is_recording():
            self._note_change()
            self._note_training()

    def _accept_evictions(self, stacks: list[Stack]) -> None:
        """An eviction resets its slots by one edit of the buffer. Their new ids mark them, so no other row need be."""
        shards = [shard for stack in stacks for shard in stack.shards]
        for shard in shards:
            if shard.evictions_are_edits and isinstance(shard.slots, ManagedSlots) and shard.slots.has_evicted():
                for neighbour in filter(shard.shares_buffer_with, shards):
                    neighbour.accept_one_edit()

    def _before_update(self, looked_up: list[tuple[Stack, torch.Tensor]], _: torch.Tensor) -> None:
        """Autograd calls this just before the kernel's backward pass, and on its stream."""
        if self._sender.closed.is_set() or self._device.is_recording():
            return
        for stack, rows in looked_up:
            stack.mark(rows)
        self._note_change()
        self._note_training()

    def _end_block(self) -> None:
        for shard in self._unfused:
            shard.mark_all()
        self._join_columns(Occasion.BLOCK)

    def _assemble(self) -> None:
        self._join_columns(Occasion.FLUSH)

    def _copy_changes(self, embeddings: list[RowSource], towers: list[TowerSource]) -> None:
        self._holders.check(whole_model_too=True)
        super()._copy_changes(embeddings, towers)

    def _join_columns(self, occasion: Occasion) -> None:
        if self._by_column:
            with self._reading([]):
                exchange_all(self._by_column, occasion, self._wait_for_ranks)

    def _is_all_published(self) -> bool:
        with self._reading([]):
            if any(table.has_unsent_changes() for table in self._by_column):
                return False
        return super()._is_all_published()

    def _sources_with_news(self) -> list[RowSource]:
        edited = [shard for stack in self._stacks if stack.was_edited() for shard in stack.shards]
        return list(dict.fromkeys([*self._unfused, *self._joined, *edited]))

    def _copy_jointly(self) -> None:
        for stack in self._stacks:
            # Rows that have had to wait go first. Otherwise a busy trainer's new rows would take all the room for ever.
            has_waiting_rows = any(shard.has_deferred_rows() for shard in stack.shards)
            copies = stack.copy_recent(0 if has_waiting_rows else self._sender.room())
            queues = [self._embeddings[shard] for shard in stack.shards]
            self._sender.put_recent(zip(queues, copies, strict=False))

    def _gather_backlog(self) -> None:
        for stack in self._stacks:
            stack.hand_back()

    def _marks_since(self) -> list[float | None]:
        return super()._marks_since() + [stack.deferred_since for stack in self._stacks]

    def _check(self) -> None:
        super()._check()
        for table in self._one_of_each_collection:
            table.check_not_resharded()

    def _flush(self, timeout: float | None, leaving: BaseException | None) -> bool:
        self._check()
        for kernel in self._kernels:
            kernel.look()
        self._wait_for_ranks = timeout
        try:
            return super()._flush(timeout, leaving)
        finally:
            self._wait_for_ranks = None


class _LookupHook:
    """A forward hook on a kernel. In a copy or a pickle of the model it does nothing."""

    def __init__(self, mirror: ShardedMirror | None = None, stacks: list[Stack] | None = None) -> None:
        self._mirror = mirror
        self._stacks = stacks or []

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return _LookupHook, ()

    @untraced
    def __call__(self, _: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any], result: torch.Tensor) -> None:
        if self._mirror and result.requires_grad:
            self._mirror._accept_evictions(self._stacks)
            features = args[0] if args else kwargs["features"]
            looked_up = [(stack, stack.rows_in(features)) for stack in self._stacks]
            result.register_hook(functools.partial(self._mirror._before_update, looked_up))  # type: ignore[no-untyped-call]


class _NoStore(DeltaStoreTrec):  # type: ignore[misc]
    def append(self, *_: object, **__: object) -> None:
        pass


def _leave_tracker(tracker: Any) -> None:
    """A trainer's own tracker may list "freshet" as a consumer. It would keep every lookup for it, without end."""
    if tracker is None:
        return
    if tracker.per_consumer_batch_idx.keys() == {"freshet"}:
        tracker.store = _NoStore(tracker.store.updateMode)
    else:
        tracker.per_consumer_batch_idx.pop("freshet", None)
