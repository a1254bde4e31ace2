"""Collections that hold no weights. A call looks up all its features' rows at once, with one call to each host."""

import dataclasses
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
import torchrec
from torch import nn
from torch.nn import functional
from torchrec import JaggedTensor, KeyedJaggedTensor, KeyedTensor
from torchrec.modules import embedding_modules
from torchrec.modules.embedding_configs import pooling_type_to_str
from torchrec.modules.mc_embedding_modules import BaseManagedCollisionEmbeddingCollection
from torchrec.sparse.tensor_dict import maybe_td_to_kjt

from freshet.reader import Reader
from freshet.torch.operator import Source, describe, look_up
from freshet.torch.record import Facts, order_in
from freshet.torch.stand_ins import ConnectedModule
from freshet.torchrec.collisions import check_known_kind
from freshet.torchrec.tables import facts_of

_PLAIN_FORWARDS = (
    torchrec.EmbeddingBagCollection.forward,
    torchrec.EmbeddingCollection.forward,
    BaseManagedCollisionEmbeddingCollection.forward,
)


class _Collection(ConnectedModule):
    def __init__(self, reader: Reader, configs: Sequence[Any], names: Mapping[str, str] | None) -> None:
        super().__init__(reader)
        self._configs = [
            dataclasses.replace(config, feature_names=config.feature_names or [config.name], init_fn=None)
            for config in configs
        ]
        tables = _cluster_names([config.name for config in configs], names or {})
        # These have an entry for each pair of a table and a feature, in the order of TorchRec's output.
        self._features = [feature for config in self._configs for feature in config.feature_names]
        self._config_of = [config for config in self._configs for _ in config.feature_names]
        self._keys = [key for keys in embedding_modules.get_embedding_names_by_table(self._configs) for key in keys]
        self._source_of = [
            Source.find(reader, tables[config.name], config.embedding_dim, config.num_embeddings)
            for config in self._config_of
        ]
        self._sources = describe(self._source_of)
        self._put_facts_in_sources()
        #: The function that hashes a pair's raw ids, and the size that it is given.
        self._hashes: dict[int, tuple[Callable[[torch.Tensor, int], torch.Tensor], int]] = {}

    def extra_repr(self) -> str:
        return ", ".join(dict.fromkeys(source.table for source in self._source_of))

    def _facts(self) -> list[tuple[str, Facts]]:
        return [
            (source.table, facts_of(config, source.id_space) | order_in(self._configs, config.name))
            for source, config in zip(self._source_of, self._config_of, strict=True)
        ]

    def _key_by_raw_id(self, managers: Mapping[str, Any]) -> None:
        for index, config in enumerate(self._config_of):
            manager = managers[config.name]
            check_known_kind(manager, config.name)
            size = manager.input_size()
            self._source_of[index] = dataclasses.replace(self._source_of[index], rows=None, id_space=size)
            if manager._input_hash_func:
                self._hashes[index] = manager._input_hash_func, size
        self._sources = describe(self._source_of)
        self._put_facts_in_sources()

    def _look_up(self, features: KeyedJaggedTensor) -> tuple[list[JaggedTensor], list[torch.Tensor]]:
        by_name = features.to_dict()
        inputs = [by_name[feature] for feature in self._features]
        ids = [each.values() for each in inputs]
        for index, (function, size) in self._hashes.items():
            ids[index] = function(ids[index], size)
        return inputs, look_up(ids, self._sources, self._connection.name)


class EmbeddingBagCollection(_Collection):
    """Stands in for TorchRec's, given the same configurations. names is as for stand_in."""

    def __init__(
        self,
        reader: Reader,
        tables: Sequence[torchrec.EmbeddingBagConfig],
        is_weighted: bool = False,
        *,
        names: Mapping[str, str] | None = None,
    ) -> None:
        super().__init__(reader, tables, names)
        self._is_weighted = is_weighted
        self._modes = [pooling_type_to_str(config.pooling) for config in self._config_of]
        self._widths = [source.dimension for source in self._source_of]

    def embedding_bag_configs(self) -> list[torchrec.EmbeddingBagConfig]:
        return self._configs

    def is_weighted(self) -> bool:
        return self._is_weighted

    def forward(self, features: KeyedJaggedTensor) -> KeyedTensor:
        features = maybe_td_to_kjt(features, None)
        weights = features.weights_or_none()
        if not self._is_weighted and weights is not None and weights.is_floating_point():
            raise ValueError(
                "the features have weights, and the collection is not weighted. TorchRec applies those if it is "
                "sharded, and otherwise ignores them: give is_weighted=True, or features without weights"
            )
        inputs, rows = self._look_up(features)
        pooled = [self._pool(*each) for each in zip(inputs, rows, self._modes, strict=True)]
        inverse = embedding_modules.reorder_inverse_indices(features.inverse_indices_or_none(), self._features)
        return KeyedTensor(self._keys, self._widths, embedding_modules.process_pooled_embeddings(pooled, inverse))

    def _pool(self, bags: JaggedTensor, rows: torch.Tensor, mode: str) -> torch.Tensor:
        offsets: torch.Tensor = bags.offsets()
        sums = functional.embedding_bag(
            torch.arange(rows.shape[0], dtype=offsets.dtype, device=rows.device),
            rows,
            offsets,
            mode="sum",
            per_sample_weights=bags.weights().float() if self._is_weighted else None,
            include_last_offset=True,
        )
        if mode == "sum":
            return sums
        # FBGEMM's kernels multiply so. Dividing, as PyTorch does, can differ in the last bit.
        return sums * offsets.diff().clamp(min=1).float().reciprocal().unsqueeze(1)


class EmbeddingCollection(_Collection):
    """Stands in for TorchRec's, given the same configurations. names is as for stand_in."""

    def __init__(
        self,
        reader: Reader,
        tables: Sequence[torchrec.EmbeddingConfig],
        *,
        need_indices: bool = False,
        names: Mapping[str, str] | None = None,
    ) -> None:
        super().__init__(reader, tables, names)
        self._need_indices = need_indices

    def embedding_configs(self) -> list[torchrec.EmbeddingConfig]:
        return self._configs

    def embedding_dim(self) -> int:
        return self._source_of[0].dimension

    def embedding_names_by_table(self) -> list[list[str]]:
        return list(embedding_modules.get_embedding_names_by_table(self._configs))

    def need_indices(self) -> bool:
        return self._need_indices

    def forward(self, features: KeyedJaggedTensor) -> dict[str, JaggedTensor]:
        inputs, rows = self._look_up(maybe_td_to_kjt(features, None))
        return {
            key: JaggedTensor(values, lengths=ids.lengths(), weights=ids.values() if self._need_indices else None)
            for key, ids, values in zip(self._keys, inputs, rows, strict=True)
        }


class ManagedCollection(nn.Module):
    """Stands in for a collection under managed collisions. stand_in makes it. It keeps no map of ids to slots."""

    def __init__(self, collection: EmbeddingBagCollection | EmbeddingCollection) -> None:
        super().__init__()
        self.collection = collection

    def forward(self, features: KeyedJaggedTensor) -> tuple[Any, None]:
        return self.collection(features), None


def stand_in(
    reader: Reader, collection: Any, names: Mapping[str, str] | None = None
) -> EmbeddingBagCollection | EmbeddingCollection | ManagedCollection:
    """Returns a stand-in for a collection that is built as the trainer's, unsharded, and perhaps on the meta device.

    Each table is read from the cluster's table of the same name. names has the others as attach takes them: the
    TorchRec table's name under the cluster's.
    """
    if not isinstance(collection, BaseManagedCollisionEmbeddingCollection):
        return _plain_stand_in(reader, collection, names)
    _check_plain(collection)
    if collection._return_remapped_features:
        raise ValueError("the collection returns its slots, which rankers lack: give return_remapped_features=False")
    inner = _plain_stand_in(reader, collection._embedding_module, names)
    inner._key_by_raw_id(collection._managed_collision_collection._managed_collision_modules)
    return ManagedCollection(inner)


def _plain_stand_in(
    reader: Reader, collection: Any, names: Mapping[str, str] | None
) -> EmbeddingBagCollection | EmbeddingCollection:
    _check_plain(collection)
    if isinstance(collection, torchrec.EmbeddingBagCollection):
        return EmbeddingBagCollection(reader, collection.embedding_bag_configs(), collection.is_weighted(), names=names)
    configs = collection.embedding_configs()
    return EmbeddingCollection(reader, configs, need_indices=collection.need_indices(), names=names)


def _check_plain(collection: Any) -> None:
    is_plain = getattr(type(collection), "forward", None) in _PLAIN_FORWARDS
    if not is_plain or any(part._forward_hooks or part._forward_pre_hooks for part in collection.modules()):
        raise ValueError(
            f"a stand-in would not run the forward pass or the hooks of this {type(collection).__name__}: give a "
            "plain, unsharded EmbeddingBagCollection or EmbeddingCollection, and do the rest in a module around it"
        )


def _cluster_names(tables: list[str], names: Mapping[str, str]) -> dict[str, str]:
    """Returns the cluster's name for each TorchRec table."""
    for cluster_name, table in names.items():
        if table not in tables:
            raise ValueError(f"names gives {table!r} for the cluster's table {cluster_name!r}: give one of {tables}")
    cluster_names = {table: table for table in tables} | {table: cluster_name for cluster_name, table in names.items()}
    for cluster_name in names:
        sharing = [table for table in tables if cluster_names[table] == cluster_name]
        if len(sharing) > 1:
            raise ValueError(
                f"the tables {sharing} would all be read from the cluster's table {cluster_name!r}: "
                "pair each with its own in names, as the trainer does"
            )
    return cluster_names
