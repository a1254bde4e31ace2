"""Keeps a trainer with the wrong weights, as after a restart without its checkpoint, from replacing a trained model.

Changing rows that exist takes proof that the weights descend from the table's run. There are three proofs:

  - they have the digest of a checkpoint that the run has saved (proofs.py), perhaps with new rows after it;
  - each parameter has the run's name, from a mirror or from the checkpoint that it was loaded from (torch/runs.py);
  - they change nothing, since the origin has those very weights.

See journal/proof-of-descent.md.
"""

import math
from collections.abc import Callable, Collection, Sequence, Set
from contextlib import AbstractContextManager
from typing import NamedTuple, Protocol

import numpy as np
from numpy.typing import NDArray

from freshet.arrays import Ids, Positions
from freshet.changes import CHUNK, Changes, Copy, HostCopy, SlotChanges, Weights
from freshet.formats import decode
from freshet.grid import Grid
from freshet.origin import OriginReader
from freshet.slots import are_shared
from freshet.table import Precision, Table


class Lineage(Protocol):
    """Where the weights of an embedding, a shard or a tower come from."""

    table: Table

    def digest(self) -> int:
        """Of all its weights as they are now. It is the same on every device."""

    def digest_of_first(self, rows: int) -> int:
        """The digest that an embedding would have if it ended after so many rows."""

    def digest_without_buffers(self) -> int:
        """As of the last digest."""

    def digest_if_unlearnt(self) -> int | None:
        """That one, with the places of the statistics that are as they were built, if any are."""

    def left_out_of_loads(self) -> Sequence[bool]:
        """For each weight, whether a load has been seen, and the last one did not fill it."""

    def names(self) -> Sequence[Set[int]]:
        """For each parameter, the names of the runs that it descends from."""

    def own_names(self, proven: Collection[int]) -> Set[int]:
        """Those of its saves with no mirror, since it was last loaded or mirrored.

        Unless it had a proven name all that time, they are only those of the weights that it has now.
        """

    def joined(self, run: int, on_save: Callable[[], bool]) -> AbstractContextManager[None]:
        """Inside, its weights are that run's, whatever it loads. on_save says whether a checkpoint may name the run."""

    def leave(self, name: int) -> None:
        """Its checkpoints carry that name for as long as its weights are those of the last digest."""


class Part(NamedTuple):
    """A tower's parameter or buffer, as a range of its row."""

    name: str
    columns: slice


def check_same_rows(
    origin: OriginReader, grid: Grid, changes: Changes, rows: int, copy: Callable[[Positions], Copy]
) -> bool:
    """Raises ValueError if a shard would change any row. Reports whether the origin has rows of its table."""
    table, has_any = changes.table, False
    if not any(map(len, origin.list_ids(table))):
        return False
    most = max(CHUNK // table.dimension, 1)
    for first in range(0, rows, most):
        some = changes.with_ids(HostCopy(*copy(np.arange(first, min(first + most, rows))).read()))
        ids = changes.ids(some.rows)
        held = origin.read(table, ids)
        found = np.fromiter(map(bool, held), np.bool_, len(held))
        has_any |= bool((found & ~are_shared(ids)).any())
        if found.any():
            ours, theirs = some.weights[found], _decoded(table, held)
            slack = 0 if table.precision is Precision.EXACT else _coarsest_steps(theirs) / 2
            if not _are_as_near(theirs, _rounded(table, grid, ids[found], ours), ours, slack):
                raise refusal(f"table {table.name!r}")
    # A new model of raw ids has only its shared row, which may be right while all the other rows would be deleted.
    may_delete_all = isinstance(changes, SlotChanges) and not has_any
    if may_delete_all and any(changes.answers_for(ids, rows).any() for ids in origin.list_ids(table)):
        raise refusal(f"table {table.name!r}")
    return True


def is_grown_checkpoint(origin: OriginReader, lineage: Lineage, first_id: int, rows: int) -> bool:
    """Whether an embedding is a checkpoint of the run as far as the origin's rows go, and has new rows after those."""
    table = lineage.table
    held = max((int(ids.max()) + 1 for ids in origin.list_ids(table) if len(ids)), default=0) - first_id
    if not 0 < held < rows:
        return False
    claim = lineage.digest_of_first(held)
    return claim in origin.list_receipts([table.name], [claim])[table.name].proven


def check_extra_rows(origin: OriginReader, changes: Changes, extra_rows: str) -> float:
    """For a shard with no proof of its right to the rows that it lacks. Returns the least id of those that it keeps.

    A refusal comes before the model is given the run's name, by which a second attach could delete those rows.
    """
    pages = (changes.extra_among(ids) for ids in origin.list_ids(changes.table))
    least = min((int(own.min()) for ids in pages if len(own := ids[~are_shared(ids)])), default=math.inf)
    if least < math.inf and extra_rows == "refuse":
        raise ValueError(
            f"{changes.describe_extra_rows()}, and nothing proves that it descends from the live run: load a "
            'checkpoint of that run, or attach with extra_rows="keep" if they are another writer\'s'
        )
    if least < math.inf and extra_rows == "delete":
        raise refusal(f"table {changes.table.name!r}")
    return least


def ids_after_gaps(origin: OriginReader, table: Table) -> list[int]:
    ids = np.sort(np.concatenate([np.zeros(1, np.uint64), *origin.list_ids(table)]))
    return [int(id) for id in ids[1:][np.diff(ids) > 1]]


def check_same_parts(origin: OriginReader, grid: Grid, table: Table, tower: Weights, parts: Collection[Part]) -> bool:
    """Raises ValueError if any of those parts would change. Reports whether the origin has a tower."""
    ids = np.zeros(1, np.uint64)
    held = origin.read(table, ids)
    if not held[0]:
        return False
    theirs, rounded = _decoded(table, held), _rounded(table, grid, ids, tower)
    for name, columns in parts:
        if theirs.shape != tower.shape or not _are_as_near(theirs[:, columns], rounded[:, columns], tower[:, columns]):
            raise refusal(f"the tensor {name!r} of table {table.name!r}")
    return True


def _are_as_near(theirs: Weights, rounded: Weights, ours: Weights, slack: float | NDArray[np.float64] = 0) -> bool:
    """Whether each of their rows is as near to ours as publishing would bring it."""
    their_error, our_error = (np.abs(each - ours).max(axis=1, initial=0) for each in (theirs, rounded))
    return bool((their_error <= our_error + slack).all())


def _coarsest_steps(rows: Weights) -> NDArray[np.float64]:
    """For each row, the largest power of two of which all its weights are multiples, or zero if they are all zero.

    A table's grid may have been that coarse when the origin got the row.
    """
    fractions, exponents = np.frexp(rows)
    mantissas = (fractions * 2**24).astype(np.int64)
    steps = np.where(rows == 0, np.inf, np.ldexp((mantissas & -mantissas).astype(np.float64), exponents - 24))
    coarsest = steps.min(axis=1)
    return np.where(np.isfinite(coarsest), coarsest, 0)


def _rounded(table: Table, grid: Grid, ids: Ids, weights: Weights) -> Weights:
    try:
        return decode(table.format, grid.encode(table.format, ids, weights))
    except ValueError as error:
        raise ValueError(f"table {table.name!r}: {error}") from None


def _decoded(table: Table, held: list[bytes]) -> Weights:
    rows = [row for row in held if row]
    return decode(table.format, np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), -1))


def refusal(what: str) -> ValueError:
    return ValueError(
        f"{what} differs from the cluster's, and nothing proves that it descends from the live run, as when a trainer "
        "restarts without its checkpoint. Load one that this run has saved, and attach before you train or edit it. "
        'If these weights should replace the live ones, attach with other_run="replace", for one start only'
    )
