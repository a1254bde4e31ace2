"""Stops a Ranker's call that leaves the copy of the model which it was given.

A refresh changes only what it has copied. A layer or a stand-in that the model reaches in another way, such as by a
global variable, keeps its old weights or its old release. So these check, as they run, whose call they are in.
"""

import threading
import weakref
from collections import OrderedDict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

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
    """Outside a call of their Ranker, the layers work as before."""
    for part in originals:
        for name in "_parameters", "_buffers":
            if type(getattr(part, name)) in (dict, OrderedDict):  # not TorchScript's, nor watched already
                setattr(part, name, _WatchedTensors(getattr(part, name)))


class _WatchedTensors(dict[str, Any]):
    """A layer's parameters or buffers. Running the layer, and a plain read such as `tower.weight`, both come here.

    A copy or a pickle is a plain dict, so the layers that serve cost no more.
    """

    def __getitem__(self, name: str) -> Any:
        self._check()
        return super().__getitem__(name)

    def items(self) -> Any:
        self._check()
        return super().items()

    def __reduce__(self) -> tuple[Any, ...]:
        return dict, (), None, None, iter(self.items())

    def _check(self) -> None:
        scope = this_thread.scope
        if scope is not None and any(self is part._parameters or self is part._buffers for part in scope.originals):
            raise ValueError(
                "the call has reached a layer of the model that the Ranker was given, which never gets new weights: "
                "reach all layers through self"
            )
