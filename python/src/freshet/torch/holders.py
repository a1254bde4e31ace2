"""Notices that a model has put another module in the place of a mirrored one, which then never changes again."""

import contextlib
import functools
import weakref
from collections.abc import Callable, Iterator
from typing import Any

import torch
from torch import nn

_listening: list["Holders"] = []


class Holders:
    """The models that have been seen to hold mirrored modules. Nothing leads from a module to its parent.

    But PyTorch can tell when any module is about to lose a child, which is just in time to learn what that one holds.
    """

    def __init__(self, tables: dict[nn.Module, str]) -> None:
        self.tables = tables
        self._paths: weakref.WeakKeyDictionary[nn.Module, dict[nn.Module, list[str]]] = weakref.WeakKeyDictionary()

    def learn(self, model: nn.Module) -> None:
        paths = {part: path.split(".") for path, part in model.named_modules() if path and part in self.tables}
        if paths:
            self._paths[model] = self._paths.get(model, {}) | paths

    @contextlib.contextmanager
    def listening(self) -> Iterator[None]:
        _install_hooks()
        _listening.append(self)
        try:
            yield
        finally:
            _listening.remove(self)

    def note_training(self) -> None:
        """Gradients still reach the model. So whatever has let go of all of it was no part of it, as an evaluator."""
        for model, paths in list(self._paths.items()):
            if self._is_around_the_model(paths) and not any(_at(model, path) is part for part, path in paths.items()):
                del self._paths[model]

    def _is_around_the_model(self, paths: dict[nn.Module, list[str]]) -> bool:
        """Whether one child has held all the mirrored modules inside it."""
        children = {path[0] for path in paths.values()}
        return len(paths) == len(self.tables) and len(children) == 1 and all(len(path) > 1 for path in paths.values())

    def check(self, *, whole_model_too: bool = False) -> None:
        """That the whole model is replaced shows only at a step before which it has had no gradient."""
        if table := self.replaced_table(whole_model_too=whole_model_too):
            raise ValueError(
                f"the model no longer holds the module for table {table!r}: attach a new mirror. "
                "To grow an embedding under a mirror, give the same module a larger weight"
            )

    def replaced_table(self, *, whole_model_too: bool = False) -> str | None:
        """A module may be moved or wrapped inside its model."""
        for model, paths in list(self._paths.items()):
            if all(_at(model, path) is part for part, path in paths.items()):
                continue
            if self._is_around_the_model(paths) and not whole_model_too:
                continue
            if gone := set(paths).difference(model.modules()):
                return self.tables[gone.pop()]
            self.learn(model)
        return None


@functools.cache
def _install_hooks() -> None:
    """They stay for good. PyTorch has a hook for assigning a module, and none for deleting one."""

    def before_change(parent: nn.Module, name: str, *_: object) -> None:
        if not torch.compiler.is_dynamo_compiling() and name in vars(parent).get("_modules", ()):
            for holders in tuple(_listening):
                holders.learn(parent)

    def heard(delete: Callable[[Any, str], None]) -> Any:
        @functools.wraps(delete)
        def heard_delete(parent: nn.Module, name: str) -> None:
            before_change(parent, name)
            delete(parent, name)

        return heard_delete

    nn.modules.module.register_module_module_registration_hook(before_change)
    nn.Module.__delattr__ = heard(nn.Module.__delattr__)  # type: ignore[method-assign]
    nn.ModuleDict.__delitem__ = heard(nn.ModuleDict.__delitem__)  # type: ignore[method-assign]


def _at(model: nn.Module, path: list[str]) -> nn.Module | None:
    part: nn.Module | None = model
    for name in path:
        part = getattr(part, name, None)
    return part
