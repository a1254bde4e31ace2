"""Keeps a trainer with the wrong weights, as after a restart without its checkpoint, from replacing a trained model.

Weights may replace others at the origin only if they are from the same run, and from after its beginning: they resemble
the origin's more than chance allows, and differ from those with which the run began. Where the weights are too few to
tell, or no mirror saw the run begin, a call of load_state_dict is taken for the trainer's word.
Two runs from one seed resemble each other, so a checkpoint that names its run must also name one that the origin has.

The test of resemblance needs no scale, so rounding and the size of the changes do not matter. Take two rows, and ask
of each column which row has the larger weight. Freshly drawn weights agree with any others as often as a tossed coin.
"""

import enum
import math
import secrets
from collections.abc import Sequence
from contextlib import AbstractContextManager
from dataclasses import dataclass
from typing import NamedTuple, Protocol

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
#: Stands for the hash of the first weights of a run whose beginning no mirror saw.
UNKNOWN_FIRST_WEIGHTS = 1


class Age(enum.Enum):
    """How a table's weights compare with those with which its run began."""

    FIRST = enum.auto()
    LATER = enum.auto()
    UNKNOWN = enum.auto()


class Part(NamedTuple):
    """A tower's parameter, as a range of its row."""

    name: str
    columns: slice
    is_loaded: bool


@dataclass(frozen=True)
class Comparison:
    """An embedding's shard, or a tower's parameter, that the origin has rows of."""

    table: str
    what: str
    #: How many weights it has in all.
    size: int
    #: Those of the excerpt's rows that the origin has: in the model, as they would be published, and at the origin.
    ours: Weights
    rounded: Weights
    theirs: Weights
    age: Age
    #: Whether load_state_dict has set it.
    is_loaded: bool = False
    #: Whether the table has a grid, which may have been coarser when the origin got its rows.
    has_grid: bool = False

    def changes_nothing(self) -> bool:
        """Whether the origin has these weights, apart from rounding."""
        their_error, our_error = (np.abs(each - self.ours).max(axis=1) for each in (self.theirs, self.rounded))
        allowed = our_error + _coarsest_steps(self.theirs) / 2 if self.has_grid else our_error
        return len(self.ours) > 0 and bool((their_error <= allowed).all())

    def votes(self) -> "Votes":
        half = len(self.ours) // 2
        ours, theirs = (np.sign(each[:half] - each[half : 2 * half]) for each in (self.ours, self.theirs))
        votes = ours * theirs  # A tie has none.
        return Votes(int(np.count_nonzero(votes)), int(votes.sum(dtype=np.float64)))

    def resembles(self) -> bool:
        return self.votes().show_resemblance()


class Votes(NamedTuple):
    cast: int
    #: How many more are for a resemblance than against it.
    lead: int

    def show_resemblance(self) -> bool:
        return self.lead > _DEVIATIONS * math.sqrt(self.cast)


def _coarsest_steps(rows: Weights) -> NDArray[np.float64]:
    """For each row, the largest power of two of which all its weights are multiples, or zero if they are all zero."""
    fractions, exponents = np.frexp(rows)
    mantissas = (fractions * 2**24).astype(np.int64)
    steps = np.where(rows == 0, np.inf, np.ldexp((mantissas & -mantissas).astype(np.float64), exponents - 24)).min(
        axis=1
    )
    return np.where(np.isfinite(steps), steps, 0)


def check_same_run(comparisons: Sequence[Comparison], *, was_stepped: bool) -> None:
    """Raises ValueError unless all of a mirror's weights may replace the origin's.

    was_stepped says that this process has trained them with no mirror, so that a fixed seed's would look later.
    """
    changing = [each for each in comparisons if not each.changes_nothing()]
    loaded, others = ([each for each in changing if each.is_loaded == kind] for kind in (True, False))
    _check_checkpoint(loaded)
    unproven = [each for each in others if not each.resembles()]
    for each in sorted(unproven, key=lambda each: -each.size):
        if each.size >= _SMALL or len(unproven) == len(others):
            raise _other_run(each.what)
    later = [each for each in changing if each.age is Age.LATER and each.resembles()]
    for each in others:
        if each.age is Age.FIRST or was_stepped or all(other.is_loaded for other in later):
            raise _untrained(each.what)
    for each in loaded:
        if each.age is Age.FIRST and not later:  # A checkpoint may be from before this table was unfrozen.
            raise _untrained(each.what)


def _check_checkpoint(loaded: Sequence[Comparison]) -> None:
    """A checkpoint is judged by table and as a whole, since one small parameter may have moved far since."""
    groups: dict[str, list[Votes]] = {}
    whole = []
    for each in loaded:
        whole.append(each.votes())
        groups.setdefault(f"the checkpoint's table {each.table!r}", []).append(whole[-1])
    for what, parts in [*groups.items(), ("the checkpoint", whole)]:
        votes = Votes(sum(part.cast for part in parts), sum(part.lead for part in parts))
        if votes.cast >= _SMALL // 2 and not votes.show_resemblance():
            raise _other_run(what)


def _other_run(what: str) -> ValueError:
    return _refusal(f"nothing shows that {what} is from the same run as the cluster's weights")


def _untrained(what: str) -> ValueError:
    return _refusal(f"{what} may have the very weights with which its training began, or nearly")


def _refusal(reason: str) -> ValueError:
    return ValueError(
        f"{reason}, as when a trainer restarts without its checkpoint. Load one of this run with load_state_dict "
        'before you attach, or train a new release. To replace the cluster\'s model, attach with other_run="replace"'
    )


class Lineage(Protocol):
    """The ids of runs under which the modules of one table are saved."""

    def runs(self, *, from_checkpoints: bool) -> list[int]:
        """Those that its modules have. With from_checkpoints, only those that a checkpoint has named."""

    def join(self, run: int) -> None:
        """Its checkpoints name that run from now on."""

    def mirrored(self) -> AbstractContextManager[None]:
        """Inside, a load does not change its run."""


def draw_run() -> int:
    """It comes from no generator that a trainer seeds."""
    return secrets.randbelow(2**32 - 1) + 1


def recorded_run(run: int, last_import: int) -> int:
    """An import may bring another run, so the upper half of what the origin keeps stands for the table's last one."""
    return xxhash.xxh32_intdigest(last_import.to_bytes(8)) << 32 | run


def runs_in(recorded: Sequence[int], last_import: int) -> list[int]:
    return [each % 2**32 for each in recorded if each == recorded_run(each % 2**32, last_import)]


def check_named_run(comparisons: Sequence[Comparison], named: Sequence[int], recorded: Sequence[int]) -> None:
    """Raises ValueError if one table would change, and its checkpoint names only runs that the origin has not had."""
    if named and recorded and set(named).isdisjoint(recorded):
        for each in comparisons:
            if each.is_loaded and not each.changes_nothing():
                raise _refusal(f"the checkpoint of table {each.table!r} was saved by another run than the cluster's")


def hash_of(excerpt: Weights, size: int, last_import: int) -> int:
    """Its upper half, which is never zero, stands for the number of all the weights and the table's last import."""
    setting = xxhash.xxh32_intdigest(size.to_bytes(8) + last_import.to_bytes(8)) or 1
    return setting << 32 | xxhash.xxh32_intdigest(excerpt.tobytes())


def age_of(weights_hash: int, first_hashes: Sequence[int]) -> Age:
    """A seed draws other weights for another size, and an import may bring another run. Neither has a first hash."""
    if any(first % 2**32 == weights_hash % 2**32 for first in first_hashes):
        return Age.FIRST
    return Age.LATER if any(first >> 32 == weights_hash >> 32 for first in first_hashes) else Age.UNKNOWN
