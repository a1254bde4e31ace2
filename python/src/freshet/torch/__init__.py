"""Attaches Freshet to a PyTorch training loop, and serves the rows as modules. Needs the torch extra."""

from freshet.torch.migration import migrate_dense
from freshet.torch.serving import load_dense
from freshet.torch.stand_ins import Embedding, EmbeddingBag, stand_in
from freshet.torch.training import OptimizerMirror, attach

__all__ = ["Embedding", "EmbeddingBag", "OptimizerMirror", "attach", "load_dense", "migrate_dense", "stand_in"]
