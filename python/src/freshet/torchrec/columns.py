"""The order of the columns that a TorchRec collection of bags returns, or of the entries in another's dictionary.

An unsharded collection, as a ranker has, returns its tables in the order of its configuration. A sharded one groups
them by kind of sharding, and then by rank. A tower that was trained on one order scores wrongly on the other.
"""

from typing import Any

from torch import nn
from torchrec.distributed.embeddingbag import ShardedEmbeddingBagCollection
from torchrec.models.dlrm import SparseArch
from torchrec.modules.embedding_modules import get_embedding_names_by_table


def check_column_order(model: nn.Module, collection: Any) -> None:
    """Raises ValueError if sharding has changed the order of a collection's output. It changes nothing in the model."""
    if isinstance(collection, ShardedEmbeddingBagCollection):
        configs, sharded = collection._embedding_bag_configs, list(collection._embedding_names)
    else:  # A table that is sharded by column is named once for each piece.
        configs = collection._embedding_configs
        sharded = list(dict.fromkeys(name for names in collection._embedding_names_per_sharding for name in names))
    unsharded = [name for names in get_embedding_names_by_table(configs) for name in names]
    if sharded == unsharded:
        return
    if any(type(part) is SparseArch and part.embedding_bag_collection is collection for part in model.modules()):
        return  # TorchRec's own DLRM reads the output by key.
    path = next((path for path, part in model.named_modules() if part is collection), "")
    raise ValueError(
        f"the collection {path!r} is sharded so that its columns come in the order {sharded}, and a ranker's come in "
        f"the order {unsharded}, so a tower that reads .values() would score wrongly: list the tables in the first "
        "order, in both. If the model reads the output only by key, as with to_dict(), give any_column_order=True"
    )
