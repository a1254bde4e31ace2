"""Attaches Freshet to a sharded TorchRec model.

A fused kernel changes rows in the backward pass of the lookup that used them, and a pipeline may run that a step or
more after the lookup. So a hook on each lookup's result marks its rows when the result's gradient comes.

TorchRec's own delta tracker is not used. It cannot be taken off a model again, it fails the next forward pass of some
models, and it reports a lookup when it is made. Nor is state_dict, which writes every cached table's cache back.
"""

import functools
import time
from collections.abc import Iterator, Mapping
from typing import Any

import torch
from torch import nn
from torch.nn.parallel import DistributedDataParallel
from torchrec.distributed import DistributedModelParallel
from torchrec.distributed.embedding import ShardedEmbeddingCollection
from torchrec.distributed.embeddingbag import ShardedEmbeddingBagCollection
from torchrec.distributed.fp_embeddingbag import ShardedFeatureProcessedEmbeddingBagCollection
from torchrec.distributed.model_tracker.delta_store import DeltaStoreTrec
from torchrec.distributed.types import ShardedModule, ShardingEnv2D

from freshet.columns import check_column_order
from freshet.mirror import Mirror
from freshet.publisher import Publisher
from freshet.sender import ExtraRows, OnPublished, Options
from freshet.table import Table
from freshet.torch.moments import untraced
from freshet.torch.sources import Layers, Matrix, tensors_of, track_layers
from freshet.torch.streams import Streams
from freshet.torch.watchdog import Watchdog

#: Other kernels keep a row's newest value in a cache, or have no matrix at all.
_KERNELS = ("dense", "fused", "fused_uvm")
#: How often a shard asks its kernel whether the weights are still where they were.
_LOOK_EVERY = 1.0


def attach(
    publisher: Publisher,
    model: DistributedModelParallel,
    tables: Mapping[str, str | nn.Module],
    *,
    every: float = 1,
    dense_every: float = 10,
    initial: bool = True,
    extra_rows: ExtraRows = "refuse",
    on_published: OnPublished | None = None,
    # It lets a planner order the tables freely. It is off because a model that reads .values() would then be served
    # wrongly. Turn it on if the model reads pooled embeddings only by key. See journal/scoring-as-the-trainer.md.
    any_column_order: bool = False,
) -> "ShardedMirror":
    """As freshet.torch.attach, but tables gives the name of a TorchRec table, or the module for a dense table.

    If several collections have a table of one name, put the collection's path before it, as in "deep.user".
    Call it on every rank, each with a writer of its own. A rank publishes its shards, and rank 0 what all ranks hold.
    Put each batch's forward pass, backward pass and optimizer step inside `with mirror.step():`.
    A collection whose columns sharding has reordered is refused, unless any_column_order says that it is read by key.
    """
    options = Options(every, dense_every, initial, extra_rows, on_published)
    if not isinstance(model, DistributedModelParallel):
        raise TypeError(
            f"the model is a {type(model).__name__}: give its DistributedModelParallel, or use freshet.torch.attach"
        )
    if isinstance(model._env, ShardingEnv2D):  # Each replica has a rank 0, and they would overwrite each other.
        raise ValueError(
            "the model has replicas, as in a DMPCollection: shard it with a plain DistributedModelParallel"
        )
    if not isinstance(tables, Mapping):
        raise TypeError(f"tables is a {type(tables).__name__}: give a dict whose keys are the cluster's tables")
    collections, shards, towers = [], [], []
    for name, source in tables.items():
        table = publisher.table(name)
        if not isinstance(source, nn.Module if table.dense else str):
            raise TypeError(
                f"table {name!r} was given a {type(source).__name__}: "
                "give a module for a dense table, and a TorchRec table's name for another"
            )
        if isinstance(source, str):
            collections.append(_ShardedTable(model, source))
            shards += collections[-1].shards(table, model._env.rank)
        elif any(isinstance(part, ShardedModule) for part in source.modules()):
            raise ValueError(f"the module for table {name!r} has sharded tables inside it: give only its dense part")
        elif model._env.rank == 0:
            towers.append(track_layers(table, source))
    if not any_column_order:
        has_tower = any(isinstance(source, nn.Module) for source in tables.values())  # It may read any collection.
        mirrored = [each._collection for each in collections]
        for _, collection in _collections(model.module, ""):
            if has_tower or collection in mirrored:
                check_column_order(model.module, collection)
    mirror = ShardedMirror(publisher, collections, shards, towers, options)
    mirror._tables = {name: publisher.table(name) for name in tables}  # Any rank may mark any of them.
    mirror._start()
    _leave_tracker(model.get_delta_tracker())
    return mirror


class _Shard(Matrix):
    """This rank's rows of a table, in the kernel that looks them up together with those of other tables."""

    def __init__(self, table: Table, kernel: Any, index: int, *, is_fused: bool) -> None:
        configs = kernel.config.embedding_tables
        config = configs[index]
        first_id = config.local_metadata.shard_offsets[0] if config.local_metadata else 0
        is_last_shard = first_id + config.local_rows == config.num_embeddings
        super().__init__(table, kernel.split_embedding_weights()[index], first_id, is_last_shard=is_last_shard)
        self.kernel = kernel
        #: Whether only this rank's lookups move its rows. Otherwise an optimizer, or another rank, may move any.
        self.is_fused = is_fused
        self._name = config.name
        self._index = index
        self._first_feature = sum(earlier.num_features() for earlier in configs[:index])
        self._features = config.num_features()
        self._look_at = 0.0

    def look(self) -> None:
        if time.monotonic() >= self._look_at:
            self.check_not_moved()
        super().look()

    def check_not_moved(self) -> None:
        if self.kernel.split_embedding_weights()[self._index].data_ptr() != self._weight.data_ptr():
            raise _moved(self._name)
        self._look_at = time.monotonic() + _LOOK_EVERY

    def ids_in(self, features: Any) -> torch.Tensor:
        """Its part of the kernel's input. Those ids count from the start of the shard."""
        ids: torch.Tensor = features.values()
        if self._features == len(features.keys()):
            return ids
        offsets = features.offset_per_key()
        return ids[offsets[self._first_feature] : offsets[self._first_feature + self._features]]


class _ShardedTable:
    """A TorchRec table, of which this rank may hold no part."""

    def __init__(self, model: DistributedModelParallel, name: str) -> None:
        self._collection, self._name = _find(model, name)
        self._kernels = list(_kernels_of(self._collection))
        for module in model.module.modules():
            is_wrapper = module is not self._collection and isinstance(module, ShardedModule)
            keeps_ids = isinstance(module, ShardedFeatureProcessedEmbeddingBagCollection)
            if is_wrapper and not keeps_ids and self._collection in module.modules():
                raise ValueError(
                    f"table {name!r} is inside a {type(module).__name__}. With managed collisions or pruning its rows "
                    "are slots, which rankers cannot find by id: mirror a plain EmbeddingBagCollection or "
                    "EmbeddingCollection"
                )
        plan = self._plan = self._collection.module_sharding_plan[self._name]
        if plan.sharding_type not in ("table_wise", "row_wise", "table_row_wise", "data_parallel"):
            raise ValueError(
                f"table {name!r} is {plan.sharding_type}, so no rank has whole rows: shard it by table or row"
            )
        if plan.compute_kernel not in _KERNELS:
            raise ValueError(f"table {name!r} has the kernel {plan.compute_kernel}: constrain it to one of {_KERNELS}")

    def shards(self, table: Table, rank: int) -> list[_Shard]:
        """Those that this rank publishes."""
        is_copied = self._plan.sharding_type == "data_parallel"
        if is_copied and rank != 0:
            return []
        return [
            _Shard(table, kernel, index, is_fused=not is_copied and self._plan.compute_kernel != "dense")
            for kernel in self._kernels
            for index, config in enumerate(kernel.config.embedding_tables)
            if config.name == self._name and config.local_rows
        ]

    def check_not_resharded(self) -> None:
        """The mirror would go on reading the old kernels' weights, which never change again."""
        if list(_kernels_of(self._collection)) != self._kernels:
            raise _moved(self._name)


class ShardedMirror(Mirror):
    """A mirror that is told of each step, because fused optimizers change rows during the backward pass."""

    def __init__(
        self,
        publisher: Publisher,
        tables: list[_ShardedTable],
        shards: list[_Shard],
        towers: list[Layers],
        options: Options,
    ) -> None:
        tensors = [tensor for shard in shards for tensor in shard.tensors()]
        tensors += [tensor for tower in towers for tensor in tensors_of(tower.module)]
        one_on_each_device = list({tensor.device: tensor for tensor in tensors}.values())
        weights = {shard.table.name: shard.tensors() for shard in shards}
        weights |= {tower.table.name: list(tower.module.parameters()) for tower in towers}
        watchdog = Watchdog(lambda: weights, signs_in_an_update=4 + len(shards))
        super().__init__(publisher, shards, towers, Streams(lambda: one_on_each_device), watchdog, options)
        self._sharded_tables = tables
        self._shards = shards

    def _install_hooks(self) -> None:
        for kernel in {shard.kernel for shard in self._shards}:
            shards = [shard for shard in self._shards if shard.kernel is kernel]
            self._hooks.enter_context(kernel.register_forward_hook(_LookupHook(self, shards), with_kwargs=True))

    def _before_update(self, looked_up: list[tuple[_Shard, torch.Tensor]], _: torch.Tensor) -> None:
        """Autograd calls this just before the kernel's backward pass, and on its stream."""
        if self._sender.closed.is_set() or self._device.is_recording():
            return
        for shard, ids in looked_up:
            shard.mark(ids)
        self._note_change()
        self._note_training()

    def _end_block(self) -> None:
        for shard in self._shards:
            if not shard.is_fused:
                shard.mark_all()

    def _check(self) -> None:
        super()._check()
        for table in self._sharded_tables:
            table.check_not_resharded()

    def _flush(self, timeout: float | None, leaving: BaseException | None) -> bool:
        self._check()
        for shard in self._shards:
            shard.check_not_moved()
        return super()._flush(timeout, leaving)


class _LookupHook:
    """A forward hook on a kernel. In a copy or a pickle of the model it does nothing."""

    def __init__(self, mirror: ShardedMirror | None = None, shards: list[_Shard] | None = None) -> None:
        self._mirror = mirror
        self._fused = [shard for shard in shards or [] if shard.is_fused]

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return _LookupHook, ()

    @untraced
    def __call__(self, _: nn.Module, args: tuple[Any, ...], kwargs: dict[str, Any], result: torch.Tensor) -> None:
        if self._mirror and result.requires_grad:
            features = args[0] if args else kwargs["features"]
            looked_up = [(shard, shard.ids_in(features)) for shard in self._fused]
            result.register_hook(functools.partial(self._mirror._before_update, looked_up))  # type: ignore[no-untyped-call]


def _find(model: DistributedModelParallel, wanted: str) -> tuple[Any, str]:
    """Returns the collection that has a table, and the table's name in it."""
    tables = {
        f"{path}.{name}".lstrip("."): (module, name)
        for path, module in _collections(model.module, "")
        for name in module.module_sharding_plan
    }
    found = [path for path, (_, name) in tables.items() if wanted in (path, name)]
    if len({tables[path] for path in found}) != 1:
        raise ValueError(f"the model has {len(found)} tables named {wanted!r}: give one of {sorted(found or tables)}")
    return tables[found[0]]


def _collections(module: nn.Module, path: str) -> Iterator[tuple[str, Any]]:
    """Not by named_modules, which a sharded module overrides to hide what is inside it."""
    if isinstance(module, ShardedEmbeddingBagCollection | ShardedEmbeddingCollection):
        yield path, module
        return
    for name, child in module.named_children():
        yield from _collections(child, f"{path}.{name}")


def _kernels_of(collection: Any) -> Iterator[Any]:
    for lookup in collection._lookups:
        while isinstance(lookup, DistributedDataParallel):
            lookup = lookup.module
        yield from lookup._emb_modules


def _moved(name: str) -> ValueError:
    return ValueError(f"table {name!r} was moved or sharded anew: attach a new mirror")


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
