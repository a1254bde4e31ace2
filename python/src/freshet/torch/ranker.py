"""A ranker whose dense layers refresh themselves.

Weights are never written while they serve. A refresh loads them into a copy of the model, and then replaces one
reference. A request reads that reference once, so all its layers are from one refresh, however long it takes.

A call may leave things in the model, such as a cache that was computed from its weights. So each refresh makes two
copies that share their parameters: one that serves, and a template that is never called, from which the next starts.
It does so even if no tower has changed, since a cache may have been computed from rows.
The template has had no eval(), since the weights that are loaded into it are those of a model in training.
"""

import atexit
import functools
import logging
import math
import threading
import time
import types
import weakref
from collections.abc import Callable, Collection, Iterable, Mapping
from concurrent import futures
from typing import Any, Self, cast

import torch
from torch import nn
from torch.utils._pytree import tree_leaves

from freshet.errors import FreshetError
from freshet.reader import Reader
from freshet.rows import Lifetime
from freshet.torch import calls
from freshet.torch.admission import check_copies_stand_alone, check_no_cache, check_tensors_travel, tower_tensors
from freshet.torch.exports import restore_ties
from freshet.torch.fit import Tables, check_fit, check_options, exported_release, move_stand_ins
from freshet.torch.fixed import Fixed
from freshet.torch.freshness import Freshness
from freshet.torch.generators import Generators
from freshet.torch.model_copies import ModelCopy, Retired, copy_model, drop_graphs, take_settings, wait_for_gpus
from freshet.torch.modes import redo_eval, tensors_that_modes_may_change, undo_eval
from freshet.torch.moments import compile_lock, untraced
from freshet.torch.old_weights import OldWeights, layers_with, memories
from freshet.torch.outside import Check, Outside, floats_in, tensors_of
from freshet.torch.record import Record
from freshet.torch.serving import LoadedTower, announce_load, listens_for_loads, load_tower
from freshet.torch.stand_ins import ConnectedModule
from freshet.torch.storages import Memory, has_memory, storage_of
from freshet.torch.tracing import Trace, make_operators, stale_read
from freshet.torch.unsaved import unsaved_in

#: For how long after a refresh was due requests go on with the layers that they have, if refreshes fail.
#: It ends sooner if the layers may have passed the staleness bound.
_GRACE = 10.0
#: The least pause between two refreshes that come early, because the layers are near the bound.
_LEAST_PAUSE = 0.1
#: For how long a refresh waits for the calls of the copy that it has replaced. Later, a call makes the search.
_SEARCH_WAIT = 0.1
_TENSOR = {torch.Tensor}
_MAKE_FX, _PRE_DISPATCH = torch._C._TorchDispatchModeKey.PROXY, torch._C.DispatchKey.PreDispatch
_THREAD_NAME = "freshet-ranker"

_log = logging.getLogger("freshet")
_exiting = threading.Event()


class Ranker(ConnectedModule):
    """Calls a model, and keeps its dense modules equal to their tables. Safe for concurrent use.

    towers gives each dense table's module, which is the model or a part of it. They are loaded now, and again every so
    many seconds. The model that was given keeps its weights: the attribute `model` is the copy that serves now.
    If refreshes keep failing, calls raise their error. A call raises too if it ends past the staleness bound.

    A parameter, buffer or plain tensor that no tower carries is refused, since it would be served untrained, unless it
    is listed in fixed. All copies of the model share what is listed there: tensors, the tensors of modules, and any
    other objects, such as a vocabulary or a lock. A call that reads a replaced weight raises.
    So does one that reads a tensor outside the model which was made or written between its first use and the last
    refresh, unless that is an argument, is in fixed, or was seen being made without weights, as a mask is.
    All calls raise while the model's code can read numbers that a call took from replaced weights and left outside.

    When another release becomes live, a refresh moves the towers and all stand-ins to it together, if the model fits
    it. With a reader from in_release, it stays with that release.
    """

    def __init__(
        self,
        reader: Reader,
        model: nn.Module,
        towers: Mapping[str, nn.Module],
        *,
        every: float = 2,
        fixed: Iterable[object] = (),
    ) -> None:
        super().__init__(reader)
        if not 0 < every < threading.TIMEOUT_MAX:
            raise ValueError(f"every is {every}: give a positive number of seconds")
        if any(part._compiled_call_impl or hasattr(part, "_orig_mod") for part in model.modules()):
            raise ValueError("the model is compiled, so its copies may run the old weights: compile the Ranker instead")
        paths = {part: path for path, part in model.named_modules()}
        for table, tower in towers.items():
            if not isinstance(tower, nn.Module) or tower not in paths:
                raise ValueError(f"what was given for table {table!r} is no module of the model: give one that is")
        restore_ties(model)
        drop_graphs(model)
        self._modules["model"] = model
        self.training = model.training
        self._paths = {table: paths[tower] for table, tower in towers.items()}
        self._every = every
        self._fixed = Fixed(model, fixed, tower_tensors(model, self._paths.values()))
        check_copies_stand_alone(model, self._paths.values(), self._fixed)
        check_tensors_travel(model, self._paths.values(), self._fixed)
        check_no_cache(model, self._paths.values(), self._fixed)
        self._refresher = _Refresher()
        self._template = self._copy(model, tower_tensors(model, self._paths.values()) | self._written(model))
        undo_eval(self._template.model)
        self._exported_release = exported_release(reader, self._template.modules)
        #: The last release that the model has served. A copy of the Ranker falls back on it.
        self._fitting: Tables | None = None
        self._refresher.generators.find_in(self._template.model, self._fixed.listed)
        self._refresher.outside.trust(self._fixed.listed)
        self.refresh()
        weights = tower_tensors(model, self._paths.values())
        self._refresher.old_weights.replace(weights)
        self._refresher.old_weights.guard(layers_with(weights, model.modules()))
        self._refresher.start(self)

    def __getstate__(self) -> dict[str, Any]:
        """A copy or a pickle has nothing that calls have left in the model."""
        state: dict[str, Any] = super().__getstate__()  # type: ignore[no-untyped-call]
        unused = self._copy(state.pop("_template").model, ()).model
        take_settings(unused, self._model)
        return state | {"_modules": state["_modules"] | {"model": unused}}

    def __setstate__(self, state: dict[str, Any]) -> None:
        if "_fixed" not in state:  # An earlier version has saved it, with only the names of buffers and of a release.
            model, release = state["_modules"]["model"], state.pop("_fitting_release", None)
            state["_fitting"] = release and Tables(release)
            state["_fixed"] = Fixed(model, map(model.get_buffer, state.pop("_fixed_buffers", ())), ())
        super().__setstate__(state)  # type: ignore[no-untyped-call]
        self._template = self._copy(self._model, self._written(self._model))
        self._fixed.serve(self._model)
        self._refresher.generators.find_in(self._template.model, self._fixed.listed)
        self._refresher.outside.trust(self._fixed.listed)

    @property
    def _model(self) -> nn.Module:
        return cast(nn.Module, self._modules["model"])

    def __getattr__(self, name: str) -> Any:
        """Whoever takes the model may compute a cache with it, as a call may."""
        if name == "model" and not torch.compiler.is_compiling():
            with self._refresher.old_weights.lock:
                self._refresher.outside.note_constants(self._model)
        return super().__getattr__(name)

    @property
    def versions(self) -> dict[str, int]:
        """The version of each table that the model has."""
        return self._refresher.versions

    @property
    def release(self) -> str | None:
        """The release that the model has. A copy of a Ranker has none until its first call."""
        return self._refresher.release

    def train(self, mode: bool = True) -> Self:
        """A refresh that is under way has taken its settings already, and would undo this. The same goes for to()."""
        with self._refresher.lock:
            return super().train(mode)

    def _apply(self, *args: Any, **kwargs: Any) -> Any:
        with self._refresher.lock:
            return super()._apply(*args, **kwargs)  # type: ignore[no-untyped-call]

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        serving, scope, trace = self._current(args, kwargs)
        return self._call_in_scope(serving, scope, trace, args, kwargs)

    @torch.compiler.disable(recursive=False)  # type: ignore[no-untyped-call, untyped-decorator]
    def _call_in_scope(
        self, serving: ModelCopy, scope: calls.Scope, trace: Trace | None, args: Any, kwargs: Any
    ) -> Any:
        thread = calls.this_thread
        outer, given = thread.scope, None
        if kwargs or not _TENSOR.issuperset(map(type, args)):
            given = self._note_given(args, kwargs)
        try:
            thread.scope = scope
            if trace:
                answer = self._call_traced(trace, serving, scope, args, kwargs)
            else:
                scope.check.has_untraced_calls = True
                answer = self._refresher.call(serving.model, *args, **kwargs)
            _check_freshness(scope)
            return answer
        finally:
            thread.scope = outer
            if given is not None:
                self._note_left(scope, given, args, kwargs)

    @untraced
    def _note_given(self, args: Any, kwargs: Any) -> dict[int, torch.Tensor]:
        self._refresher.outside.note_arguments((*args, *kwargs.values()))
        return floats_in((*args, *kwargs.values()))

    @untraced
    def _note_left(self, scope: calls.Scope, given: dict[int, torch.Tensor], args: Any, kwargs: Any) -> None:
        """What a call has put in a list or a dict of its caller's is no input of the next, but may be a cache."""
        after = floats_in((*args, *kwargs.values()))
        if left := [tensor for key, tensor in after.items() if key not in given]:
            inputs = set(map(storage_of, tensors_of([given, *filter(has_memory, (*args, *kwargs.values()))])))
            results = [Memory.of(tensor) for tensor in left if storage_of(tensor) not in inputs]
            self._refresher.old_weights.note_left(dict.fromkeys(results, frozenset(memories(scope.check.weights))))

    @untraced
    def _call_traced(self, trace: Trace, serving: ModelCopy, scope: calls.Scope, args: Any, kwargs: Any) -> Any:
        """It is not compiled, since a compiled kernel does not show what it reads."""
        refresher = self._refresher
        is_first, check = not refresher.has_answered, scope.check
        is_judged = not is_first and not check.is_done()
        if check.has_passed_a_call:
            refresher.old_weights.warn_if_tracing_lasts()
        refresher.search_outside(serving, scope)
        inputs = list(tensors_of([args, kwargs]))
        with refresher.old_weights.lock:
            refresher.outside.note_call(serving.model)
            shapes = refresher.outside.shapes.of(args, kwargs)  # The call may change its arguments.
            refresher.outside.running[trace] = check
        has_passed = False
        try:
            answer = refresher.outside.call(trace, check, serving.model, args, kwargs)
            if isinstance(answer, torch.Tensor):
                trace.note_read(answer)
            if is_judged and not check.has_untraced_calls:
                self._judge(trace, check, serving.model, inputs)
            refresher.outside.check_numbers(check, serving.model)
            has_passed = True
        finally:
            with refresher.old_weights.lock:  # A call that fails may have made a mask all the same.
                del refresher.outside.running[trace]
                refresher.old_weights.note_left(trace.kept())
                refresher.outside.learn(trace, is_first=is_first and has_passed)
                if has_passed:
                    check.own = {storage for storage in check.own | trace.made if storage() is not None}
        refresher.outside.shapes.add(shapes)
        refresher.generators.note_call(serving.model)
        refresher.has_answered = check.has_passed_a_call = True
        return answer

    def _judge(self, trace: Trace, check: Check, model: nn.Module, inputs: list[torch.Tensor]) -> None:
        """Raises if the call has read a tensor that is not trusted."""
        outside, old_weights = self._refresher.outside, self._refresher.old_weights
        with old_weights.lock:
            if outside.doubtful(trace, check, [inputs, model]):
                outside.search(model, is_retry=True)  # The refresh's own may be waiting for older calls.
                if doubtful := outside.doubtful(trace, check, [inputs, model]):
                    old_weights.condemn(doubtful)
                    raise stale_read(*trace.forms[doubtful[0].storage])

    def compile(self, *args: Any, **kwargs: Any) -> None:
        """Compiles the model's call, once for each release. Unlike torch.compile(ranker), it allows fullgraph."""
        from torch._inductor import config  # Importing it takes a second.

        if config.freezing or (kwargs.get("options") or {}).get("freezing"):
            raise ValueError(
                "Inductor's freezing makes constants of the weights, which a Ranker keeps replacing: "
                "compile without TORCHINDUCTOR_FREEZING and the option freezing"
            )
        self._refresher.make_call = lambda: functools.partial(
            _call_compiled, torch.compile(_call_with_own_code(), *args, **kwargs)
        )
        self._refresher.call = self._refresher.make_call()

    def refresh(self) -> None:
        """Loads the tables that have changed, and drops what calls have cached. If it raises, nothing has changed."""
        with self._refresher.lock:
            start, reader = time.monotonic(), self._wanted_reader()
            serving = self._fitting.release if self._fitting else None
            self._refresher.retired.free_unused()
            self._refresher.old_weights.forget_freed()
            try:
                self._load(reader)
            except (ValueError, FreshetError) as error:
                if serving is None or serving == reader.release:
                    raise
                if self._refresher.warned_of != reader.release:
                    _log.warning("the ranker stays with release %s, and not %s: %s", serving, reader.release, error)
                    self._refresher.warned_of = reader.release
                self._load(reader.in_release(serving))
            self._refresher.refreshed_at = start
            self._refresher.search_after_older_calls()

    def _wanted_reader(self) -> Reader:
        if self._exported_release:
            return self.reader.in_release(self._exported_release)
        return self.reader if self.reader._is_named else self.reader.live()

    def _load(self, reader: Reader) -> None:
        if reader.release != self._refresher.release:
            self._renew(reader, {})
            return
        # Only their versions come. A layer that is at least as new as the host's is good for as long as that.
        layers = {table: reader.lookup_layer_after(table, 0, 2**64 - 1) for table in self._paths}
        current = {
            table: layer._lifetime
            for table, layer in layers.items()
            if layer.found[0] and int(layer.versions[0]) <= self.versions[table]
        }
        while behind := self._renew(reader, current):
            current |= behind

    def _renew(self, reader: Reader, current: dict[str, Lifetime]) -> dict[str, Lifetime]:
        """Serves a fresh copy of the model, in which all towers but the current ones have been loaded again.

        A host that is a little behind may give older weights than serve. Then nothing changes, and this returns those
        towers, which are current too.
        """
        moves = reader.release != self._refresher.release
        changed = {table: path for table, path in self._paths.items() if table not in current}
        last = self._template.model
        loaded = tower_tensors(last, changed.values()) | tensors_that_modes_may_change(last)
        unsaved = {buffer for path in changed.values() for buffer in unsaved_in(last.get_submodule(path))}
        template = self._copy(last, loaded | unsaved.difference(self._fixed.state_in(last).values()))
        take_settings(template.model, self._model)
        if moves:
            move_stand_ins(reader, template.modules)
        towers = {name: self._load_tower(reader, name, template.model) for name in changed}
        behind = {name: new.lifetime for name, new in towers.items() if not moves and new.version < self.versions[name]}
        if behind:
            return behind
        if towers or moves:
            template = self._told_of_load(template)
            self._fixed.note_rewritten(template.model)
        records = self._refresher.records | {name: tower.trained_with for name, tower in towers.items()}
        stand_ins = check_options(reader, template.modules, records.values())
        if moves:
            check_fit(reader, template.modules, records, self._fitting)
            self._refresher.call = self._refresher.make_call()
        freshness = Freshness([*current.values(), *(tower.lifetime for tower in towers.values())])
        scope = calls.Scope(reader, self._refresher.old_weights, stand_ins, Check(), freshness)
        self._serve(template, scope, self.versions | {name: tower.version for name, tower in towers.items()})
        self._refresher.records = records
        if moves:
            self._fitting = Tables.of(reader, records)
        return {}

    def _copy(self, model: nn.Module, own: Collection[torch.Tensor]) -> ModelCopy:
        return copy_model(model, own, [*self._fixed.listed, *self._refresher.generators.as_given])

    def _load_tower(self, reader: Reader, table: str, model: nn.Module) -> LoadedTower:
        tower = model.get_submodule(self._paths[table])
        with self._fixed.loading(model):
            fixed = set(self._fixed.state_in(model).values())
            return load_tower(reader, table, tower, model, fixed, self._refresher.records.get(table))

    def _told_of_load(self, template: ModelCopy) -> ModelCopy:
        """A module around a tower may keep results of it too. But its own loading may need the embeddings' weights."""
        if not any(map(listens_for_loads, template.model.modules())):
            return template
        told = self._copy(template.model, ())
        try:
            announce_load(told.model)
        except Exception as error:
            if not self._refresher.serving:
                _log.warning("the model cannot load its own state_dict, so drops no cache in doing so: %r", error)
            return template
        self._guard(template)
        return told

    def _serve(self, template: ModelCopy, scope: calls.Scope, versions: dict[str, int]) -> None:
        refresher = self._refresher
        generators = refresher.generators.for_next_copy()
        fresh = copy_model(template.model, self._written(template.model), self._fixed.listed, generators)
        redo_eval(fresh.model)
        self._fixed.serve(fresh.model)
        wait_for_gpus(fresh.on_gpus())  # Calls may come on other streams than the one that has loaded it.
        scope.check.own = set(map(storage_of, filter(has_memory, fresh.tensors)))
        weights = tower_tensors(fresh.model, self._paths.values())
        layers, scope.check.weights = layers_with(weights, fresh.modules), weights
        # Once this copy has been replaced, and its last call has ended, no call has a right to its layers.
        weakref.finalize(scope, refresher.old_weights.guard, layers).atexit = False
        refresher.generators.watch(fresh.model, generators, scope)  # Its finalizer runs before that one.
        if refresher.serving:
            refresher.retired.add(refresher.serving[0])
        with refresher.old_weights.lock:
            refresher.old_weights.serve(weights, [*fresh.state(), *template.state()])
            refresher.scopes = [*(each for each in refresher.scopes if each()), weakref.ref(scope)]
            refresher.serving = fresh, scope
        self._guard(self._template)
        self._template, self._modules["model"], refresher.versions = template, fresh.model, versions
        refresher.release = scope.reader.release

    def _written(self, model: nn.Module) -> set[torch.Tensor]:
        """The tensors that a call, or a change of mode, may write to."""
        buffers = set(model.buffers()).difference(self._fixed.state_in(model).values())
        return buffers | tensors_that_modes_may_change(model) | self._fixed.cast_back_in(model)

    def _guard(self, unused: ModelCopy) -> None:
        """A copy that has a cycle lives until the garbage collector finds it. Unguarded, it would hold its weights."""
        self._refresher.old_weights.guard(
            layers_with(tower_tensors(unused.model, self._paths.values()), unused.modules)
        )

    @untraced
    def _current(self, args: Any, kwargs: Any) -> tuple[ModelCopy, calls.Scope, Trace | None]:
        if _is_making_a_graph(args, kwargs):
            raise RuntimeError(
                "an export or a trace of a freshet.torch.Ranker would keep today's dense layers for good: "
                "export its model, and put the loaded program's module in a Ranker"
            )
        refresher = self._refresher
        if self._is_overdue():
            self.reader._owner.check("Reader")
            # The first load of a copy is no sign of trouble, and takes several lookups, each within the timeout.
            timeout = self.reader.timeout if refresher.serving else None
            refresher.share_attempt(self._refresh_if_overdue, timeout)
        refresher.start(self)
        # A refresh tells old_weights before it serves. So whoever sees the new copy sees that weights were replaced.
        serving = refresher.serving
        assert serving
        shapes, numbers = refresher.outside.shapes, refresher.outside.numbers
        is_due = (shapes.are_watched and shapes.are_new(args, kwargs)) or numbers.has_others(serving[1].check)
        if serving[1].check.is_done() and not is_due and not refresher.old_weights.may_be_held():
            refresher.old_weights.warn_at = None
            return *serving, None
        with refresher.old_weights.lock:
            serving = refresher.serving
            assert serving
            return *serving, refresher.old_weights.trace(anyway=is_due or not serving[1].check.is_done())

    def _refresh_if_overdue(self) -> None:
        with self._refresher.lock:
            if self._is_overdue():
                self.refresh()

    def _is_overdue(self) -> bool:
        serving = self._refresher.serving
        is_late = time.monotonic() > self._refresher.refreshed_at + self._every + _GRACE
        return is_late or not serving or serving[1].freshness.needs_renewal()


class _Refresher:
    """What a Ranker has for one process only. A copy or a pickle gets a new one, and refreshes at its first call."""

    def __init__(self) -> None:
        make_operators()
        self.lock = threading.RLock()
        self.serving: tuple[ModelCopy, calls.Scope] | None = None
        self.old_weights = OldWeights()
        self.outside = Outside(self.old_weights)
        #: Those that may still have calls.
        self.scopes: list[weakref.ref[calls.Scope]] = []
        self.has_answered = False  # whether a traced call has
        self.retired = Retired()
        self.generators = Generators()
        self.versions: dict[str, int] = {}
        self.records: dict[str, Record] = {}
        self.release: str | None = None
        self.warned_of: str | None = None  # the last release that could not be moved to
        self.refreshed_at = -math.inf
        self.call: Callable[..., Any] = _call
        self.make_call: Callable[[], Callable[..., Any]] = lambda: _call
        self._started = threading.Lock()  # taken once, and never released
        self._attempt: futures.Future[None] | None = None  # the last refresh that calls have asked for
        self._attempt_lock = threading.Lock()

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return _Refresher, ()

    def search_outside(self, serving: ModelCopy, scope: calls.Scope) -> None:
        """Searches once for each copy, when no call of an older one can leave anything more."""
        if not self._has_other_calls(scope) and scope.check.searched.acquire(blocking=False):
            scope.check.suspects = self.outside.search(serving.model)

    def search_after_older_calls(self) -> None:
        """This spares a request the search."""
        if self.serving:
            deadline = time.monotonic() + _SEARCH_WAIT
            while self._has_other_calls(self.serving[1]) and time.monotonic() < deadline:
                time.sleep(0.001)
            self.search_outside(*self.serving)

    def _has_other_calls(self, scope: calls.Scope) -> bool:
        return any((other := each()) is not None and other is not scope for each in self.scopes)

    def pause(self, every: float) -> float:
        """The next refresh comes before the layers expire, so that no call need wait for it."""
        left = self.serving[1].freshness.towers_left() if self.serving else math.inf
        return min(every, max(left / 2, _LEAST_PAUSE)) if left > 0 else every

    def start(self, ranker: Ranker) -> None:
        if self._started.acquire(blocking=False):
            arguments = weakref.ref(ranker), self.pause(ranker._every)
            threading.Thread(target=_keep_fresh, args=arguments, name=_THREAD_NAME, daemon=True).start()

    def share_attempt(self, refresh: Callable[[], None], timeout: float | None) -> None:
        """Waits for one refresh together with all other callers. In turn, each would wait out the others' timeouts."""
        with self._attempt_lock:
            attempt = self._attempt
            if attempt is None or attempt.done():
                attempt = futures.Future()
                threading.Thread(target=_settle, args=(attempt, refresh), name=_THREAD_NAME, daemon=True).start()
                self._attempt = attempt
        if not futures.wait([attempt], timeout).done:
            raise FreshetError(
                f"the dense layers are overdue, and did not come in {timeout:g} s: try again, or in another region"
            )
        attempt.result()


def _is_making_a_graph(args: Any, kwargs: Any) -> bool:
    """Whether this thread is. get_proxy_mode would also see another thread's export."""
    is_patched = nn.Module.__call__ is not nn.Module._wrapped_call_impl  # symbolic_trace does that, for all threads.
    return bool(
        torch.jit.is_tracing()  # type: ignore[attr-defined, no-untyped-call]
        or torch._guards.active_fake_mode()
        or torch._C._get_dispatch_mode(_MAKE_FX)
        or torch._C._dispatch_tls_is_dispatch_key_included(_PRE_DISPATCH)
        or (is_patched and any(isinstance(each, torch.fx.Proxy) for each in tree_leaves((args, kwargs))))
    )


@untraced
def _check_freshness(scope: calls.Scope) -> None:
    """It follows the call, since what was fresh when that began may not be when it ends."""
    scope.freshness.check()


def _settle(attempt: "futures.Future[None]", refresh: Callable[[], None]) -> None:
    try:
        refresh()
        attempt.set_result(None)
    except BaseException as error:
        attempt.set_exception(error)


def _keep_fresh(reference: "weakref.ref[Ranker]", pause: float) -> None:
    """Ends once nothing else refers to the ranker. Of failures in a row, it logs the first."""
    is_failing = False
    while not _exiting.wait(pause):
        ranker = reference()
        if ranker is None:
            return
        try:
            ranker.refresh()
            is_failing = False
        except Exception as error:
            if not is_failing:
                _log.warning("dense layers were not refreshed, and calls will raise if that lasts: %s", error)
            is_failing = True
        pause = ranker._refresher.pause(ranker._every)
        del ranker


@atexit.register
def _end_threads() -> None:
    """A thread that is inside PyTorch when the interpreter ends can abort the process."""
    _exiting.set()
    for thread in threading.enumerate():
        if thread.name == _THREAD_NAME:
            thread.join()


def _call(model: nn.Module, /, *args: Any, **kwargs: Any) -> Any:
    return model(*args, **kwargs)


@torch.compiler.disable(recursive=False)  # type: ignore[no-untyped-call, untyped-decorator]
def _call_compiled(compiled: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
    """A thread that waits for PyTorch's compiler goes on to compile the same graph again, so none waits for it.

    One that compiles with autocast's cache on can deadlock with another that leaves autocast.
    """
    if not compile_lock().acquire(blocking=False):
        return _call(*args, **kwargs)
    compile_lock().release()
    caches_casts = torch.is_autocast_cache_enabled()
    torch.set_autocast_cache_enabled(False)
    try:
        return compiled(*args, **kwargs)
    finally:
        torch.set_autocast_cache_enabled(caches_casts)


def _call_with_own_code() -> Callable[..., Any]:
    """A graph names its release, and PyTorch compiles only 8 for one piece of code. With fullgraph, a ninth raises."""
    return types.FunctionType(_call.__code__.replace(), globals())
