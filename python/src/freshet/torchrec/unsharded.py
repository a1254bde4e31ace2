"""Follows TorchRec collections that are not sharded. Their tables are PyTorch's own modules."""

from collections.abc import Mapping

import torchrec
from torch import nn
from torchrec.modules.mc_embedding_modules import BaseManagedCollisionEmbeddingCollection

from freshet.publisher import Publisher
from freshet.sender import Options
from freshet.table import Table
from freshet.torch.record import order_in
from freshet.torch.sources import EmbeddingRows, track_embedding, track_towers
from freshet.torch.training import OptimizerMirror
from freshet.torchrec.collisions import ManagedSlots
from freshet.torchrec.tables import find_table


def mirror_unsharded(
    publisher: Publisher,
    model: nn.Module,
    sources: Mapping[Table, str | nn.Module],
    options: Options,
    *,
    any_column_order: bool,
    round_towers: bool,
) -> OptimizerMirror:
    embeddings = [
        _track(model, table, source, any_column_order=any_column_order)
        for table, source in sources.items()
        if isinstance(source, str)
    ]
    dense = [(table, source) for table, source in sources.items() if isinstance(source, nn.Module)]
    towers = track_towers(dense, embeddings, may_round=round_towers)
    return OptimizerMirror(publisher, [], embeddings, towers, options)


def _track(model: nn.Module, table: Table, wanted: str, *, any_column_order: bool) -> EmbeddingRows:
    kinds = torchrec.EmbeddingBagCollection | torchrec.EmbeddingCollection
    collections = [(path, part, _tables_of(part)) for path, part in model.named_modules() if isinstance(part, kinds)]
    collection, name = find_table(collections, wanted)
    rows = track_embedding(table, _tables_of(collection)[name])
    if not any_column_order:
        is_pooled = isinstance(collection, torchrec.EmbeddingBagCollection)
        configs = collection.embedding_bag_configs() if is_pooled else collection.embedding_configs()
        rows.options |= order_in(configs, name)
    for part in model.modules():
        if collection not in part.children():
            continue
        if isinstance(part, BaseManagedCollisionEmbeddingCollection):
            rows.slots = ManagedSlots(part._managed_collision_collection, name, is_sharded=False)
        elif hasattr(part, "_itep_module"):
            raise ValueError(f"table {wanted!r} is pruned, so rankers cannot find its rows by id: mirror a plain one")
    return rows


def _tables_of(collection: nn.Module) -> nn.ModuleDict:
    tables = collection.embedding_bags if hasattr(collection, "embedding_bags") else collection.embeddings
    assert isinstance(tables, nn.ModuleDict)
    return tables
