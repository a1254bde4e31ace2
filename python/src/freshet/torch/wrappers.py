"""Hears where a wrapper's step begins and ends. PyTorch calls no hook for one that has skipped Optimizer.__init__."""

import functools
import inspect
import weakref
from collections.abc import Callable
from dataclasses import dataclass, field
from types import FrameType
from typing import Any

from torch.optim import Optimizer

from freshet.changes import Changes, Snapshot

#: Set on a step that has been replaced. functools.wraps hands it on to whatever is put around that later.
_HEARD = "_freshet_heard"


@dataclass
class WrapperStep:
    """It only keeps the mirror's thread away. What belongs to an update is still told by the steps inside it."""

    call: FrameType
    #: Whether the mirror is in a step for the sake of this alone.
    alone: bool = False
    #: Whether a step inside it has ended.
    has_stepped: bool = False
    #: The dense tables as it began, until the first step inside it.
    before: dict[Changes, Snapshot] = field(default_factory=dict)

    def is_running(self) -> bool:
        """In this thread. Ctrl-C may have kept its end from being noted."""
        frame = inspect.currentframe()
        while frame and frame is not self.call:
            frame = frame.f_back
        return frame is not None


def intercept(optimizer: Optimizer, around: Callable[[object, Callable[[], Any]], Any]) -> None:
    """If its step calls no hook, has that go through around(optimizer, step) from now on.

    As in PyTorch, the class's step is replaced, and for good. So no pickle or copy of an optimizer holds any of this.
    A scheduler has put a function on the instance, which calls the step that the class had then. That is replaced too.
    """
    kind, its_own = type(optimizer), vars(optimizer).get("step")
    shared = inspect.getattr_static(kind, "step", None)
    if not inspect.isfunction(shared) or hasattr(shared, "hooked"):
        return
    if not hasattr(shared, _HEARD):

        @functools.wraps(shared)
        def step(self: object, /, *args: Any, **kwargs: Any) -> Any:
            return around(self, lambda: shared(self, *args, **kwargs))

        setattr(step, _HEARD, True)
        kind.step = step  # type: ignore[assignment,method-assign]
    if inspect.isfunction(its_own) and not hasattr(its_own, _HEARD):
        reference = weakref.ref(optimizer)

        @functools.wraps(its_own)
        def own_step(*args: Any, **kwargs: Any) -> Any:
            return around(reference(), lambda: its_own(*args, **kwargs))

        setattr(own_step, _HEARD, True)
        vars(optimizer)["step"] = own_step
