"""Decides when a Ranker looks again for a way from its model's code to the weights of the model that it was given.

A program can put one in a global variable at any time, and a search of all that the code reaches is too slow for each
call.
"""

import functools
import math
import operator
import sys
import time
import weakref
from collections.abc import Callable, Collection, Iterable, Iterator
from typing import Any, TypeAlias

import torch

from freshet.torch.closures import addresses

#: Raises ValueError if the model reaches one of the tensors.
Search: TypeAlias = Callable[[set[torch.Tensor]], None]

#: The share of the time that searches in the background may take.
_SHARE = 0.01
#: After so many searches by calls, the program is taken to keep using the original, and calls make no more.
_SEARCHES_BY_CALLS = 8
#: A search that passes after more seconds than this, as through a large vocabulary, is the last. Calls would wait.
_SLOWEST_REPEATED = 1.0


class OldWeights:
    """It keeps none of them alive. Calls may use it beside one refresh, and never wait for another thread's search."""

    def __init__(self, originals: Collection[torch.Tensor] = ()) -> None:
        self._tensors = [weakref.ref(tensor) for tensor in originals]
        self._storages = [weakref.ref(tensor.untyped_storage()) for tensor in originals if addresses(tensor)]
        #: Until a call's search has passed. A view may be all that the program has kept.
        self._unsearched = set(originals)
        #: As of a call's last search.
        self._holders: tuple[int, ...] = ()
        self._searches_left = _SEARCHES_BY_CALLS
        self._due = 0.0

    def check_before_a_call(self, search: Search) -> None:
        """Searches at the first call, and once a weight has gained or lost a reference or a view."""
        if self._unsearched or (self._searches_left > 0 and self._count_holders() != self._holders):
            start = time.thread_time()
            search(set(_alive(self._tensors)))
            if time.thread_time() - start > _SLOWEST_REPEATED:
                self._stop_searching()
            self._unsearched = set()
            self._holders = self._count_holders()
            self._searches_left -= 1

    def check_in_the_background(self, search: Search) -> None:
        """Finds what no count shows, such as a list of weights that a global is given. The next call then raises."""
        if self._unsearched or time.monotonic() < self._due or not (tensors := set(_alive(self._tensors))):
            return
        start, searches_left, self._searches_left = time.thread_time(), self._searches_left, 0  # It changes the counts.
        try:
            search(tensors)
        except ValueError:
            self._unsearched = tensors
        finally:
            del tensors
            self._searches_left = searches_left
        took = time.thread_time() - start
        self._due = time.monotonic() + took / _SHARE
        if took > _SLOWEST_REPEATED and not self._unsearched:
            self._stop_searching()

    def _stop_searching(self) -> None:
        self._searches_left, self._due = 0, math.inf

    def _count_holders(self) -> tuple[int, ...]:
        """It runs no Python while it holds a tensor, so no other call counts its references."""
        views = [torch._C._storage_Use_Count(storage._cdata) for storage in _alive(self._storages)]
        return *map(sys.getrefcount, _alive(self._tensors)), *views


def _alive(references: "Iterable[weakref.ref[Any]]") -> Iterator[Any]:
    return filter(functools.partial(operator.is_not, None), map(operator.call, references))
