"""Finds the rows that an optimizer moves."""

import contextlib
import functools
import inspect
import sys
from collections.abc import Callable, Iterator, Mapping, Sequence
from types import FrameType
from typing import Any, TypeVar, cast

import torch
from torch import nn
from torch.optim import SGD, Adagrad, Optimizer, SparseAdam
from torch.optim.optimizer import register_optimizer_step_post_hook, register_optimizer_step_pre_hook

from freshet.changes import Changes, DenseSource, Snapshot
from freshet.mirror import Mirror, OnPublished
from freshet.publisher import Publisher
from freshet.torch.sources import some_thread_is_loading, track_embedding, track_layers
from freshet.torch.updates import SplitUpdate
from freshet.torch.wrappers import WrapperStep, intercept

_Embedding = nn.Embedding | nn.EmbeddingBag
_Hook = TypeVar("_Hook", bound=Callable[..., Any])
#: Set on a gradient that a step has used. A reference to it would keep its memory from being freed.
_USED = "_freshet_used"


def attach(
    publisher: Publisher,
    optimizers: Optimizer | Sequence[Optimizer],
    modules: Mapping[str, nn.Module],
    *,
    every: float = 1,
    dense_every: float = 10,
    initial: bool = True,
    on_published: OnPublished | None = None,
) -> "OptimizerMirror":
    """Publishes modules in the background, each to the table that it is listed under, until the mirror is closed.

    An nn.Embedding or nn.EmbeddingBag gives a row for each index, at most once in every seconds. Any module can be
    listed under a dense table, and gives its weights at most once in dense_every seconds, apart from those of
    embeddings that are listed too. A module that cannot be followed is a ValueError.
    All rows are published at the start, unless initial is false because the cluster already has them.

    Rows are rounded to their table's grid from the module's own weights. on_published is called, on the mirror's
    thread, with each batch that was acknowledged and its versions. The batch has the ids, the bytes and the grid.
    """
    tables, layouts, embeddings = [], {}, []
    mirrored = [module for name, module in modules.items() if not publisher.table(name).dense]
    for name, module in modules.items():
        table = publisher.table(name)
        if table.dense:
            changes, layout = track_layers(table, module, mirrored)
            layouts[changes] = layout
        elif isinstance(module, _Embedding):
            changes = track_embedding(table, module)
            embeddings.append((module, changes))
        else:
            raise TypeError(f"table {name!r} is not dense: give it an nn.Embedding or nn.EmbeddingBag")
        tables.append(changes)
    listed = [optimizers] if isinstance(optimizers, Optimizer) else list(optimizers)
    mirror = OptimizerMirror(
        publisher,
        tables,
        layouts,
        some_thread_is_loading,
        every=every,
        dense_every=dense_every,
        initial=initial,
        on_published=on_published,
    )
    dense = {changes: modules[changes.table.name] for changes in layouts}
    mirror._follow(listed, list(modules.values()), embeddings, dense)
    return mirror


def _untraced(hook: _Hook) -> _Hook:
    """An optimizer's step may be compiled, and locks cannot be."""
    return cast(_Hook, torch.compiler.disable(hook))  # type: ignore[no-untyped-call]


class OptimizerMirror(Mirror):
    """A mirror whose steps are those of the optimizers that train its modules."""

    #: The outermost step of a listed wrapper that calls no hook.
    _wrapper: WrapperStep | None = None

    @contextlib.contextmanager
    def step(self) -> Iterator[None]:
        """Put an update inside one, if it is more than the steps of optimizers, so that it is published whole."""
        self._begin_step(begins_update=self._begins_update(None))
        if not self._open_steps:
            for update in self._updates.values():
                update.begin_block()
        self._open_steps += 1
        try:
            yield
        finally:
            self._open_steps -= 1
            for _, changes in self._embeddings:
                changes.suspect_all()
        if not self._open_steps:  # As with an optimizer, a step that raises lasts until the next step or flush.
            for update in self._updates.values():
                update.end_block()
            self._end_step(ends_update=True)

    def _is_mid_update(self, changes: Changes | None = None) -> bool:
        return any(update.stepped for each, update in self._updates.items() if changes in (None, each))

    def _note_mark(self, changes: Changes) -> None:
        self._updates[changes].end_edit()

    def _note_gradient(self, update: SplitUpdate, weight: torch.Tensor) -> None:
        """A backward pass inside an optimizer's step, as from a closure, belongs to that step."""
        if weight in update.stepped and (not self._is_in_a_step() or self._is_only_in_a_block()):
            update.end()
            self._steppers.clear()

    def _is_in_a_step(self) -> bool:
        """That of a wrapper which calls no hook does not count."""
        wrapper = self._running_wrapper()
        return self._stepping and not (wrapper and wrapper.alone)

    def _is_only_in_a_block(self) -> bool:
        """Whether the trainer is inside `with mirror.step():`, but in no optimizer's step."""
        return self._open_steps > 0 and self._stepper is None

    def _begins_update(self, stepper: Optimizer | None) -> bool:
        """Whether a step, which is by hand for None, is the first of several that update the model together.

        The one that leads always is. Another is if it has stepped in this update already. The first to step since
        attach leads, until a backward pass comes between its step and another's, as when GradScaler skipped that one.
        """
        if self._is_in_a_step():
            return False
        if stepper is not None and stepper not in self._steppers:
            self._steppers[:] = [stepper if _takes_the_place_of(stepper, each) else each for each in self._steppers]
        if stepper in self._steppers[:1] or (stepper not in self._steppers and self._follows_a_backward_pass()):
            self._steppers.clear()
        begins = not self._steppers or stepper in self._steppers
        if begins:
            del self._steppers[1:]
        if stepper not in self._steppers:
            self._steppers.append(stepper)
        return begins

    def _follows_a_backward_pass(self) -> bool:
        """Whether the first optimizer of this update has only new gradients. Those zeroed in place never look new."""
        first = next((stepper for stepper in self._steppers if stepper is not None), None)
        if first is None or len(self._listed) < 2:
            return False
        gradients = _gradients(first)
        return bool(gradients) and not any(hasattr(gradient, _USED) for gradient in gradients)

    def _follow(
        self,
        optimizers: list[Optimizer],
        modules: list[nn.Module],
        embeddings: list[tuple[_Embedding, Changes]],
        dense: Mapping[Changes, nn.Module],
    ) -> None:
        self._listed, self._modules, self._embeddings = optimizers, modules, embeddings
        self._steppers: list[Optimizer | None] = []  # the one that leads, and those of this update
        self._stepper: Optimizer | None = None  # whose step began last, apart from those inside another
        self._call: FrameType | None = None  # of that step, unless it is compiled. One that raises calls no hook.
        self._had_gradient: set[Changes] = set()  # as that step began, or may get one from its closure
        self._updates: dict[Changes, SplitUpdate] = {}  # one for each dense table
        self._hooks = contextlib.ExitStack()
        try:
            for optimizer in optimizers:
                if hasattr(optimizer, "_optimizer_step_pre_hooks"):  # Some wrappers skip Optimizer.__init__.
                    self._hooks.enter_context(optimizer.register_step_pre_hook(self._before))
                    self._hooks.enter_context(optimizer.register_step_post_hook(self._after))
                elif not isinstance(optimizer, Optimizer):
                    raise TypeError(f"got a {type(optimizer).__name__} among the optimizers: give only optimizers")
                intercept(optimizer, _around_a_wrappers_step)
            for changes, module in dense.items():
                mirrored = [embedding for embedding, _ in embeddings]
                self._updates[changes] = SplitUpdate(
                    changes, module, mirrored, modules, optimizers, self._note_gradient
                )
                self._hooks.callback(self._updates[changes].close)
            # A wrapper may take hooks and never call them, and the optimizer inside it is not listed.
            _hook_all_optimizers()
            _open_mirrors.append(self)
            self._hooks.callback(_open_mirrors.remove, self)
            self._start()
        except BaseException:
            self._hooks.close()
            raise

    def _stop(self, linger: float) -> None:
        self._hooks.close()
        super()._stop(linger)

    def _running_wrapper(self) -> WrapperStep | None:
        wrapper = self._wrapper
        return wrapper if wrapper and wrapper.is_running() else None

    def _step_goes_on(self) -> bool:
        return super()._step_goes_on() or self._running_wrapper() is not None

    def _set_whole(self, changes: Changes, snapshot: Snapshot) -> None:
        if wrapper := self._wrapper:
            wrapper.before.pop(changes, None)  # It is older.
        super()._set_whole(changes, snapshot)

    def _begin_step(self, *, begins_update: bool = True) -> None:
        if (wrapper := self._running_wrapper()) and wrapper.alone:
            before, wrapper.before, wrapper.alone = wrapper.before, {}, False
            self._owner.check("mirror")
            with self._changed:
                for changes in self._between_updates():
                    if begins_update and changes in before:  # The wrapper may have edited it since.
                        self._set_whole(changes, before[changes])
        super()._begin_step(begins_update=begins_update)

    def _end_step(self, *, ends_update: bool) -> None:
        if wrapper := self._running_wrapper():
            for _, changes in self._embeddings:
                changes.accept_edits()
            wrapper.alone = wrapper.has_stepped = True
        else:
            super()._end_step(ends_update=ends_update)

    @_untraced
    def _before_wrapper(self, optimizer: object, call: FrameType) -> WrapperStep | None:
        if not any(optimizer is each for each in self._listed) or self._running_wrapper():
            return None
        wrapper = WrapperStep(call, alone=not self._stepping)
        if wrapper.alone:
            self._begin_step(begins_update=False)
            wrapper.before = {changes: cast(DenseSource, changes.source).snapshot() for changes in self._layouts}
        self._wrapper = wrapper
        return wrapper

    @_untraced
    def _after_wrapper(self, wrapper: WrapperStep, *, finished: bool) -> None:
        """As with any optimizer, a step that raises lasts until the next step or flush."""
        if self._wrapper is wrapper:
            self._wrapper = None
        if finished and wrapper.alone:
            for _, changes in self._embeddings:
                changes.notice_edits()
            super()._end_step(ends_update=wrapper.has_stepped)

    @_untraced
    def _before_any(self, optimizer: Optimizer, *arguments: Any) -> None:
        inside_listed = self._is_in_a_step() and self._stepper in self._listed
        if optimizer in self._listed or inside_listed:
            return
        ours = {weight for module in self._modules for weight in module.parameters()}
        if any(weight in ours for group in optimizer.param_groups for weight in group["params"]):
            self._before(optimizer, *arguments)

    @_untraced
    def _after_any(self, optimizer: Optimizer) -> None:
        if optimizer is self._stepper and optimizer not in self._listed:
            self._after(optimizer)

    @_untraced
    def _before(self, optimizer: Optimizer, args: tuple[Any, ...], kwargs: dict[str, Any]) -> None:
        if not self._is_in_a_step():
            for update in self._updates.values():
                update.before(optimizer)
        elif self._is_only_in_a_block():
            for changes, update in self._updates.items():
                if whole := update.end_if_repeated(optimizer):
                    with self._changed:
                        self._set_whole(changes, whole)
        self._begin_step(begins_update=self._begins_update(optimizer))
        if not self._is_inner_step():
            self._stepper, self._call = optimizer, next(_step_calls(), None)
        closure = any(callable(argument) for argument in (*args, *kwargs.values()))
        self._had_gradient = {
            changes for module, changes in self._embeddings if closure or _gradient(module) is not None
        }

    @_untraced
    def _after(self, optimizer: Optimizer, *_: object) -> None:
        """Gradients, unlike a module's inputs, also show rows used by tied weights and by other data-parallel ranks."""
        noted = False  # Ctrl-C may come before that. The step then lasts, like one that raises.
        try:
            goes_on = optimizer is self._stepper and self._is_inner_step()  # It has called its base class's step.
            # A block that began an update holds all of it. Beside an open one, only a backward pass shows that.
            inside_another = self._is_mid_update()
            for update in self._updates.values():
                began_before = update.stepped or (inside_another and not update.backward_in_block)
                if not goes_on and (not self._open_steps or began_before):
                    update.after(optimizer)
            if len(self._listed) > 1:
                for used in _gradients(optimizer):
                    setattr(used, _USED, True)
            groups = {weight: group for group in optimizer.param_groups for weight in group["params"]}
            for module, changes in self._embeddings:
                gradient, group = _gradient(module), groups.get(module.weight)
                if group is None or (gradient is None and changes not in self._had_gradient):
                    changes.notice_edits()
                elif (
                    gradient is not None and _moves_only_its_rows(gradient, optimizer, group) and changes.edited_once()
                ):
                    changes.mark(gradient._indices()[0].cpu().numpy())
                else:
                    changes.suspect_all()
            noted = True
        finally:
            if not self._is_inner_step():
                self._stepper = self._call = None
                if noted and not self._open_steps:
                    self._end_step(ends_update=True)

    def _is_inner_step(self) -> bool:
        """Whether the hook is for a step inside another, which may go on to change weights, as Lookahead does."""
        return self._call in list(_step_calls())[1:]


_open_mirrors: list[OptimizerMirror] = []
#: The function that PyTorch puts around each optimizer's step, and that calls the hooks.
_STEP_CODE = Optimizer.profile_hook_step(lambda: None).__code__


def _step_calls() -> Iterator[FrameType]:
    """The steps that this thread is in, from the innermost out."""
    frame = inspect.currentframe()
    while frame:
        if frame.f_code is _STEP_CODE:
            yield frame
        frame = frame.f_back


@functools.cache
def _hook_all_optimizers() -> None:
    """The hooks stay for good: removing one would break a step that another thread is in."""

    def before(optimizer: Optimizer, *arguments: Any) -> None:
        for mirror in tuple(_open_mirrors):
            mirror._before_any(optimizer, *arguments)

    def after(optimizer: Optimizer, *_: object) -> None:
        for mirror in tuple(_open_mirrors):
            mirror._after_any(optimizer)

    register_optimizer_step_pre_hook(before)
    register_optimizer_step_post_hook(after)


def _around_a_wrappers_step(optimizer: object, step: Callable[[], Any]) -> Any:
    """While no mirror is open, the step can be compiled as one graph."""
    return _tell_mirrors_of(optimizer, step) if _open_mirrors else step()


@functools.partial(torch.compiler.disable, recursive=False)  # It needs one frame for all of the step.
def _tell_mirrors_of(optimizer: object, step: Callable[[], Any]) -> Any:
    told, finished = [], False
    try:
        for mirror in tuple(_open_mirrors):
            if wrapper := mirror._before_wrapper(optimizer, sys._getframe()):
                told.append((mirror, wrapper))
        result = step()
        finished = True
        return result
    finally:
        while told:  # Each holds this frame, so none may stay in its variables.
            mirror, wrapper = told.pop()
            mirror._after_wrapper(wrapper, finished=finished)
        wrapper = None


def _takes_the_place_of(new: Optimizer, old: Optimizer | None) -> bool:
    """A trainer may make a new optimizer for each batch."""

    def weights(optimizer: Optimizer) -> set[torch.Tensor]:
        return {weight for group in optimizer.param_groups for weight in group["params"]}

    return old is not None and type(old) is type(new) and weights(old) == weights(new)


def _gradient(module: _Embedding) -> torch.Tensor | None:
    weight = module.weight
    return weight.grad if weight.is_leaf else None


def _gradients(optimizer: Optimizer) -> list[torch.Tensor]:
    weights = (weight for group in optimizer.param_groups for weight in group["params"])
    return [weight.grad for weight in weights if weight.grad is not None]


def _moves_only_its_rows(gradient: torch.Tensor, optimizer: Optimizer, group: dict[str, Any]) -> bool:
    """Momentum and weight decay move rows that a batch never touched, and an unknown optimizer may.

    An empty gradient may have been cleared by a hook, after the step had used it.
    """
    return (
        gradient.is_sparse
        and gradient._nnz() > 0
        and type(optimizer) in (SGD, Adagrad, SparseAdam)
        and not group.get("momentum")
        and not group.get("weight_decay")
    )
