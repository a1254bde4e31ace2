"""The sharded collections that pool as an unsharded one does, and so as a stand-in does."""

from collections import Counter
from typing import Any

from torchrec import PoolingType
from torchrec.distributed.embeddingbag import ShardedEmbeddingBagCollection

#: Under these, one kernel sees a whole bag, and takes its mean itself.
_WHOLE_BAGS = ("table_wise", "column_wise", "table_column_wise", "data_parallel")


def check_pooling(collection: Any, *, has_raw_ids: bool) -> None:
    """Raises ValueError for any other, since a tower would learn from outputs that no ranker computes."""
    if not isinstance(collection, ShardedEmbeddingBagCollection):
        return
    configs = collection._embedding_bag_configs
    if has_raw_ids and collection._is_weighted:
        raise ValueError(
            f"table {configs[0].name!r} is weighted and has raw ids. Sharded, TorchRec drops the weights that a "
            "ranker would apply: give is_weighted=False, and features without weights"
        )
    shardings = {config.name: collection.module_sharding_plan[config.name].sharding_type for config in configs}
    means = [config.name for config in configs if config.pooling is PoolingType.MEAN]
    split = next((name for name in means if shardings[name] not in _WHOLE_BAGS), None)
    if split is None:
        return
    # TorchRec then sums, and divides the whole output. It spares only a feature's first use, if it is summed by row.
    uses = Counter(feature for config in configs for feature in config.feature_names)
    summed = [feature for config in configs if config.name not in means for feature in config.feature_names]
    if collection._is_weighted:
        fault = "divides its bags by the sum of their weights"
    elif others := [name for name, sharding in shardings.items() if sharding != "row_wise"]:
        fault = f"may divide {others} otherwise than a ranker, as they are not row_wise"
    elif shared := [feature for feature in summed if uses[feature] > 1]:
        fault = f"mistakes the sums and means of the shared feature {shared[0]!r}"
    else:
        return
    raise ValueError(
        f"table {split!r} has mean pooling and is {shardings[split]}, so TorchRec {fault}: constrain it to one of "
        f"{_WHOLE_BAGS}, or shard it row_wise in an unweighted collection of its own"
    )
