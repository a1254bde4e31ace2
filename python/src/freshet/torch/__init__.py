"""Attaches Freshet to a PyTorch training loop, and serves the rows as modules. Needs the torch extra."""

from freshet.torch.connections import serve_from
from freshet.torch.migration import migrate_dense
from freshet.torch.ranker import Ranker
from freshet.torch.serving import load_dense
from freshet.torch.stand_ins import Embedding, EmbeddingBag, stand_in
from freshet.torch.training import OptimizerMirror, attach

__all__ = [
    "Embedding",
    "EmbeddingBag",
    "OptimizerMirror",
    "Ranker",
    "attach",
    "load_dense",
    "migrate_dense",
    "serve_from",
    "stand_in",
]
