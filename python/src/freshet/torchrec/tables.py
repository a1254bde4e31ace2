"""Finds the tables of a sharded TorchRec model, and refuses those whose rows cannot be followed."""

import dataclasses
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import xxhash
from torch import nn
from torchrec.distributed import DistributedModelParallel
from torchrec.distributed.embedding import ShardedEmbeddingCollection
from torchrec.distributed.embeddingbag import ShardedEmbeddingBagCollection
from torchrec.distributed.fp_embeddingbag import ShardedFeatureProcessedEmbeddingBagCollection
from torchrec.distributed.mc_embedding_modules import BaseShardedManagedCollisionEmbeddingCollection
from torchrec.distributed.types import ShardedModule

from freshet.table import Table
from freshet.torch.record import Facts, order_in
from freshet.torch.runs import ModuleLineage
from freshet.torch.sources import Matrix
from freshet.torchrec.collisions import ManagedSlots
from freshet.torchrec.kernels import Kernel, Shard, kernels_of, moved

#: Other kernels keep a row's newest value in a cache, or have no matrix at all.
_KERNELS = ("dense", "fused", "fused_uvm")
_WHOLE_ROWS = ("table_wise", "row_wise", "table_row_wise", "data_parallel")
_BY_COLUMN = ("column_wise", "table_column_wise")
#: FBGEMM's optimizers that move only the rows of their batch. Others also visit every row, as for a moving average.
_SPARSE_OPTIMIZERS = (
    "SGD",
    "EXACT_SGD",
    "LARS_SGD",
    "ADAM",
    "PARTIAL_ROWWISE_ADAM",
    "LAMB",
    "PARTIAL_ROWWISE_LAMB",
    "EXACT_ADAGRAD",
    "ROWWISE_ADAGRAD",
    "EXACT_ROWWISE_ADAGRAD",
)


class ShardedTable:
    """A TorchRec table, of which this rank may hold no part."""

    def __init__(self, model: DistributedModelParallel, name: str) -> None:
        collections = [(path, part, part.module_sharding_plan) for path, part in sharded_collections(model.module)]
        self.collection, self._name = find_table(collections, name)
        self._kernels = list(kernels_of(self.collection))
        #: The collection around it that manages collisions, if there is one.
        self._managed: Any = None
        for module in model.module.modules():
            is_wrapper = module is not self.collection and isinstance(module, ShardedModule)
            if not is_wrapper or self.collection not in module.modules():
                continue
            if isinstance(module, BaseShardedManagedCollisionEmbeddingCollection):
                self._managed = module
            elif not isinstance(module, ShardedFeatureProcessedEmbeddingBagCollection):
                raise ValueError(
                    f"table {name!r} is inside a {type(module).__name__}. With pruning its rows are slots, which "
                    "rankers cannot find by id: mirror a plain EmbeddingBagCollection or EmbeddingCollection"
                )
        plan = self._plan = self.collection.module_sharding_plan[self._name]
        #: Whether ranks hold only some columns of their rows.
        self.is_by_column = plan.sharding_type in _BY_COLUMN
        allowed = _WHOLE_ROWS if self._managed else _WHOLE_ROWS + _BY_COLUMN
        if plan.sharding_type not in allowed:
            raise ValueError(f"table {name!r} is {plan.sharding_type}: constrain it to one of {allowed}")
        if plan.compute_kernel not in _KERNELS:
            raise ValueError(f"table {name!r} has the kernel {plan.compute_kernel}: constrain it to one of {_KERNELS}")
        if any(_defers_decay(kernel) for kernel in self._kernels if self._name in _names_in(kernel)):
            raise ValueError(
                f"table {name!r} has WeightDecayMode.DECOUPLE_GLOBAL, whose pending decay is in no row, so rankers "
                "would score with other weights than the trainer: use WeightDecayMode.DECOUPLE or L2"
            )
        is_pooled = isinstance(self.collection, ShardedEmbeddingBagCollection)
        modules = self.collection.embedding_bags if is_pooled else self.collection.embeddings
        self._module = modules[self._name]

    def lineage_of(self, rows: Matrix) -> ModuleLineage:
        return ModuleLineage(rows.table, self._module, rows.tensors, rows.first_id)

    def hash_of_plan(self) -> int:
        """It is the same on all ranks, and differs if any rank would publish other rows."""
        shards = [(each.shard_offsets, each.shard_sizes) for each in getattr(self._plan.sharding_spec, "shards", [])]
        return xxhash.xxh3_64_intdigest(repr((self._plan.sharding_type, self._plan.ranks, shards)).encode())

    def facts(self, *, any_column_order: bool = False) -> Facts:
        managers = self._managed._managed_collision_collection._managed_collision_modules if self._managed else None
        configs = self.collection._table_name_to_config
        facts = facts_of(configs[self._name], managers[self._name].input_size() if managers else None)
        return facts if any_column_order else facts | order_in(list(configs.values()), self._name)

    def shards(self, table: Table, rank: int, kernel_for: Callable[[Any], Kernel]) -> list[Shard]:
        """Those that this rank follows. One that has only some columns gets a table of that dimension."""
        is_copied = self._plan.sharding_type == "data_parallel"
        if is_copied and rank != 0:
            return []

        def table_of(config: Any) -> Table:
            return dataclasses.replace(table, dimension=config.local_cols) if self.is_by_column else table

        is_fused = not is_copied and self._plan.compute_kernel != "dense"
        shards = [
            Shard(table_of(config), kernel_for(kernel), index, is_fused=is_fused and _is_sparse(kernel))
            for kernel in self._kernels
            for index, config in enumerate(kernel.config.embedding_tables)
            if config.name == self._name and config.local_rows
        ]
        for shard in shards:
            shard.lineage = self.lineage_of(shard)
        for shard in shards if self._managed else []:
            shard.slots = ManagedSlots(self._managed._managed_collision_collection, self._name, is_sharded=True)
            shard.evictions_are_edits = not self._managed._allow_in_place_embed_weight_update
        return shards

    def check_not_resharded(self) -> None:
        """The mirror would go on reading the old kernels' weights, which never change again."""
        if list(kernels_of(self.collection)) != self._kernels:
            raise moved(self._name)


def facts_of(config: Any, input_hash_size: int | None) -> Facts:
    """A table of raw ids has an input_hash_size, and its number of slots means nothing to a ranker."""
    facts: Facts = {"input_hash_size": None if input_hash_size is None else int(input_hash_size)}
    if input_hash_size is None:
        facts["num_embeddings"] = int(config.num_embeddings)
    if hasattr(config, "pooling"):
        facts["mode"] = config.pooling.name.lower()
    return facts


def _is_sparse(kernel: Any) -> bool:
    return kernel.emb_module.optimizer.name in _SPARSE_OPTIMIZERS


def _names_in(kernel: Any) -> list[str]:
    return [config.name for config in kernel.config.embedding_tables]


def _defers_decay(kernel: Any) -> bool:
    mode = getattr(kernel.emb_module, "weight_decay_mode", None)
    return getattr(mode, "name", "") == "DECOUPLE_GLOBAL" and kernel.emb_module.optimizer_args.weight_decay != 0


def has_raw_ids(model: nn.Module, collection: Any) -> bool:
    managed = (part for part in model.modules() if isinstance(part, BaseShardedManagedCollisionEmbeddingCollection))
    return any(collection in part.modules() for part in managed)


def find_table(collections: Iterable[tuple[str, Any, Iterable[str]]], wanted: str) -> tuple[Any, str]:
    """Given each collection's path, itself and its tables, returns the one that has a table, and the table's name."""
    tables = {f"{path}.{name}".lstrip("."): (module, name) for path, module, names in collections for name in names}
    found = [path for path, (_, name) in tables.items() if wanted in (path, name)]
    if len({tables[path] for path in found}) != 1:
        raise ValueError(f"the model has {len(found)} tables named {wanted!r}: give one of {sorted(found or tables)}")
    return tables[found[0]]


def sharded_collections(module: nn.Module, path: str = "") -> Iterator[tuple[str, Any]]:
    """Not by named_modules, which a sharded module overrides to hide what is inside it."""
    if isinstance(module, ShardedEmbeddingBagCollection | ShardedEmbeddingCollection):
        yield path, module
        return
    for name, child in module.named_children():
        yield from sharded_collections(child, f"{path}.{name}")
