"""A ranker whose dense layers refresh themselves.

Weights are never written while they serve. A refresh loads them into a copy of the model, and then replaces one
reference. A request reads that reference once, so all its layers are from one refresh, however long it takes.
"""

import atexit
import copy
import logging
import math
import threading
import time
import types
import weakref
from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch import nn

from freshet.errors import FreshetError
from freshet.reader import Reader
from freshet.torch.closures import attribute_leading_to, attribute_viewing
from freshet.torch.layout import Layout
from freshet.torch.moments import untraced
from freshet.torch.operator import check_fit, exported_release
from freshet.torch.serving import load_dense
from freshet.torch.stand_ins import ConnectedModule

#: For how long after a refresh was due requests go on with the layers that they have, if refreshes fail.
_GRACE = 10.0
_THREAD_NAME = "freshet-ranker"

_log = logging.getLogger("freshet")
_exiting = threading.Event()


class Ranker(ConnectedModule):
    """Calls a model, and keeps its dense modules equal to their tables. Safe for concurrent use.

    towers gives each dense table's module, which is the model or a part of it. They are loaded now, and again every so
    many seconds. The model that was given is never changed: the attribute `model` is the copy that serves now.
    If refreshes keep failing, calls raise their error.

    When another release becomes live, a refresh moves the towers and all stand-ins to it together. With a reader from
    in_release, it stays with that release.
    """

    def __init__(self, reader: Reader, model: nn.Module, towers: Mapping[str, nn.Module], *, every: float = 2) -> None:
        super().__init__(reader)
        if not 0 < every < threading.TIMEOUT_MAX:
            raise ValueError(f"every is {every}: give a positive number of seconds")
        if any(part._compiled_call_impl or hasattr(part, "_orig_mod") for part in model.modules()):
            raise ValueError("the model is compiled, so its copies may run the old weights: compile the Ranker instead")
        paths = {part: path for path, part in model.named_modules()}
        for table, tower in towers.items():
            if not isinstance(tower, nn.Module) or tower not in paths:
                raise ValueError(f"what was given for table {table!r} is no module of the model: give one that is")
        self.model = model
        self.training = model.training
        self._paths = {table: paths[tower] for table, tower in towers.items()}
        _check_copies_stand_alone(model, list(self._paths.values()))
        self._every = every
        self._exported_release = exported_release(model)
        self._refresher = _Refresher()
        self._current()

    @property
    def versions(self) -> dict[str, int]:
        """The version of each table that the model has."""
        return self._refresher.versions

    @property
    def release(self) -> str | None:
        """The release that the model has. A copy of a Ranker has none until its first call."""
        return self._refresher.release

    def forward(self, *args: Any, **kwargs: Any) -> Any:
        model = self._current()
        return self._refresher.call(model, *args, **kwargs)

    def compile(self, *args: Any, **kwargs: Any) -> None:
        """Compiles the model's call, once for each release. Unlike torch.compile(ranker), it allows fullgraph."""
        self._refresher.make_call = lambda: torch.compile(_call_with_own_code(), *args, **kwargs)
        self._refresher.call = self._refresher.make_call()

    def refresh(self) -> None:
        """Loads the tables that have changed. If it raises, the model is as it was."""
        with self._refresher.lock:
            start, reader = time.monotonic(), self._wanted_reader()
            serving = self._refresher.release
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

    def _wanted_reader(self) -> Reader:
        if self._exported_release:
            return self.reader.in_release(self._exported_release)
        return self.reader if self.reader._is_named else self.reader.live()

    def _load(self, reader: Reader) -> None:
        moves = reader.release != self._refresher.release
        changed = {table: path for table, path in self._paths.items() if moves or self._has_changed(reader, table)}
        if not changed and not moves:
            return
        fresh = _copy_with_own_towers(self.model, list(changed.values()))
        if moves:
            _move_stand_ins(fresh, reader.release)
        loaded = {table: load_dense(reader, table, fresh.get_submodule(path)) for table, path in changed.items()}
        if moves:
            self._refresher.call = self._refresher.make_call()
        # A host that is a little behind may have answered the second time.
        if moves or all(version >= self.versions[table] for table, version in loaded.items()):
            self.model, self._refresher.versions = fresh, self.versions | loaded
            self._refresher.release = reader.release

    @untraced
    def _current(self) -> nn.Module:
        is_traced = torch.jit.is_tracing() or torch._guards.active_fake_mode()  # type: ignore[attr-defined, no-untyped-call]
        if is_traced:
            raise RuntimeError(
                "an export or a trace of a freshet.torch.Ranker would keep today's dense layers for good: "
                "export its model, and put the loaded program's module in a Ranker"
            )
        if self._is_overdue():
            with self._refresher.lock:
                if self._is_overdue():
                    self.refresh()
        self._refresher.start(self)
        return self.model

    def _is_overdue(self) -> bool:
        return time.monotonic() > self._refresher.refreshed_at + self._every + _GRACE

    def _has_changed(self, reader: Reader, table: str) -> bool:
        layer = reader.lookup(table, [0])
        return not layer.found[0] or int(layer.versions[0]) > self.versions.get(table, -1)


class _Refresher:
    """What a Ranker has for one process only. A copy or a pickle gets a new one, and refreshes at its first call."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.versions: dict[str, int] = {}
        self.release: str | None = None
        self.warned_of: str | None = None  # the last release that could not be moved to
        self.refreshed_at = -math.inf
        self.call: Callable[..., Any] = _call
        self.make_call: Callable[[], Callable[..., Any]] = lambda: _call
        self._started = threading.Lock()  # taken once, and never released

    def __reduce__(self) -> tuple[type, tuple[()]]:
        return _Refresher, ()

    def start(self, ranker: Ranker) -> None:
        if self._started.acquire(blocking=False):
            arguments = weakref.WeakMethod(ranker.refresh), ranker._every
            threading.Thread(target=_keep_fresh, args=arguments, name=_THREAD_NAME, daemon=True).start()


def _keep_fresh(method: "weakref.WeakMethod[Callable[[], None]]", every: float) -> None:
    """Ends once nothing else refers to the ranker. Of failures in a row, it logs the first."""
    is_failing = False
    while not _exiting.wait(every):
        refresh = method()
        if refresh is None:
            return
        try:
            refresh()
            is_failing = False
        except Exception as error:
            if not is_failing:
                _log.warning("dense layers were not refreshed, and calls will raise if that lasts: %s", error)
            is_failing = True
        del refresh


@atexit.register
def _end_threads() -> None:
    """A thread that is inside PyTorch when the interpreter ends can abort the process."""
    _exiting.set()
    for thread in threading.enumerate():
        if thread.name == _THREAD_NAME:
            thread.join()


def _call(model: nn.Module, /, *args: Any, **kwargs: Any) -> Any:
    return model(*args, **kwargs)


def _call_with_own_code() -> Callable[..., Any]:
    """A graph names its release, and PyTorch compiles only 8 for one piece of code. With fullgraph, a ninth raises."""
    return types.FunctionType(_call.__code__.replace(), globals())


def _check_copies_stand_alone(model: nn.Module, paths: list[str]) -> None:
    """A copy that reached the model's towers or stand-ins would score with weights or a release that never change."""
    stand_ins = [part for part in model.modules() if isinstance(part, ConnectedModule)]
    tensors = _tower_tensors(model, paths)
    attribute = attribute_viewing(tensors, model)
    if attribute:
        raise ValueError(
            f"{attribute!r} is tied to the model that it was made for, by a view of a tower's weights, so it would "
            "not see new ones: take the view in each call, from self"
        )
    attribute = attribute_leading_to([*tensors, *stand_ins], _copy_with_own_towers(model, paths))
    if attribute:
        raise ValueError(
            f"{attribute!r} is tied to the model that it was made for, by a closure or a global variable, so it would "
            "not see new weights: reach all layers through self, in methods, and compile or wrap the Ranker instead"
        )


def _move_stand_ins(model: nn.Module, release: str) -> None:
    for part in model.modules():
        if isinstance(part, ConnectedModule) and part.reader.release != release:
            part.reader = part.reader.in_release(release)
            check_fit(part.reader, getattr(part, "_sources", "[]"))


def _tower_tensors(model: nn.Module, paths: list[str]) -> set[torch.Tensor]:
    return {tensor for path in paths for tensor in Layout(model.get_submodule(path)).tensors}


def _copy_with_own_towers(model: nn.Module, paths: list[str]) -> nn.Module:
    """The copy shares all other tensors with the model."""
    own = _tower_tensors(model, paths)
    shared = {id(tensor): tensor for tensor in (*model.parameters(), *model.buffers()) if tensor not in own}
    with torch.inference_mode(False):
        return copy.deepcopy(model, shared)
