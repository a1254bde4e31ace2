"""The operator freshet::lookup, through which all stand-ins read. Compilers and exports keep it as one call."""

import dataclasses
import functools
import json
from collections.abc import Sequence
from dataclasses import dataclass
from typing import cast

import numpy as np
import torch
from numpy.typing import NDArray

from freshet.arrays import Ids, as_ids
from freshet.reader import Reader
from freshet.releases import name_in
from freshet.rows import Rows
from freshet.slots import IdSpace
from freshet.torch import calls, first_loads, loaded_towers, table_options
from freshet.torch.connections import reader_named
from freshet.torch.exports import is_exported_with_towers
from freshet.torch.record import Facts

#: How many shared rows each table of raw ids had at its last lookup. It only says how many to ask for.
_shards: dict[str, int] = {}


@dataclass(frozen=True)
class Source:
    """Where the rows for one of the operator's inputs come from."""

    table: str
    dimension: int
    #: Ids must be below this, if it is given.
    rows: int | None = None
    #: For a table of raw ids, the size of its slots.IdSpace. Otherwise a row that is not found is zeros.
    id_space: int | None = None
    #: What the stand-in takes the trainer's module to be: record.Facts, as JSON.
    facts: str = "{}"
    #: It is in an export that has towers, which only a Ranker keeps as fresh as the rows.
    needs_ranker: bool = False

    @classmethod
    def find(cls, reader: Reader, table: str, dimension: int | None, rows: int | None) -> "Source":
        known = reader.table(table)
        if known.dense:
            raise ValueError(f"table {table!r} is dense: use load_dense")
        if dimension not in (None, known.dimension):
            raise ValueError(f"table {table!r} has dimension {known.dimension}, not {dimension}: name another table")
        return cls(table, known.dimension, None if rows is None else int(rows))

    def with_facts(self, facts: Facts) -> "Source":
        return dataclasses.replace(self, facts=json.dumps(facts))

    def release_under(self, reader: Reader) -> str:
        return self.table.partition("@")[2] or reader.release


def describe(sources: Sequence[Source]) -> str:
    return json.dumps([dataclasses.asdict(source) for source in sources])


def look_up(ids: list[torch.Tensor], sources: str, connection: str) -> list[torch.Tensor]:
    """Returns a float32 row for each id, on its device. All inputs go in one lookup. sources is from describe."""
    if torch.jit.is_tracing():  # type: ignore[attr-defined, no-untyped-call]
        raise RuntimeError(
            f"a trace would keep some sizes of this lookup in table {parse(sources)[0].table!r} for all inputs: "
            "use torch.compile or torch.export"
        )
    if torch.compiler.is_exporting() and is_exported_with_towers(connection):
        sources = _for_a_ranker(sources)
    return cast(list[torch.Tensor], torch.ops.freshet.lookup(ids, sources, connection))


@torch.compiler.assume_constant_result  # type: ignore[untyped-decorator]
def _for_a_ranker(sources: str) -> str:
    return describe([dataclasses.replace(source, needs_ranker=True) for source in parse(sources)])


@functools.cache
def parse(sources: str) -> list[Source]:
    return [Source(**fields) for fields in json.loads(sources)]


def _shapes(ids: list[torch.Tensor], sources: str, connection: str) -> list[torch.Tensor]:
    pairs = zip(ids, parse(sources), strict=True)
    return [each.new_empty((*each.shape, source.dimension), dtype=torch.float32) for each, source in pairs]


def _run(ids: list[torch.Tensor], sources: str, connection: str) -> list[torch.Tensor]:
    inputs: dict[Source, list[int]] = {}
    for index, source in enumerate(parse(sources)):
        inputs.setdefault(source, []).append(index)
    questions = [_Question(source, [ids[index] for index in indices]) for source, indices in inputs.items()]
    reader = reader_named(connection)
    unchecked = {source.table: stand_ins for source in inputs if (stand_ins := _check_before(reader, source))}
    while True:
        answers = first_loads.lookup_many(reader, {question.source.table: question.ids() for question in questions})
        is_whole = [question.take(answers[question.source.table]) for question in questions]
        if all(is_whole):
            break
    if scope := calls.this_thread.scope:
        scope.freshness.note_rows(next(iter(answers.values()))._lifetime)  # All tables of a lookup have the same.
    for table, stand_ins in unchecked.items():
        table_options.check_answer(reader, answers[table], stand_ins)
    outputs: dict[int, torch.Tensor] = {}
    for question in questions:
        outputs.update(zip(inputs[question.source], question.outputs(), strict=True))
    return [outputs[index] for index in range(len(ids))]


def _check_before(reader: Reader, source: Source) -> tuple[str, ...]:
    """Returns the facts of the stand-ins that must still be compared with the table's receipt."""
    name = name_in(reader.release, source.table)
    if scope := calls.this_thread.scope:
        calls.check_release(source.table, source.release_under(reader))
        return scope.stand_ins.get(name, (source.facts,))
    if source.needs_ranker:
        raise ValueError(
            f"an export would score the fresh rows of table {source.table!r} with the towers that it was saved with: "
            "put its module() in a freshet.torch.Ranker, and call that"
        )
    return () if loaded_towers.check_stand_in(reader, name, source.facts) else (source.facts,)


class _Question:
    """What one call asks of one table. Each id is asked for once, however many features and bags have it."""

    def __init__(self, source: Source, inputs: list[torch.Tensor]) -> None:
        self.source = source
        self._inputs = inputs
        ids = np.concatenate([each.numpy(force=True).ravel() for each in inputs])
        distinct, self._places = np.unique(ids, return_inverse=True)
        if source.rows is not None and len(distinct) and (distinct[0] < 0 or distinct[-1] >= source.rows):
            raise IndexError(
                f"got ids from {distinct[0]} to {distinct[-1]}, and table {source.table!r} has {source.rows} rows: "
                "leave num_embeddings out to get zeros for other ids"
            )
        self._distinct = as_ids(distinct)
        self._weights: NDArray[np.float32] = np.zeros((0, source.dimension), np.float32)
        self._row_of: NDArray[np.intp] | None = None  # for raw ids: where each distinct id's row is in the answer
        self._shards = _shards.get(source.table, 1)

    def ids(self) -> Ids:
        """One shared row more than there were is asked for, which shows that there are no more now."""
        if self.source.id_space is None:
            return self._distinct
        space = IdSpace(self.source.id_space, self._shards + 1)
        return np.concatenate([self._distinct, space.shared_ids()])

    def take(self, rows: Rows) -> bool:
        """Reports whether the answer has all that is needed. If not, ids now asks for more."""
        self._weights = rows.weights()
        if self.source.id_space is None:
            return True
        count = len(self._distinct)
        if rows.found[-1]:
            self._shards = 2 * (len(rows.ids) - count)
            return False
        shards = int(np.flatnonzero(rows.found[count:]).max(initial=0)) + 1
        _shards[self.source.table] = shards
        missing = np.flatnonzero(~rows.found[:count])
        owners = IdSpace(self.source.id_space, shards).owners(self._distinct[missing])
        self._row_of = np.arange(count)
        self._row_of[missing] = count + owners
        return True

    def outputs(self) -> list[torch.Tensor]:
        outputs, start = [], 0
        all_places = self._places if self._row_of is None else self._row_of[self._places]
        for ids in self._inputs:
            places = all_places[start : start + ids.numel()].reshape(ids.shape)
            outputs.append(torch.from_numpy(self._weights.take(places, axis=0)).to(ids.device))
            start += ids.numel()
        return outputs


# The tag keeps a compiler from folding the lookup of constant ids into the rows that they had at the time.
torch.library.define(
    "freshet::lookup",
    "(Tensor[] ids, str sources, str connection) -> Tensor[]",
    tags=[torch.Tag.nondeterministic_seeded],
)
torch.library.impl("freshet::lookup", "default", _run)
torch.library.register_fake("freshet::lookup", _shapes)
