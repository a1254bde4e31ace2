"""Three small recommenders. Each has embedding tables, and dense weights in a module called head."""

from collections.abc import Mapping

import torch
from torch import nn
from torch.nn.functional import normalize

DIMENSION = 32


class Recommender(nn.Module):
    """Predicts a like from one row of each table. A trainer's tables are PyTorch's, and a ranker's are Freshet's."""

    TABLES: tuple[str, ...]
    #: The standard deviation of untrained weights. Such rows are not published, so a ranker reads them as zeros.
    INITIAL_SIZE = 0.01
    head: nn.Module

    def __init__(self, tables: Mapping[str, nn.Module]) -> None:
        super().__init__()
        self.tables = nn.ModuleList(tables[name] for name in self.TABLES)

    def forward(self, ids: Mapping[str, torch.Tensor]) -> torch.Tensor:
        rows = [table(ids[name]) for name, table in zip(self.TABLES, self.tables, strict=True)]
        return self.logits(rows).squeeze(1)

    def logits(self, rows: list[torch.Tensor]) -> torch.Tensor:
        raise NotImplementedError

    def optimizer(self) -> torch.optim.Optimizer:
        raise NotImplementedError


class Factors(Recommender):
    """Matrix factorisation. A row's first weight is a bias, and the rest are tastes."""

    TABLES = ("users", "items")

    def __init__(self, tables: Mapping[str, nn.Module]) -> None:
        super().__init__(tables)
        self.head = head = nn.Linear(3, 1)
        nn.init.ones_(head.weight)
        nn.init.zeros_(head.bias)

    def logits(self, rows: list[torch.Tensor]) -> torch.Tensor:
        user, item = rows
        features = [user[:, 0], item[:, 0], (user[:, 1:] * item[:, 1:]).sum(dim=1)]
        logits: torch.Tensor = self.head(torch.stack(features, dim=1))
        return logits

    def optimizer(self) -> torch.optim.Optimizer:
        return torch.optim.Adagrad(self.parameters(), lr=0.3, initial_accumulator_value=1)


class DLRM(Recommender):
    """A dense tower over the rows, and over the dot product of each pair of them."""

    TABLES = ("users", "items", "previous")

    def __init__(self, tables: Mapping[str, nn.Module]) -> None:
        super().__init__(tables)
        self.head = nn.Sequential(nn.Linear(3 * DIMENSION + 3, 16), nn.ReLU(), nn.Linear(16, 1))

    def logits(self, rows: list[torch.Tensor]) -> torch.Tensor:
        user, item, previous = rows
        products = torch.stack([user * item, user * previous, item * previous], dim=1).sum(dim=2)
        logits: torch.Tensor = self.head(torch.cat([*rows, products], dim=1))
        return logits

    def optimizer(self) -> torch.optim.Optimizer:
        groups = [{"params": self.tables.parameters(), "lr": 0.1}, {"params": self.head.parameters(), "lr": 0.03}]
        return torch.optim.Adagrad(groups, initial_accumulator_value=0.1)


class Normalised(Recommender):
    """A dense tower over rows that are scaled to length 1, which magnifies any rounding of a small row."""

    TABLES = ("users", "items", "previous")

    def __init__(self, tables: Mapping[str, nn.Module]) -> None:
        super().__init__(tables)
        self.head = nn.Sequential(nn.Linear(3 * DIMENSION, 16), nn.ReLU(), nn.Linear(16, 1))

    def logits(self, rows: list[torch.Tensor]) -> torch.Tensor:
        logits: torch.Tensor = self.head(torch.cat([normalize(row) for row in rows], dim=1))
        return logits

    def optimizer(self) -> torch.optim.Optimizer:
        return torch.optim.Adagrad(self.parameters(), lr=0.03, initial_accumulator_value=0.1)


MODELS: dict[str, type[Recommender]] = {"factors": Factors, "dlrm": DLRM, "normalised": Normalised}
