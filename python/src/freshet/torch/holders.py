"""Notices that a model has put another module in the place of a mirrored one, which then never changes again."""

import weakref

from torch import nn


class Holders:
    """The models that have been seen to hold mirrored modules. Nothing leads from a module to its parent."""

    def __init__(self, tables: dict[nn.Module, str]) -> None:
        self.tables = tables
        self._paths: weakref.WeakKeyDictionary[nn.Module, dict[nn.Module, list[str]]] = weakref.WeakKeyDictionary()

    def learn(self, model: nn.Module) -> None:
        paths = {part: path.split(".") for path, part in model.named_modules() if path and part in self.tables}
        if paths:
            self._paths[model] = paths

    def check(self) -> None:
        """A module may be moved or wrapped inside its model."""
        for model, paths in list(self._paths.items()):
            if all(_at(model, path) is part for part, path in paths.items()):
                continue
            if gone := set(paths).difference(model.modules()):
                raise ValueError(
                    f"the model no longer holds the module for table {self.tables[gone.pop()]!r}: attach a new mirror. "
                    "To grow an embedding under a mirror, give the same module a larger weight"
                )
            self.learn(model)


def _at(model: nn.Module, path: list[str]) -> nn.Module | None:
    part: nn.Module | None = model
    for name in path:
        part = getattr(part, name, None)
    return part
