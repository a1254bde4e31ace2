"""Refuses a cache of Python numbers or NumPy arrays outside the model.

No trace sees a number being read, so such a cache is judged where it is written. If a traced call takes numbers from
weights and no input, then all floats that it leaves from then on where the model's code can read them back belong to
those weights. Once the weights are replaced, every call raises for as long as any of those floats is still there.
Bytes and whole numbers, such as the best items' ids, count too once a call has taken any, or has taken an array.
A number that goes straight back into an operator does not count as taken. See operands.py.
"""

import gc
import threading
from collections.abc import Hashable, Iterable

import numpy as np
import xxhash

#: Each object is kept, so that no other gets its id.
Numbers = dict[Hashable, object]


def numbers_in(objects: Iterable[object], *, whole: bool = True) -> Numbers:
    """A number is known by its id, and by each place that has it, since Python has one object for a small integer.

    An array that has been written to gets another key.
    """
    scalars, kinds = ((float, np.floating, np.integer, int, bytes), "fiub") if whole else ((float, np.floating), "f")
    found: Numbers = {}
    for each in objects:
        if type(each) is np.ndarray and each.dtype.kind in kinds:
            found[id(each), xxhash.xxh3_64_intdigest(np.ascontiguousarray(each).data)] = each
        for place, value in enumerate([each, *gc.get_referents(each)]):
            if issubclass(type(value), scalars) and type(value) is not bool:
                found[id(each), place, id(value)] = each, value
    return found


class KeptNumbers:
    """What the calls of one Ranker have left, by a token of the copy of the model that each has called."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._left: dict[Hashable, Numbers] = {}  # It is only ever replaced.

    def note(self, copy: Hashable, before: Numbers, after: Numbers) -> None:
        with self._lock:
            earlier = self._left.get(copy, {})
            if left := {key: each for key, each in after.items() if key not in before or key in earlier}:
                self._left = self._left | {copy: left}

    def has_others(self, copy: Hashable) -> bool:
        """Whether another copy's calls may have left any. Every call asks this."""
        left = self._left
        return len(left) > (copy in left)

    def check(self, copy: Hashable, present: Numbers) -> None:
        """Raises ValueError if any that another copy has left is present."""
        with self._lock:
            self._left = {
                each: left for each, left in self._left.items() if each is copy or not left.keys().isdisjoint(present)
            }
        if self.has_others(copy):
            raise ValueError(
                "an earlier call has taken numbers from weights that the Ranker has replaced, as with item, tolist or "
                "numpy, and has left numbers outside the model where its code reads them: keep caches in self, not in "
                "a global variable or a closure. If it is a log, only write to it during a call, as in LOG.append(x)"
            )
