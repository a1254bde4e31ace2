"""Some weights of a model as it was attached. The mirror's thread sets them beside the origin's for succession.py."""

from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from freshet.arrays import Ids
from freshet.changes import Changes, Copy, Snapshot, Weights
from freshet.formats import decode
from freshet.grid import Grid
from freshet.origin import OriginReader
from freshet.slots import are_shared
from freshet.succession import EXCERPT, Age, Comparison, Part
from freshet.table import Precision, Table


@dataclass(frozen=True)
class RowsExcerpt:
    """Evenly spread rows of an embedding, or of a shard."""

    changes: Changes
    rows: int
    copy: Copy
    is_loaded: bool

    @property
    def table(self) -> Table:
        return self.changes.table

    @property
    def size(self) -> int:
        return self.rows * self.table.dimension

    def weights(self) -> Weights:
        return self.copy.read()[1]

    def compare(self, origin: OriginReader, grid: Grid, age: Age) -> Iterator[Comparison]:
        """Yields nothing if the origin has no rows of this shard."""
        rows, weights = self.copy.read()
        ids = self.changes.ids(rows)
        held = origin.read(self.table, ids)
        found = np.fromiter(map(bool, held), np.bool_, len(held))
        # A new model of raw ids has only its shared row, which may be right while all its other rows would be deleted.
        if not (found & ~are_shared(ids)).any() and self._has_other_rows(origin):
            ours = rounded = theirs = weights[:0]
        elif found.any():
            ours = weights[found]
            rounded, theirs = _rounded(self.table, grid, ids[found], ours), _decoded(self.table, held)
        else:
            return
        has_grid = self.table.precision is not Precision.EXACT
        name = self.table.name
        yield Comparison(name, f"table {name!r}", self.size, ours, rounded, theirs, age, self.is_loaded, has_grid)

    def _has_other_rows(self, origin: OriginReader) -> bool:
        """Ids are listed in the order of their hashes, so the first pages of a large table speak for the rest."""
        listed = 0
        for ids in origin.list_ids(self.table):
            if self.changes.answers_for(ids, self.rows).any():
                return True
            listed += len(ids)
            if listed >= EXCERPT:
                break
        return False


@dataclass(frozen=True)
class TowerExcerpt:
    table: Table
    size: int
    snapshot: Snapshot
    parts: list[Part]

    @property
    def is_loaded(self) -> bool:
        return all(part.is_loaded for part in self.parts)

    def weights(self) -> Weights:
        """Only the parameters, since a mere call can change a buffer."""
        row = self.snapshot.read()
        return np.concatenate([row[:, part.columns] for part in self.parts], axis=1)

    def compare(self, origin: OriginReader, grid: Grid, age: Age) -> Iterator[Comparison]:
        """Yields nothing if the origin's tower has another size: no restart changes that by accident."""
        ids = np.zeros(1, np.uint64)
        held = origin.read(self.table, ids)
        if len(held[0]) != self.table.format.width(self.size):
            return
        weights = self.snapshot.read()
        rows = weights, _rounded(self.table, grid, ids, weights), _decoded(self.table, held)
        for name, columns, is_loaded in self.parts:
            ours, rounded, theirs = (row[:, columns].T for row in rows)
            what = f"the parameter {name!r} of table {self.table.name!r}"
            yield Comparison(self.table.name, what, len(ours), ours, rounded, theirs, age, is_loaded)


def _rounded(table: Table, grid: Grid, ids: Ids, weights: Weights) -> Weights:
    try:
        return decode(table.format, grid.encode(table.format, ids, weights))
    except ValueError as error:
        raise ValueError(f"table {table.name!r}: {error}") from None


def _decoded(table: Table, held: list[bytes]) -> Weights:
    rows = [row for row in held if row]
    return decode(table.format, np.frombuffer(b"".join(rows), np.uint8).reshape(len(rows), -1))
