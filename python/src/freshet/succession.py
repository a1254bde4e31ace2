"""Keeps a trainer that has restarted without its checkpoint from replacing a trained model with random weights.

Weights may replace others at the origin only on evidence that they are from the same run:

  - load_state_dict has set them; or
  - they resemble the origin's more than chance allows, and a mirror saw the run begin with other weights.

The test of resemblance needs no scale, so rounding and the size of the changes do not matter. Take two rows, and ask
of each column which row has the larger weight. Freshly drawn weights agree with any others as often as a tossed coin.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
import xxhash
from numpy.typing import NDArray

from freshet.changes import Weights

#: About how many weights of an embedding are compared. That shows a correlation of 0.03.
EXCERPT = 1 << 17
#: A coin's heads exceed its tails by so many standard deviations once in three million tries.
_DEVIATIONS = 5
#: A part with fewer weights, such as a bias, may be too small to show a resemblance. A larger one can speak for it.
_SMALL = 1024


class Part(NamedTuple):
    """A tower's parameter, as a range of its row."""

    name: str
    columns: slice


@dataclass(frozen=True)
class Comparison:
    """An embedding's shard, or a tower's parameter, that load_state_dict has not set and the origin has rows of."""

    what: str
    #: How many weights it has in all.
    size: int
    #: Those of the excerpt's rows that the origin has: in the model, as they would be published, and at the origin.
    ours: Weights
    rounded: Weights
    theirs: Weights
    #: Whether the run may have begun with these very weights, as a trainer with a fixed seed does again.
    is_as_first: bool
    #: Whether the table has a grid, which may have been coarser when the origin got its rows.
    has_grid: bool = False

    def changes_nothing(self) -> bool:
        """Whether the origin has these weights, apart from rounding."""
        their_error, our_error = (np.abs(each - self.ours).max(axis=1) for each in (self.theirs, self.rounded))
        allowed = our_error + _coarsest_steps(self.theirs) / 2 if self.has_grid else our_error
        return len(self.ours) > 0 and bool((their_error <= allowed).all())

    def resembles(self) -> bool:
        half = len(self.ours) // 2
        ours, theirs = (np.sign(each[:half] - each[half : 2 * half]) for each in (self.ours, self.theirs))
        votes = ours * theirs  # A tie has none.
        return bool(votes.sum(dtype=np.float64) > _DEVIATIONS * np.sqrt(np.count_nonzero(votes)))


def _coarsest_steps(rows: Weights) -> NDArray[np.float64]:
    """For each row, the largest power of two of which all its weights are multiples, or zero if they are all zero."""
    fractions, exponents = np.frexp(rows)
    mantissas = (fractions * 2**24).astype(np.int64)
    steps = np.where(rows == 0, np.inf, np.ldexp((mantissas & -mantissas).astype(np.float64), exponents - 24)).min(
        axis=1
    )
    return np.where(np.isfinite(steps), steps, 0)


def check_same_run(comparisons: Sequence[Comparison]) -> None:
    """Raises ValueError unless all of a mirror's weights may replace the origin's."""
    changing = [each for each in comparisons if not each.changes_nothing()]
    unproven = [each for each in changing if not each.resembles()]
    for each in sorted(unproven, key=lambda each: -each.size):
        if each.size >= _SMALL or len(unproven) == len(changing):
            raise _refusal(f"nothing shows that {each.what} is from the same run as the cluster's weights")
    for each in changing:
        if each.is_as_first:
            raise _refusal(f"{each.what} may have the very weights with which its training began")


def _refusal(reason: str) -> ValueError:
    return ValueError(
        f"{reason}, as when a trainer restarts without its checkpoint. Load one with load_state_dict before you "
        'attach, or train a new release. To replace the model that the cluster has, attach with other_run="replace"'
    )


def hash_of(weights: Weights) -> int:
    """It has 32 bits, and is never zero."""
    return xxhash.xxh32_intdigest(weights.tobytes()) or 1
