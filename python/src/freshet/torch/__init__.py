"""Attaches Freshet to a PyTorch training loop, and serves the rows as modules. Needs the torch extra."""

from freshet.torch.serving import Embedding, EmbeddingBag, load_dense
from freshet.torch.training import OptimizerMirror, attach

__all__ = ["Embedding", "EmbeddingBag", "OptimizerMirror", "attach", "load_dense"]
