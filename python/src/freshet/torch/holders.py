"""Notices that a model has put another module in the place of a mirrored one, which then never changes again."""

import contextlib
import functools
import gc
import itertools
import weakref
from collections.abc import Callable, Collection, Iterator
from typing import Any

import torch
from torch import nn
from torch.optim import Optimizer

_listening: list["Holders"] = []


class Holders:
    """The models that hold mirrored modules. Nothing leads from a module to its parent.

    Those that exist at attach are found on the heap. Later ones, and those that gc.freeze hides, are learnt when they
    are called or are about to lose a child.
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
        for model in _modules_around(self.tables):
            self.learn(model)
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


class IdleModules:
    """The mirrored modules that a listed optimizer has, and that have had no gradient since attach.

    No parent tells when a module is replaced in a plain dict or variable. But the optimizer then gains its successor.
    """

    def __init__(self, tables: dict[nn.Module, str], optimizers: Collection[Optimizer]) -> None:
        self._tables = tables
        self._known = {weight for optimizer in optimizers for weight in _parameters_of(optimizer)}
        self._listed = optimizers
        self._idle = [
            module
            for module in tables
            if any(each.requires_grad and each in self._known for each in module.parameters())
        ]

    def note_gradients(self) -> None:
        self._idle = [module for module in self._idle if all(each.grad is None for each in module.parameters())]
        if not self._idle:
            self._known.clear()

    def check(self, optimizer: Optimizer) -> None:
        """Call it after a step. Raises if that has trained new parameters which could stand for an idle module's."""
        self.note_gradients()
        if not self._idle or optimizer not in self._listed:
            return
        gained = set(_parameters_of(optimizer)).difference(self._known, *(each.parameters() for each in self._tables))
        for module in self._idle:
            if {each.shape[1:] for each in module.parameters()} <= {each.shape[1:] for each in gained}:
                raise ValueError(
                    f"the optimizer has gained parameters like those of table {self._tables[module]!r}, whose module "
                    "has never had a gradient, and so seems to have been replaced: attach a new mirror"
                )


def _parameters_of(optimizer: Optimizer) -> list[torch.Tensor]:
    return [weight for group in optimizer.param_groups for weight in group["params"]]


def _modules_around(modules: Collection[nn.Module]) -> set[nn.Module]:
    """All that hold any of them, at any depth."""
    parents: dict[int, list[nn.Module]] = {}
    for parent in _all_modules() if modules else []:
        children = vars(parent).get("_modules")
        for child in list(children.values()) if isinstance(children, dict) else []:
            parents.setdefault(id(child), []).append(parent)
    found, unvisited = set(), list(modules)
    while unvisited:
        for parent in parents.pop(id(unvisited.pop()), []):
            found.add(parent)
            unvisited.append(parent)
    return found


def _all_modules() -> list[nn.Module]:
    kinds: list[type] = [nn.Module]
    for kind in kinds:
        kinds += type.__subclasses__(kind)
    return on_the_heap(kinds)


def on_the_heap(kinds: list[type]) -> list[Any]:
    """All objects of just these types.

    A tuple that another thread is making fails if anything else refers to it. So the heap's objects are found and let
    go within one call of list, in which no Python code runs.
    """
    heap: list[object] = []
    fill = map(heap.extend, itertools.starmap(gc.get_objects, [()]))
    wanted = itertools.compress(heap, map(set(map(id, kinds)).__contains__, map(id, map(type, heap))))
    empty = itertools.starmap(heap.clear, [()])
    return [each for each in list(itertools.chain(fill, wanted, empty)) if each is not None]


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

    clear = nn.ModuleDict.clear

    @functools.wraps(clear)
    def heard_clear(parent: nn.ModuleDict) -> None:
        for name in parent:
            before_change(parent, name)
        clear(parent)

    nn.ModuleDict.clear = heard_clear  # type: ignore[method-assign, assignment]
    nn.modules.module.register_module_module_registration_hook(before_change)
    nn.Module.__delattr__ = heard(nn.Module.__delattr__)  # type: ignore[method-assign]
    nn.ModuleDict.__delitem__ = heard(nn.ModuleDict.__delitem__)  # type: ignore[method-assign]


def _at(model: nn.Module, path: list[str]) -> nn.Module | None:
    part: nn.Module | None = model
    for name in path:
        part = getattr(part, name, None)
    return part
