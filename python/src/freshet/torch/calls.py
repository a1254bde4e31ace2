"""Stops a Ranker's call that leaves the copy of the model which it was given.

A refresh changes only what it has copied. A layer or a stand-in that the model reaches in another way, such as by a
global variable, keeps its old weights or its old release. So these check, as they run, whose call they are in.
"""

import threading
from collections.abc import Mapping
from dataclasses import dataclass
from typing import TYPE_CHECKING

from freshet.reader import Reader
from freshet.torch.freshness import Freshness

if TYPE_CHECKING:
    from freshet.torch.old_weights import OldWeights
    from freshet.torch.outside import Check


@dataclass(frozen=True)
class Scope:
    """What one call may use. It lives for as long as its copy of the model serves, or has a call."""

    #: Of the release whose towers it has.
    reader: Reader
    #: The Ranker's OldWeights, by which the layers that it has replaced know its calls.
    old_weights: "OldWeights"
    #: By a table's full name, the facts of all its stand-ins as JSON, or none if a tower's record has been compared.
    stand_ins: Mapping[str, tuple[str, ...]]
    #: Whether its calls could read a cache outside the model.
    check: "Check"
    freshness: Freshness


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
