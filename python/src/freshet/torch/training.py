"""Follows a model that PyTorch's optimizers train: which rows each step moves, and where each update ends."""

import contextlib
import functools
import math
import threading
import time
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from typing import Any

import torch
from torch import nn
from torch.nn.modules import module as module_hooks
from torch.nn.utils import parametrize
from torch.optim import SGD, Adagrad, Optimizer, SparseAdam
from torch.utils.hooks import RemovableHandle, unserializable_hook

from freshet.first_publish import Share
from freshet.interrupts import in_signal_handler
from freshet.mirror import Mirror, RowSource, TowerSource
from freshet.publisher import Publisher
from freshet.sender import ExpiredRows, ExtraRows, OnPublished, Options, OtherRun, UndeclaredEdits
from freshet.torch import moments
from freshet.torch.earlier_options import check_options
from freshet.torch.edits import Edits, Watched, is_readable, undeclared_edit
from freshet.torch.holders import Holders, IdleModules
from freshet.torch.record import pack_all
from freshet.torch.runs import weights_of
from freshet.torch.sources import (
    EmbeddingRows,
    Layers,
    are_the_same,
    record_of,
    tensors_of,
    track_embedding,
    track_towers,
)
from freshet.torch.streams import Streams
from freshet.torch.unsaved import leave_out
from freshet.torch.watchdog import Rescaled, Watchdog
from freshet.torch.writes import is_plain

#: For how many seconds weights must have stood as a step left them, before an evaluation shows that the update is over.
_SETTLED_AFTER = 2.0
_NO_ROWS = torch.empty(0, dtype=torch.long, device="cpu")


def attach(
    publisher: Publisher,
    optimizers: Optimizer | Sequence[Optimizer],
    modules: Mapping[str, nn.Module],
    *,
    every: float = 1,
    dense_every: float = 10,
    initial: bool = True,
    extra_rows: ExtraRows = "refuse",
    on_published: OnPublished | None = None,
    # It halves or quarters a tower's bytes. It is off because a raw input multiplies the error of its weights. Turn it
    # on if all the tower's inputs are normalised. See journal/bugs/193-lossy-tower-scores-far-off.md.
    round_towers: bool = False,
    expired_rows: ExpiredRows = "refuse",
    # "publish" spares a loop that clamps or averages its weights the blocks. It is off because noise for a pass makes
    # the same writes, and would be served. Turn it on if no pass runs on such noise. See journal/undeclared-edits.md.
    edits: UndeclaredEdits = "refuse",
    # "replace" starts a table over with new weights. It is off because a trainer that has lost its checkpoint would
    # then have random ones served. Turn it on for one start only. See journal/proof-of-descent.md.
    other_run: OtherRun = "refuse",
    unpublished: Collection[str] = (),
) -> "OptimizerMirror":
    """Publishes modules in the background, each to the table that it is listed under, until the mirror is closed.

    An nn.Embedding or nn.EmbeddingBag gives a row for each index, at most once in every seconds. Any module can be
    listed under a dense table, and gives its weights at most once in dense_every seconds, apart from those of
    embeddings that are listed too. A module that cannot be followed is a ValueError, and leaves the model as it was.

    A step is copied when the next training forward pass begins. So flush before the trainer waits for long.
    Weights that were edited before that pass raise a ValueError, unless a block, a mark or a flush has declared the
    edit, or edits is "publish".

    At the start, the rows that the origin lacks, or has with other weights, are published. With initial=False those
    that it lacks wait until they change, or for a flush. If the origin has rows beyond the end of an embedding,
    extra_rows says whether to "refuse" with a ValueError, to "delete" them or to "keep" them.
    Weights that differ from the origin's need proof that they descend from its run, unless other_run is "replace".
    An embedding with other options than its last trainer's, such as another mode, is refused: train a new release.
    A change of a tower's buffer that is not persistent raises too, unless unpublished lists it, as "tower.steps".

    Rows are rounded to their table's grid from the module's own weights. on_published is called, on the mirror's
    thread, with each batch that was acknowledged and its versions. The batch has the ids, the bytes and the grid.
    A dense table that would round its module is refused, unless round_towers accepts that.
    If a table with a ttl lacks rows of the model, expired_rows says whether a flush is to "refuse" with a FreshetError,
    to "publish" them again, even if another writer has deleted them, or to "leave" them out.
    """
    options = Options(
        every, dense_every, initial, extra_rows, on_published, expired_rows, edits, other_run, unpublished
    )
    listed = list(optimizers) if isinstance(optimizers, Iterable) else [optimizers]
    for optimizer in listed:
        if not hasattr(optimizer, "param_groups"):
            raise TypeError(f"got a {type(optimizer).__name__} among the optimizers: give only ones with param_groups")
    if not isinstance(modules, Mapping | nn.ModuleDict):
        raise TypeError(f"modules is a {type(modules).__name__}: give a dict from each table's name to its module")
    tables = [(publisher.table(name), module) for name, module in modules.items()]
    embeddings = [track_embedding(table, module) for table, module in tables if not table.dense]
    towers = track_towers([pair for pair in tables if pair[0].dense], embeddings, may_round=round_towers)
    mirror = OptimizerMirror(publisher, listed, embeddings, towers, options)
    mirror._start()
    return mirror


class OptimizerMirror(Mirror):
    """A mirror that finds safe moments in an unchanged training loop. It is a moments.Listener.

    An update is open from an optimizer's step, outside any `with mirror.step():`, until the next safe moment. That is
    the start of the next training forward pass. If no hook hears that, as in a compiled function, it is the first
    gradient of the backward pass that follows: the weights are then still those of the forward pass.

    Invariant: such a moment copies only weights that a step has left, or that the trainer has declared. An edit before
    the pass may be the rest of the update, as a clamp is, or noise for that pass, so the pass raises first.
    """

    def __init__(
        self,
        publisher: Publisher,
        optimizers: list[Optimizer],
        embeddings: list[EmbeddingRows],
        towers: list[Layers],
        options: Options,
    ) -> None:
        watchdog = Watchdog(self._trained_weights, signs_in_an_update=4 + 2 * len(optimizers))
        tables = [source.table for source in embeddings] + [tower.table for tower in towers]
        share = Share(
            tables,
            lambda earlier: pack_all(record_of(embeddings), earlier),
            functools.partial(check_options, record_of(embeddings), tables, publisher._partitions),
        )
        super().__init__(publisher, embeddings, towers, Streams(self._tensors), watchdog, share, options)
        self._listed = optimizers
        #: Then a call of a module may be the only sign of training, as in alternating least squares.
        self._has_no_optimizer = not optimizers
        self._rows = embeddings
        self._layers = towers
        #: By a module's id, the tables under max_norm whose lookups are all heard, so that no step reads them whole.
        self._renormed: dict[int, list[EmbeddingRows]] = {}
        for source in embeddings:
            if _renorms(source.module) and source.module.sparse and not source.is_small():
                self._renormed.setdefault(id(source.module), []).append(source)
        leave_out(options.unpublished, [tower.unsaved for tower in towers])
        self._modules: list[nn.Module] = [source.module for source in embeddings]
        self._modules += [tower.module for tower in towers]
        self._related: weakref.WeakKeyDictionary[nn.Module, list[nn.Module] | None] = weakref.WeakKeyDictionary()
        self._holders = Holders({source.module: source.table.name for source in embeddings})
        self._holders.tables |= {tower.module: tower.table.name for tower in towers}
        self._idle = IdleModules(self._holders.tables, optimizers)
        self._trainer = threading.get_ident()  # the thread that stepped last
        self._gradient_hooks: dict[torch.Tensor, RemovableHandle] = {}
        self._gradient_hooks_due = 0.0  # when to look again for parameters that have none
        self._gradient_lock = threading.Lock()  # Autograd has a thread for each device.
        self._backward_pass = -1  # the id of the newest one that was heard
        self._had_gradient: set[EmbeddingRows] = set()  # as the step began, or may get one from its closure
        self._stepped_in_block: set[EmbeddingRows] = set()

        # The open update.
        self._steppers: list[Optimizer] = []  # It is open while there are any.
        self._steppers_since_backward: list[Optimizer] = []
        self._stepped_tensors: list[torch.Tensor] = []  # those that the modules had at the last step
        self._stepped_in_training_mode: list[nn.Module] = []
        self._called_since_step: set[nn.Module] = set()  # in a training forward pass
        self._stepped_in_backward = False
        self._edits = Edits()  # of the trained weights, until the next training pass
        self._buffer_edits = Edits()  # Passes change buffers too, so these only keep an evaluation from being copied.
        self._evaluation_due = math.inf  # from when an evaluation may be a safe moment
        self._in_step = False  # A step has begun and not ended. One that raises calls no hook.

    def before_step(self, optimizer: Optimizer, has_closure: bool) -> None:
        if self._device.is_recording():
            return
        if threading.get_ident() == self._trainer and not self._owner.is_elsewhere():
            with self._failing_on_refusal():
                self._holders.check(whole_model_too=True)
        if not self._trains_the_model(optimizer):
            if threading.get_ident() == self._trainer:  # The mirrored modules may be a moving average of its model.
                self._note_training()
            return
        self._check()
        self._note_training()
        self._in_step = True
        self._idle.note_gradients()
        self._had_gradient = {source for source in self._rows if has_closure or _has_gradient(source)}

    def after_step(self, optimizer: Optimizer) -> None:
        """Only marks rows. The update may go on."""
        if self._device.is_recording() or not self._trains_the_model(optimizer):
            return
        self._has_no_optimizer = False
        with self._failing_on_refusal():
            self._idle.check(optimizer)
        moved = self._mark_rows(optimizer)
        self._note_change()
        if self._steppers or not self._open_blocks:  # A block that holds an update's first step holds them all.
            self._watch_from_step(optimizer, moved)
            if optimizer in self._steppers:  # A safe moment was missed, perhaps for lack of a hook on a new parameter.
                self._hook_gradients()
            if optimizer in self._steppers[:-1]:  # The others must step again too.
                self._steppers = []
            _add(self._steppers, optimizer)
            _add(self._steppers_since_backward, optimizer)
            self._stepped_tensors = self._tensors()
            self._evaluation_due = time.monotonic() + _SETTLED_AFTER
            self._stepped_in_training_mode = [module for module in self._modules if module.training]
            self._called_since_step.clear()
            self._stepped_in_backward = moments.in_backward_pass()
            if not self._stepped_in_backward:
                self._trainer = threading.get_ident()
            moments.wait_for_forward(self)
        self._in_step = False

    def _watch_from_step(self, optimizer: Optimizer, moved: list[EmbeddingRows]) -> None:
        """Its copies are no larger than the towers and the embeddings' gradients."""
        stepped = _parameters([optimizer]) if self._steppers else None
        weights, buffers = self._watched(moved)
        with self._in_order():
            self._edits.watch_from_step(weights, stepped)
            self._buffer_edits.watch_from_step(buffers, None)
            compared_whole = {each.table for each in weights if each.rows is None}
            self._update_sums([source for source in self._rows if source.table.name not in compared_whole])

    def _update_sums(self, sources: list[EmbeddingRows]) -> None:
        for source in sources if self._options.edits == "refuse" else []:
            if (weight := source.module._parameters.get("weight")) is not None and is_readable(weight):
                source.sums.update(weight)

    def _forget_sums(self) -> None:
        for source in self._rows:
            source.sums.forget()

    def before_forward(self, module: nn.Module, arguments: tuple[Any, ...], is_training: bool) -> None:
        if threading.get_ident() != self._trainer:
            return
        if self._has_no_optimizer and module in self._modules and not self._device.is_recording():
            self._note_training()
        if is_training and (self._steppers or self._edits.is_watching):
            self._before_training_forward(module)
        elif time.monotonic() >= self._evaluation_due:
            self._before_evaluation(module)
        if _renorms(module) and self._edits.is_watching and self._can_use_the_device():
            with self._in_order():
                self._edits.allow_renorm(module.get_parameter("weight"))
        for source in self._renormed.get(id(module), ()):
            if (ids := _renormed_rows(module, arguments)) is not None and self._can_use_the_device():
                with self._in_order():
                    source.note_write(ids.reshape(-1).long().clamp(0, source.rows - 1))

    def _before_training_forward(self, module: nn.Module) -> None:
        called = self._mirrored_in(module)
        if called is None:
            return
        if not self._steppers:
            self._begin_first_pass()
            return
        self._called_since_step.update(called)
        if any(self._is_partly_stepped(other) for other in self._modules if other not in self._called_since_step):
            return
        if self._open_blocks:
            self._edits.forget()
            self._close_update()
        elif self._can_read():
            self._copy_at_pass()

    def _begin_first_pass(self) -> None:
        """The last step has been copied already. An edit since then is refused by the next pass that would copy it."""
        if self._edits.is_watching and self._can_use_the_device():
            with self._in_order():
                self._edits.end_watch()
            self._close_update()

    def _copy_at_pass(self) -> None:
        with self._in_order():
            edited = self._edits.end_watch()
        if edited and self._options.edits == "refuse":
            self._refuse(undeclared_edit(edited[0]))
        for source in self._rows:
            if source.table.name in edited:
                source.mark_all()
        self._edits.forget()
        self._copy_as_stepped()

    def _before_evaluation(self, module: nn.Module) -> None:
        """An evaluation may run on other weights, such as a moving average. Only those of the step are copied."""
        if self._mirrored_in(module) is None:
            return
        self._evaluation_due = due = time.monotonic() + min(self._options.every, _SETTLED_AFTER)
        if not self._can_use_the_device() or self._is_mid_update() or in_signal_handler():
            return
        if not self._has_stepped_tensors() or self._holders.replaced_table():
            return
        with self._in_order():
            if self._edits.edited_tables() or self._buffer_edits.edited_tables():
                return
        self._copy_as_stepped()
        if self._sender.uncopied_since:  # A large table takes many safe moments.
            self._evaluation_due, self._stepped_tensors = due, self._tensors()

    def _copy_as_stepped(self) -> None:
        """A safe moment that the trainer has not declared."""
        try:
            for source in self._rows:
                source.checks_sums = True
            self._safe_moment()
        finally:
            for source in self._rows:
                source.checks_sums = False

    def _refuse(self, refusal: ValueError) -> None:
        self._sender.fail(refusal)
        self._check()

    @contextlib.contextmanager
    def _in_order(self) -> Iterator[None]:
        """For reading weights outside a safe moment."""
        with self._device.in_order():
            yield
        self._device.note_work()

    def _can_use_the_device(self) -> bool:
        return not self._owner.is_elsewhere() and not self._device.is_recording()

    def _has_stepped_tensors(self) -> bool:
        """functional_call puts others in their place."""
        return are_the_same(self._tensors(), self._stepped_tensors)

    def after_replay(self) -> None:
        self._device.note_work()
        self._note_training()

    @moments.untraced
    def _before_gradient(self, _: torch.Tensor) -> None:
        """On a GPU, autograd calls this on a thread of its own, while the trainer's thread waits in backward."""
        backward_pass = torch._C._current_graph_task_id()
        with self._gradient_lock:
            # Optimizers may step during a pass. One with a lower id has only resumed, after one nested in it.
            if backward_pass > self._backward_pass:
                self._backward_pass = backward_pass
                self._holders.note_training()
                self._begin_backward_pass()

    def _begin_backward_pass(self) -> None:
        if self._device.is_recording() or self._open_blocks:
            return
        if self._is_evaluating():
            self._note_training()
            return
        if self._stepped_in_backward and moments.in_nested_backward_pass():
            self._note_training()
            return
        if not self._steppers:
            self._begin_first_pass()
        # A backward pass between two optimizers may belong to a forward pass from before the first.
        steppers, self._steppers_since_backward = self._steppers_since_backward, []
        if steppers and self._are_all_optimizers(steppers) and self._can_read():
            self._copy_at_pass()
        elif not self._in_step:  # One step of LBFGS may move the weights many times, over minutes.
            self._note_training()

    def _is_evaluating(self) -> bool:
        """Whether the trainer has called eval() since the open update's step. It may have swapped other weights in."""
        return bool(self._steppers) and not all(module.training for module in self._stepped_in_training_mode)

    def _can_read(self) -> bool:
        """Whether a pass that the trainer is making shows the weights that the open update has ended with."""
        if not self._can_use_the_device() or not self._has_stepped_tensors():
            return False
        if optimizer := moments.running_optimizer(self._trainer):
            reason = (
                f"{optimizer} runs the model inside its step, so the mirror cannot tell where an update of "
                f"{sorted(self._tables)} ends: put each update inside `with mirror.step():`"
            )
            self._refuse(ValueError(reason))
        return True

    def _mark_rows(self, optimizer: Optimizer) -> list[EmbeddingRows]:
        """Returns the embeddings that the step has moved.

        Gradients, unlike a module's inputs, also show rows used by tied weights and by other data-parallel ranks.
        """
        moved = []
        groups = {id(weight): group for group in optimizer.param_groups for weight in group["params"]}
        for source in self._rows:
            trained = [tensor for tensor in source.tensors() if id(tensor) in groups]
            if not trained or not (source in self._had_gradient or _has_gradient(source)):
                continue
            moved.append(source)
            gradient, group = trained[0].grad, groups[id(trained[0])]
            is_direct = not parametrize.is_parametrized(source.module)
            if is_direct and gradient is not None and _moves_only_its_rows(gradient, optimizer, group):
                source.note_write(gradient._indices()[0])
            else:
                source.mark_all()
                source.sums.forget()
        self._stepped_in_block.update(moved)
        return moved

    def _install_hooks(self) -> None:
        self._hooks.enter_context(self._holders.listening())
        moments.listen(self)
        self._hooks.callback(moments.stop_listening, self)
        self._hooks.callback(self._unhook_gradients, keep=set())
        self._hooks.callback(self._edits.close)
        self._hooks.callback(self._forget_sums)
        self._hooks.callback(self._buffer_edits.close)
        self._hook_gradients()
        if self._has_no_optimizer or self._renormed:
            moments.wait_for_forward(self)

    def _hook_gradients(self) -> None:
        if time.monotonic() < self._gradient_hooks_due:
            return
        self._gradient_hooks_due = time.monotonic() + 1
        trained = {tensor for tensor in self._tensors() if tensor.requires_grad}
        self._unhook_gradients(keep=trained)
        hook = unserializable_hook(functools.partial(self._before_gradient))  # type: ignore[no-untyped-call]
        for tensor in trained.difference(self._gradient_hooks):
            self._gradient_hooks[tensor] = tensor.register_hook(hook)  # type: ignore[no-untyped-call]

    def _unhook_gradients(self, keep: set[torch.Tensor]) -> None:
        for tensor in set(self._gradient_hooks) - keep:
            self._gradient_hooks.pop(tensor).remove()

    def _begin_block(self) -> None:
        self._stepped_in_block.clear()
        if not self._steppers:  # The block's end will declare all edits.
            self._edits.forget()
            self._close_update()

    def _end_block(self) -> None:
        self._in_step = False
        for source in self._rows:
            if source not in self._stepped_in_block:  # An update by hand, or a CUDA graph, may have moved any row.
                source.mark_all()
        self._forget_sums()
        if self._is_mid_update():
            with self._in_order():
                self._edits.declare(self._tables)
        else:
            self._edits.forget()

    def _declare_edits(self, table: str) -> None:
        marked = [source for source in self._rows if source.table.name == table]
        for source in marked:
            source.sums.forget()
        if self._can_use_the_device():
            with self._in_order():
                self._edits.declare([table])
                self._update_sums(marked if self._steppers else [])

    def _copy_everything(self, seconds_left: Callable[[], float]) -> bool:
        self._in_step = False  # A flush is the trainer's word that the model is whole, even after a step has raised.
        self._forget_sums()
        copied = super()._copy_everything(seconds_left)
        with self._in_order():
            self._edits.watch_from_flush(self._watched([])[0])
        moments.wait_for_forward(self)
        return copied

    def _copy_changes(self, embeddings: list[RowSource], towers: list[TowerSource]) -> None:
        self._holders.check()
        super()._copy_changes(embeddings, towers)

    def _end_update(self) -> None:
        super()._end_update()
        self._close_update()

    def _close_update(self) -> None:
        if not (self._has_no_optimizer or self._renormed or self._edits.is_watching):
            moments.stop_waiting(self)
        self._steppers, self._steppers_since_backward, self._stepped_tensors = [], [], []
        self._evaluation_due = math.inf

    def _is_mid_update(self) -> bool:
        awaits_an_optimizer = bool(self._steppers) and not self._are_all_optimizers(self._steppers)
        in_step = self._in_step or bool(moments.running_optimizer(threading.get_ident()))
        return super()._is_mid_update() or in_step or awaits_an_optimizer

    def _are_all_optimizers(self, steppers: list[Optimizer]) -> bool:
        return not self._awaited(steppers)

    def _awaited(self, steppers: list[Optimizer]) -> set[int]:
        """The parameters of the listed optimizers that have not stepped. One that is not listed may be inside those."""
        missing = [optimizer for optimizer in self._listed if optimizer not in steppers]
        return _parameters(missing) - _parameters(each for each in steppers if each not in self._listed)

    def _trains_the_model(self, optimizer: Optimizer) -> bool:
        if optimizer in self._listed:
            return True
        return not _parameters([optimizer]).isdisjoint({*map(id, self._tensors()), *_parameters(self._listed)})

    def _is_partly_stepped(self, module: nn.Module) -> bool:
        """Whether only some of its optimizers have stepped. Another module's forward pass ends no such update."""
        if len(self._listed) < 2 or self._are_all_optimizers(self._steppers):
            return False
        ours = set(map(id, tensors_of(module)))
        return bool(ours & _parameters(self._steppers)) and bool(ours & self._awaited(self._steppers))

    def _mirrored_in(self, module: nn.Module) -> list[nn.Module] | None:
        """The mirrored modules that it is, holds or is part of, or None if it has nothing to do with this training.

        The list is empty for a model that is trained while only its moving average is mirrored.
        """
        if module not in self._related:
            self._holders.learn(module)
            parts = set(module.modules())
            called = [mirrored for mirrored in self._modules if parts & _called_parts(mirrored)]
            own = {id(weight) for part in _called_parts(module) for weight in part.parameters(recurse=False)}
            self._related[module] = called if called or own & _parameters(self._listed) else None
        return self._related[module]

    def _tensors(self) -> list[torch.Tensor]:
        return [tensor for module in self._modules for tensor in tensors_of(module)]

    def _watched(self, moved: list[EmbeddingRows]) -> tuple[list[Watched], list[Watched]]:
        """The weights, and the towers' buffers. Of an embedding, only the rows that the step has moved are compared."""
        weights = [
            Watched(source.table.name, tensor, _rows_to_compare(source, tensor, has_moved=source in moved))
            for source in self._rows
            for tensor in source.tensors()
        ]
        buffers: list[Watched] = []
        for tower in self._layers:
            for tensor in tower.tensors():
                (weights if _is_trained(tensor) else buffers).append(Watched(tower.table.name, tensor))
        return weights, buffers

    def _trained_weights(self) -> dict[str, list[torch.Tensor] | Rescaled]:
        """A forward pass may change buffers, with no update. They count only if there is no optimizer to show one."""
        weights: dict[str, list[torch.Tensor] | Rescaled] = {}
        for source in self._rows:
            module, name = source.module, source.table.name
            if module.max_norm is None or parametrize.is_parametrized(module):  # That has only a copy rescaled.
                weights[name] = source.tensors()
            else:
                weights[name] = Rescaled(module.weight, module.max_norm, module.norm_type)
        for tower in self._layers:
            own = _ids_of_weights(tower.module) if self._has_no_optimizer else set()
            weights[tower.table.name] = [each for each in tower.tensors() if _is_trained(each) or id(each) in own]
        return weights


def _add(steppers: list[Optimizer], optimizer: Optimizer) -> None:
    if optimizer not in steppers:
        steppers.append(optimizer)


def _called_parts(module: nn.Module) -> set[nn.Module]:
    """Not its parametrizations, which run whenever a weight is used."""
    parts = set(module.modules())
    computing = [part for part in parts if isinstance(part, parametrize.ParametrizationList)]
    return parts.difference(*(part.modules() for part in computing))


def _parameters(optimizers: Iterable[Optimizer]) -> set[int]:
    return {id(weight) for optimizer in optimizers for group in optimizer.param_groups for weight in group["params"]}


def _is_trained(tensor: torch.Tensor) -> bool:
    return isinstance(tensor, nn.Parameter) or tensor.requires_grad


def _ids_of_weights(module: nn.Module) -> set[int]:
    return {id(weight) for part in module.modules() for weight in weights_of(part).values()}


def _renorms(module: nn.Module) -> bool:
    """Whether a call of it writes to its weight."""
    is_embedding = isinstance(module, nn.Embedding | nn.EmbeddingBag)
    return is_embedding and module.max_norm is not None and isinstance(module._parameters.get("weight"), nn.Parameter)


def _renormed_rows(module: nn.Module, arguments: tuple[Any, ...]) -> torch.Tensor | None:
    """The ids of a call that will write to those rows once. A subclass or a hook could look others up."""
    is_stock = type(module) in (nn.Embedding, nn.EmbeddingBag) and "forward" not in vars(module)
    is_hooked = bool(module._forward_pre_hooks) or len(module_hooks._global_forward_pre_hooks) > 1
    ids = arguments[0] if arguments and is_stock and not is_hooked and _renorms(module) else None
    return ids if type(ids) is torch.Tensor and not ids.is_nested and is_plain(ids) and ids.numel() else None


def _rows_to_compare(source: EmbeddingRows, tensor: torch.Tensor, *, has_moved: bool) -> torch.Tensor | None:
    """None stands for all. If a hook has cleared the gradient, nothing says that a large table's would fit."""
    if parametrize.is_parametrized(source.module):  # Its rows are computed, so they have no sums.
        return None
    if not has_moved:
        return _NO_ROWS
    gradient = tensor.grad if tensor.is_leaf else None
    if gradient is None or (gradient.is_sparse and not gradient._nnz()):
        return None if source.is_small() else _NO_ROWS
    return gradient._indices()[0].clone() if gradient.is_sparse else None


def _has_gradient(source: EmbeddingRows) -> bool:
    return any(tensor.is_leaf and tensor.grad is not None for tensor in source.tensors())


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
