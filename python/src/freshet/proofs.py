"""Tells the origin of each checkpoint that a mirrored model saves, so that a restart from it can prove its descent.

Most formats keep only tensors, so the proof is a digest of the weights. A thread of its own sends it, and saving never
waits for the origin. Weights that are as they were at attach are no proof, since a fixed seed may draw them again.
They count only as part of a whole model that has changed or had a proof. If they had none, they are those with which
the run begins, and may be untrained. The origin is told that too, and no name speaks for those very weights.

Parameters that have changed speak for their tower's buffers too. Each rank may keep statistics of its own in those,
and a distributed checkpoint takes them from any rank. They also speak for the tables that are still frozen.
Statistics that are as they were built, as a restart would make them, count only if a checkpoint had them so.

A table that had no proof, and kept rows beyond its own, must gain no right to them. So all its proofs are recorded
with a limit, and it gets a name of its own in place of the run's. No such proof allows a delete. The limit is the one
number of rows for which it holds, if the kept rows began at the table's end, and is otherwise ANY_SIZE.
The id of the first kept row is then recorded too, since a later mirror cannot tell that row from one of its own.
"""

import contextlib
import functools
import itertools
import logging
import math
import queue
import secrets
import threading
import time
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence, Set

import xxhash

from freshet.errors import FreshetError
from freshet.origin import OriginReader
from freshet.owner import Owner
from freshet.succession import Lineage
from freshet.v1.release_pb2 import Receipt, RecordProofsRequest

#: How many proofs of a table the origin takes at a time.
_MOST_PROOFS = 1024
#: The limit of a table that has room to grow. After a restart, the next rows beyond its end may be its own.
ANY_SIZE = -1

_log = logging.getLogger("freshet")


def draw_name() -> int:
    """It comes from no generator that a trainer seeds."""
    return secrets.randbelow(2**63 - 1) + 1


def digest_of_all(numbers: Iterable[int]) -> int:
    return xxhash.xxh3_64_intdigest(repr(list(numbers)).encode())


def name_in_table(run: int, table: str) -> int:
    """The tables of a trainer share its run, and one table's weights must prove nothing for another.

    Checkpoints carry these, so the formula must not change. Those of 102c2244 and before carry the run itself.
    """
    return _bound(run, table) >> 1


def proven_by(receipt: Receipt, table: str) -> set[int]:
    """The name of a table's present run needs no record."""
    return {*receipt.proven, name_in_table(receipt.run, table)} if receipt.run else set(receipt.proven)


def _bound(proof: int, table: str) -> int:
    return digest_of_all([-3, xxhash.xxh3_64_intdigest(table.partition("@")[0].encode()), proof])


def _limited(proof: int, rows: int) -> int:
    """The origin stores these, so the formula must not change."""
    return digest_of_all([-1, rows, proof])


def _kept_from(id: int) -> int:
    return digest_of_all([-3, id])


class Proofs:
    """The trainer's thread calls `claims`, `unproven`, `following` and `stop` in turn. Any thread may save."""

    def __init__(self, origin: Callable[[Callable[[], bool]], OriginReader], lineages: Sequence[Lineage]) -> None:
        self._owner = Owner()
        self._stopped = threading.Event()
        self._origin = origin(lambda: not self._stopped.is_set())
        self._lineages = lineages
        self._at_attach: dict[Lineage, int] = {}
        self._parameters_at_attach: dict[Lineage, int] = {}
        self._saved: dict[Lineage, int] = {}  # the digests of a checkpoint of which only a part has been seen
        self._saved_parameters: dict[Lineage, int] = {}
        self._saved_since_change: set[Lineage] = set()
        self._runs: Mapping[str, int] = {}
        self._first: Collection[Lineage] = ()  # those that had no proof at attach
        self._limited_claims: dict[int, tuple[int, int]] = {}  # each with the claim and the limit that it stands for
        self._limits: Mapping[Lineage, int] = {}
        #: For those with limits, the id of the first row that they have kept.
        self.first_kept: dict[Lineage, int] = {}
        self._unsent: queue.SimpleQueue[tuple[str, int] | None] = queue.SimpleQueue()  # None ends them.
        self._runs_are_named = threading.Event()
        self._thread: threading.Thread | None = None

    def claims(self, sizes: Mapping[Lineage, int]) -> set[int]:
        """All by which the model could prove its descent. sizes has the embeddings' numbers of rows."""
        self._at_attach = {lineage: lineage.digest() for lineage in self._lineages}
        self._parameters_at_attach = {lineage: lineage.digest_without_buffers() for lineage in self._lineages}
        joint = *_joints(self._at_attach), *_joints(self._parameters_at_attach), _as_first(self._at_attach)
        claims = {
            each: {self._at_attach[each], self._parameters_at_attach[each], *joint}.union(*each.names())
            for each in self._lineages
        }
        self._limited_claims = {
            _limited(claim, limit): (claim, limit)
            for lineage, rows in sizes.items()
            for claim in claims[lineage]
            for limit in (rows, ANY_SIZE)
        }
        unlearnt = filter(None, (lineage.digest_if_unlearnt() for lineage in self._lineages))
        return set(self._limited_claims).union(*claims.values(), unlearnt)

    def with_limited(self, proven: Set[int], limits: Collection[int] | None = None) -> set[int]:
        """The claims that the origin has confirmed, outright or with one of the limits. None stands for all limits."""
        limited = filter(None, map(self._limited_claims.get, proven))
        return {*proven, *(claim for claim, limit in limited if limits is None or limit in limits)}

    def least_kept_among(self, lineage: Lineage, ids: Iterable[int]) -> float:
        """Asks the origin at which of the ids an earlier mirror has found rows that it had to keep."""
        table, claims = lineage.table.name, {_kept_from(id): id for id in itertools.islice(ids, _MOST_PROOFS)}
        return min(map(claims.__getitem__, self._origin.list_receipts([table], claims)[table].proven), default=math.inf)

    def unproven(self, lineage: Lineage, proven: Collection[int]) -> list[bool]:
        """For each parameter, whether it lacks a proof among the claims that the origin has confirmed."""
        is_checkpoint = self._at_attach[lineage] in proven or not _joints(self._at_attach).isdisjoint(proven)
        if self._at_attach[lineage] == self._parameters_at_attach[lineage]:  # It has no buffers.
            is_checkpoint |= not _joints(self._parameters_at_attach).isdisjoint(proven)
        is_first = _as_first(self._at_attach) in proven
        has_saved_parameters = self._parameters_at_attach[lineage] in proven
        return [
            not is_checkpoint and (left_out or not has_saved_parameters) and (is_first or names.isdisjoint(proven))
            for names, left_out in zip(lineage.names(), lineage.left_out_of_loads(), strict=True)
        ]

    @contextlib.contextmanager
    def following(
        self, runs: Mapping[str, int], proven: Mapping[str, Set[int]], limits: Mapping[Lineage, int]
    ) -> Iterator[None]:
        """Notes each checkpoint, and the last weights, which the trainer may save later. runs has each table's."""
        self._runs, self._limits = runs, limits
        proven = {table: self.with_limited(each) for table, each in proven.items()}
        self._first = {each for each in self._lineages if any(self.unproven(each, proven[each.table.name]))}
        own_names = [(each, name) for each in self._lineages for name in each.own_names(proven[each.table.name])]
        as_first = [(each, _as_first(self._at_attach)) for each in self._first]
        with contextlib.ExitStack() as stack:
            for each in self._lineages:
                stack.enter_context(each.joined(self._name_of(each), functools.partial(self._note_save, each)))
            self._send((each, name) for each, name in own_names if each not in self._first)
            self._send(as_first)
            yield
            self._saved = {}
            self.note_change()
            changed = [each for each in self._lineages if self._note_digest(each) != self._at_attach[each]]
            # If nothing has changed, the next job may load these weights, train them, and only then attach. They get
            # a name that the origin forgets no later than that they are the first.
            aliases = {} if changed else dict.fromkeys(self._first, draw_name())
            for each in self._lineages:
                each.leave(aliases.get(each, self._name_of(each)))
            if aliases:
                self._send([*own_names, *aliases.items(), *as_first])

    def start(self, *, names_the_runs: bool) -> None:
        """The origin has given the tables their runs. Only for rank 0 are those sure to be this trainer's."""
        if names_the_runs:
            self._runs_are_named.set()
        thread = threading.Thread(target=self._run, name="freshet-proofs", daemon=True)
        thread.start()
        self._thread = thread

    def note_update(self) -> None:
        """Ranks train together, so rank 0 has attached by now."""
        self._runs_are_named.set()

    def note_change(self) -> None:
        """What was saved before, as in a copy of the tower alone, may be no part of the next checkpoint."""
        self._saved_since_change.clear()

    def stop(self, deadline: float) -> None:
        self._runs_are_named.set()
        self._unsent.put(None)
        if self._thread:
            self._thread.join(max(deadline - time.monotonic(), 0))
        self._stopped.set()

    def _name_of(self, lineage: Lineage) -> int:
        run = name_in_table(self._runs[lineage.table.name], lineage.table.name)
        return digest_of_all([run]) >> 1 if lineage in self._limits else run

    def _note_save(self, lineage: Lineage) -> bool:
        """Reports whether the checkpoint may name the run."""
        if self._owner.is_elsewhere():  # A child that was forked to save must not touch the device.
            return True
        return self._note_digest(lineage) != self._at_attach[lineage] or lineage not in self._first

    def _note_digest(self, lineage: Lineage) -> int:
        self._saved[lineage] = digest = lineage.digest()
        self._saved_since_change.add(lineage)
        if digest != self._at_attach[lineage]:
            self.note_update()
            self._send([(lineage, digest)])
        self._saved_parameters[lineage] = parameters = lineage.digest_without_buffers()
        if parameters not in (digest, self._parameters_at_attach[lineage]):
            self._send([(lineage, parameters)])
        if unlearnt := lineage.digest_if_unlearnt():
            self._send([(lineage, unlearnt)])
        if len(self._saved) == len(self._lineages):
            if len(self._saved_since_change) == len(self._lineages):
                self.note_change()
            whole = self._saved
            self._saved = {each: whole[each] for each in whole if each in self._saved_since_change}
            unchanged = [each for each in whole if whole[each] == self._at_attach[each]]
            if len(unchanged) < len(whole) or not self._first:
                self._send(zip(unchanged, itertools.repeat(_joint(whole))))
            if self._saved_parameters not in (whole, self._parameters_at_attach):
                self._send(zip(unchanged, itertools.repeat(_joint(self._saved_parameters))))
        return digest

    def _send(self, proofs: Iterable[tuple[Lineage, int]]) -> None:
        for lineage, proof in proofs:
            limit = self._limits.get(lineage)
            self._unsent.put((lineage.table.name, proof if limit is None else _limited(proof, limit)))

    def _run(self) -> None:
        self._runs_are_named.wait()
        try:
            # A trainer that has been replaced must not speak for its successor's run.
            receipts = self._origin.list_receipts(list(self._runs))
            for proofs in itertools.chain([list(self._runs.items())], self._batches()):
                request = RecordProofsRequest()
                for table, proof in proofs:
                    request.tables[table].proofs.append(proof)
                for table, each in request.tables.items():
                    each.run = receipts[table].run
                    # A rank that began later may have renamed the run.
                    each.proofs.extend([self._runs[table], name_in_table(self._runs[table], table)])
                for lineage, limit in self._limits.items():
                    if lineage.table.name in request.tables:  # The origin forgets the oldest proofs.
                        request.tables[lineage.table.name].proofs.append(_limited(self._name_of(lineage), limit))
                        if lineage in self.first_kept:
                            request.tables[lineage.table.name].proofs.append(_kept_from(self.first_kept[lineage]))
                self._origin.record_proofs(request)
        except FreshetError as error:
            _log.warning("the origin may not know this run's latest checkpoint, and attach may refuse it: %s", error)

    def _batches(self) -> Iterator[list[tuple[str, int]]]:
        batch: list[tuple[str, int]] = []
        while proof := self._unsent.get():
            batch.append(proof)
            if self._unsent.empty() or len(batch) == _MOST_PROOFS - 2 - 2 * len(self._limits):
                yield batch
                batch = []
        if batch:
            yield batch


def _joint(digests: Mapping[Lineage, int]) -> int:
    return digest_of_all(sorted(_bound(digest, lineage.table.name) for lineage, digest in digests.items()))


def _joint_in_any_order(digests: Mapping[Lineage, int]) -> int:
    return digest_of_all(sorted(digests.values()))


def _joints(digests: Mapping[Lineage, int]) -> set[int]:
    """The origin may have the second from 102c2244 or before."""
    return {_joint(digests), _joint_in_any_order(digests)}


def _as_first(digests: Mapping[Lineage, int]) -> int:
    """It is recorded like a proof, and says that the run began with these weights."""
    return digest_of_all([0, _joint_in_any_order(digests)])
