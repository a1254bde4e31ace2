"""Attaches Freshet to a TorchRec trainer, and serves its collections from a region. Needs TorchRec."""

from freshet.torchrec.stand_ins import EmbeddingBagCollection, EmbeddingCollection, ManagedCollection, stand_in
from freshet.torchrec.training import ShardedMirror, attach

__all__ = ["EmbeddingBagCollection", "EmbeddingCollection", "ManagedCollection", "ShardedMirror", "attach", "stand_in"]
