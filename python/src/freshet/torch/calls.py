"""Stops a Ranker's call that leaves the copy of the model which it was given.

A refresh changes only what it has copied. A layer or a stand-in that the model reaches in another way, such as by a
global variable, keeps its old weights or its old release. So these check, as they run, whose call they are in.
"""

import threading
import weakref
from collections.abc import Iterable
from dataclasses import dataclass

from torch import nn

from freshet.reader import Reader


@dataclass(frozen=True)
class Scope:
    """What one call may use."""

    #: Of the release whose towers it has.
    reader: Reader
    #: The layers of the model that the Ranker was given. They never get new weights.
    originals: "weakref.WeakSet[nn.Module]"


class _ThisThread(threading.local):
    def __init__(self) -> None:
        self.scope: Scope | None = None


this_thread = _ThisThread()


def check_release(table: str, release: str) -> None:
    """Raises if a lookup would mix two training runs of the calling Ranker's model."""
    scope = this_thread.scope
    if scope and release != scope.reader.release and scope.reader.in_release(release).model == scope.reader.model:
        raise ValueError(
            f"table {table!r} is read in release {release}, under towers of release {scope.reader.release}: "
            "keep its stand-in in the model, and reach it through self"
        )


def watch(originals: Iterable[nn.Module]) -> None:
    """Outside a call of their Ranker, the hook does nothing."""
    for part in originals:
        if _refuse_original not in part._forward_pre_hooks.values() and not hasattr(part, "_c"):  # not TorchScript
            part.register_forward_pre_hook(_refuse_original)


def unwatch(copies: Iterable[nn.Module]) -> None:
    """A hook would keep the layers that serve off PyTorch's fast paths."""
    for part in copies:
        for key in [key for key, hook in part._forward_pre_hooks.items() if hook is _refuse_original]:
            del part._forward_pre_hooks[key]


def _refuse_original(module: nn.Module, _: object) -> None:
    scope = this_thread.scope
    if scope is not None and module in scope.originals:
        raise ValueError(
            f"the call has reached a {type(module).__name__} of the model that the Ranker was given, which never gets "
            "new weights: reach all layers through self"
        )
