"""Splits one lookup over a region's hosts, and moves to another copy when one is down, slow or not ready."""

import asyncio
import math
import random
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

import grpc
import numpy as np
from google.rpc.status_pb2 import Status  # type: ignore[import-untyped]

from freshet.arrays import Positions, split
from freshet.direct import DirectCall, set_caller_clocks, timeout_us
from freshet.discovery import Host, Refusal, Routes
from freshet.errors import FreshetError, NotReadyError, explain
from freshet.host_load import FAIR_WAIT, Spareness
from freshet.inbox import Call, GrpcCall, Inbox, ThreadInbox, run_blocking
from freshet.node import Node
from freshet.results import DamagedAnswerError, Results
from freshet.rows import Lifetime
from freshet.shelter import sheltered
from freshet.small_lookup import SmallLookup
from freshet.v1.lookup_pb2 import LookupManyRequest, LookupManyResponse, NotReady

#: A generator of its own, so that lookups do not disturb a program that has seeded the shared one.
_random = random.SystemRandom()
#: The most hosts asked for one row, so that a region that refuses everything does not multiply its own load.
_MAX_COPIES = 4
#: How many of those, the last, are kept for proven hosts, so that false listings cannot use up all.
_PROVEN_COPIES = 2
#: How many tries do not count, if each finds a host out of reach that was not known to be. They load nobody.
_MOST_FOUND_DEAD = 16
#: A request that found its host full looks again after as long as it has waited, within these bounds.
#: So room goes mostly to the newest, whose callers can still use an answer.
_LEAST_HOLD, _MOST_HOLD = 0.002, 0.02
_HELD_BACK = (
    "overloaded: calls have lately timed out or been refused, and this one found no room in half of its time: "
    "give the shard more hosts, or lookups more time"
)


@dataclass
class HedgeDelay:
    """How long to wait for a host before also asking another.

    It learns only from answers, so a stalled host does not lengthen it, and an overloaded region does.
    """

    least: float
    usual: float = 0

    def wait(self, heft: int, left: float = math.inf) -> float:
        """A heavy call gets longer, but not so much of the seconds left that no other copy could answer."""
        light = max(self.least, 3 * self.usual)
        return max(light, min(heft * light, left / 3))

    def learn(self, took: float, heft: int) -> None:
        """May lose an update to another thread, which an average can afford."""
        self.usual += (took / heft - self.usual) / 32


@dataclass(eq=False)
class _Request:
    """Asks one host for some of a lookup's rows."""

    positions: Positions
    holders: tuple[Host, ...]
    asked: tuple[Host, ...]  # for these rows so far; the last is this request's
    sent: float = field(default_factory=time.monotonic)
    sent_by_wall: float = field(default_factory=time.time)  # the monotonic clock stops while a machine is suspended
    question: LookupManyRequest = field(init=False)  # set when it is sent
    slow_at: float = 0  # when to ask another host too, and after that when to look again for rows to renew
    hedged: bool = False  # the rows have been passed on to another host
    was_silent: bool = False  # its host was, when it was sent
    unplaced: bool = False  # there was no other host at the time
    repeated: bool = False  # its host has refused these rows, with others
    apart: bool = False  # it is for one partition, of an answer that expired
    good_for: float = math.inf  # how long after it was sent its answer stays within the staleness bound
    renewed: bool = False  # its answer has used up half of its time, and a newer one has been asked for

    def age(self) -> float:
        return max(time.monotonic() - self.sent, time.time() - self.sent_by_wall)

    def expired(self) -> bool:
        return self.age() >= self.good_for


class Lookup:
    """One thread touches it at a time. All that it asks of gRPC is sheltered from signals."""

    def __init__(self, rows: Results, routes: Routes, hedge_delay: HedgeDelay, inbox: Inbox | None = None) -> None:
        self.failures: list[Exception] = []
        #: An overloaded host is no news of the routes, and its relays need no more callers.
        self.overloads = 0
        self._rows = rows
        self._partitions = rows.partitions(len(routes.places))
        self._routes = routes
        self._hedge_delay = hedge_delay
        self._deadline = math.inf
        # Each set of holders goes through its waves by itself, so one that stalls costs only its own rows.
        self._unsent: dict[tuple[Host, ...], deque[Positions]] = {}
        self._waiting: dict[Call, _Request] = {}
        self._held: list[_Request] = []  # whose calls have not begun, because their hosts are full
        self._finished = inbox or ThreadInbox()
        self._unreachable: set[Host] = set()
        self._found_dead: set[Host] = set()  # those that were out of reach, and not silent when they were asked
        self._redialled: list[Node] = []
        self._taken: list[tuple[_Request, str]] = []  # each with the name of the host that answered
        self._sources = np.full(len(rows.ids), -1)  # for each row that is answered, its place in _taken
        self._wanted = np.ones(len(rows.ids), np.bool_)  # the rows that are unanswered, or being renewed

    def take_over(self, small: SmallLookup) -> None:
        """Goes on with the calls that a small lookup has made, through the same inbox, as if they were its own."""
        for call, share in small.calls.items():
            request = _Request(np.array(share.positions), share.holders, (share.host,), small.sent, small.sent_by_wall)
            request.question = share.question
            self._waiting[call] = request

    def run(self, deadline: float, newest_routes: Callable[[], Routes] | None = None) -> None:
        """Blocks the calling thread. The inbox must be a ThreadInbox."""
        run_blocking(self.run_async(deadline, newest_routes))

    async def run_async(self, deadline: float, newest_routes: Callable[[], Routes] | None) -> None:
        """Asks again for rows that have expired, and for all that it lacks if new hosts are known by then.

        More rows can expire during that, and take healthy ones with them. So an answer for several partitions always
        earns another try. The tries are apart, and those earn one only the first time. So this ends.
        """
        await self._run_waves(np.arange(len(self._rows.ids)), deadline)
        again, routes = self._forget_expired(first_time=True), newest_routes() if newest_routes else self._routes
        expired = len(again) > 0
        if routes is not self._routes and not routes.hosts() <= self._routes.hosts():
            again, self._routes = np.flatnonzero(~self._rows.answered), routes
        while len(again) and time.monotonic() < deadline:
            await self._run_waves(again, deadline, apart=expired)
            again, expired = self._forget_expired(first_time=False), True
        self._rows.note_lifetime(self._shortest_lifetime())

    def _shortest_lifetime(self) -> Lifetime:
        """Of the answers that some row still has."""
        lifetimes = [Lifetime(each.good_for, each.sent, each.sent_by_wall) for each, _ in self._taken]
        places = sorted(range(len(lifetimes)), key=lambda place: lifetimes[place].left())
        return next((lifetimes[place] for place in places if len(self._still_from(place))), Lifetime())

    def _forget_expired(self, *, first_time: bool) -> Positions:
        """Gives up the rows that may have passed the bound while the lookup waited. Returns those to ask for again."""
        expired = []
        for place, (request, host) in enumerate(self._taken):
            if request.expired() and len(held := self._still_from(place)):
                self._rows.forget(held)
                self._sources[held], self._wanted[held] = -1, True
                self.failures.append(_late(host))
                if first_time or not request.apart:
                    expired.append(held)
        return np.unique(np.concatenate(expired)) if expired else np.empty(0, np.intp)

    def _still_from(self, place: int) -> Positions:
        """The rows that have one of the answers that were taken, and no later one."""
        positions = self._taken[place][0].positions
        return positions[np.flatnonzero(self._sources[positions] == place)]

    def _renew(self) -> None:
        """Asks again for rows before they expire, since the wait for others may leave no time afterwards.

        They are kept until a newer answer comes.
        """
        for place, (request, _) in enumerate(self._taken):
            if not request.renewed and request.age() >= request.good_for / 2:
                request.renewed = True
                if len(held := self._still_from(place)):
                    self._wanted[held] = True
                    self._send(_Request(held, request.holders, request.asked[-1:], apart=request.apart))

    async def _run_waves(self, positions: Positions, deadline: float, *, apart: bool = False) -> None:
        self._deadline = deadline
        try:
            self._start(positions, apart)
            self._rows.touch_pages()  # while the hosts work
            await self._wait(apart)
        except TimeoutError as error:
            self.failures.append(error)
            for call, request in self._waiting.items():
                self._note_timeout(call, request)
        except asyncio.CancelledError:
            for request in self._waiting.values():
                self._note_given_up(request, timed_out=False)
            raise
        finally:
            self._end()

    def _start(self, positions: Positions, apart: bool) -> None:
        for call, request in self._waiting.items():  # which were taken over
            request.asked[-1].load.in_flight.add(call)
            positions = np.setdiff1d(positions, request.positions, assume_unique=True)
            request.slow_at = request.sent + self._patience(request)
        self._unsent = {}
        for place, share in split(self._routes.places[self._partitions[positions]]):
            if holders := self._routes.holders[place]:
                self._unsent.setdefault(holders, deque()).extend(self._rows.waves(positions[share]))
                self._send_wave(holders, apart)
            else:
                self.failures.append(FreshetError("no relay knows a host that holds them: start one for each shard"))

    def _send_wave(self, holders: tuple[Host, ...], apart: bool) -> None:
        wave = self._unsent[holders].popleft()
        if not self._unsent[holders]:
            del self._unsent[holders]
        for share in self._by_partition(wave) if apart else [wave]:
            self._ask(share, holders, (), apart)

    def _send_due_waves(self, apart: bool) -> None:
        """Sends the next wave to each set of holders that has answered or failed its last."""
        for holders in list(self._unsent):
            while holders in self._unsent and not any(r.holders == holders for r in self._awaited()):
                self._cancel_overtaken()
                self._send_wave(holders, apart)

    def _awaited(self) -> Iterator[_Request]:
        """No lookup waits only to renew a row."""
        return (request for request in self._open() if not self._rows.answered[request.positions].all())

    def _open(self) -> list[_Request]:
        return [*self._waiting.values(), *self._held]

    def _stop_waiting(self, call: Call) -> _Request:
        self._waiting[call].asked[-1].load.in_flight.discard(call)
        return self._waiting.pop(call)

    def _cancel_overtaken(self) -> None:
        for call, request in list(self._waiting.items()):
            if self._answered(request):
                self._finished.forget(call)
                sheltered(call.cancel)
                self._stop_waiting(call)

    def _heft(self, request: _Request) -> int:
        """How many times longer than a small one it may take."""
        rows = len(request.positions)
        return 100 if rows and self._rows.is_layer(request.positions) else 1 + rows // 4096

    def _patience(self, request: _Request) -> float:
        return self._hedge_delay.wait(self._heft(request), self._deadline - request.sent)

    def _by_partition(self, positions: Positions) -> list[Positions]:
        """An answer lasts only as long as its stalest partition, which must not take the others with it again."""
        partitions = self._partitions[positions]
        return [positions[share] for _, share in split(partitions)]

    def _end(self) -> None:
        self._finished.forget_calls()
        if self._waiting or self._redialled:
            sheltered(self._hang_up)
        self._held.clear()
        self._unreachable.clear()
        for request, _ in self._taken:
            request.renewed = False  # if it is still needed, its renewal has just been cancelled

    def _hang_up(self) -> None:
        for call in list(self._waiting):
            self._stop_waiting(call)
            call.cancel()
        while self._redialled:
            self._redialled.pop().close()

    async def _wait(self, apart: bool) -> None:
        self._send_due_waves(apart)
        while any(self._awaited()):
            until = min(self._deadline, *(request.slow_at for request in self._open()))
            call = await self._finished.get(max(until - time.monotonic(), 0))
            if call in self._waiting:  # Any other was cancelled.
                self._finish(call)
            elif call is None:
                self._hedge()
            self._send_due_waves(apart)

    def _hedge(self) -> None:
        now = time.monotonic()
        if now >= self._deadline:
            raise TimeoutError("the hosts did not answer in time")
        for request in [request for request in self._open() if request.slow_at <= now]:
            if request in self._held:
                self._review_held(request, now)
                continue
            request.slow_at = now + self._patience(request)
            if not request.hedged and self._may_ask_others(request, now):
                request.asked[-1].refusal = Refusal(now, [], silent=True)
                self._pass_on(request)
        self._renew()

    def _review_held(self, request: _Request, now: float) -> None:
        """Sends it if there is room by now, or gives it up once half of its time is gone."""
        self._held.remove(request)
        if self._answered(request):
            return
        if not self._in_good_time(request, now):
            self.failures.append(FreshetError(f"host {request.asked[-1].node.address}: {_HELD_BACK}"))
            self.overloads += 1
            return
        if now - request.sent >= self._patience(request) and self._may_ask_others(request, now):
            self._pass_on(request)  # The calls that fill its host may have stalled.
        self._send(request)

    def _may_ask_others(self, request: _Request, now: float) -> bool:
        """Whether the budget allows a hedge or a retry. It does if no other host is left, since then none is made."""
        others = self._choices(request.holders, request.asked)
        return not others or others[0].load.spareness(now) == Spareness.ROOM_SPARE

    def _in_good_time(self, request: _Request, now: float) -> bool:
        return now - request.sent <= self._deadline - now

    def _note_timeout(self, call: Call, request: _Request) -> None:
        """Counts an unanswered call against its host, if the lookup's time has run out."""
        now = time.monotonic()
        if now >= self._deadline >= request.sent + FAIR_WAIT:
            request.asked[-1].load.note_overload(call, request.sent, now)
        if now >= self._deadline:
            self._note_given_up(request, timed_out=True)

    def _note_given_up(self, request: _Request, *, timed_out: bool) -> None:
        """A call that has had less time than is usual says nothing of its host, unless it has had all the timeout."""
        waited = (time.monotonic() - request.sent) / self._heft(request)
        if waited > self._hedge_delay.usual or (timed_out and len(request.asked) == 1):
            request.asked[-1].note_given_up(waited)

    def _ask(self, positions: Positions, holders: tuple[Host, ...], before: tuple[Host, ...], apart: bool) -> bool:
        """Returns whether there was a host to ask."""
        hosts = self._choices(holders, before)
        for host, share in self._share_out(positions, hosts) if hosts else []:
            self._send(_Request(share, holders, (*before, host), apart=apart))
        return bool(hosts)

    def _share_out(self, positions: Positions, hosts: list[Host]) -> list[tuple[Host, Positions]]:
        """Gives each row to a host not known to refuse it, or else to the one that has had longest to recover."""
        first = _random.choice(hosts)
        if first.ready or not first.refusal:
            return [(first, positions)]
        refusals = [None if host.ready else host.refusal for host in hosts]  # Other threads change both.
        partitions = self._partitions[positions]
        places = np.full(len(positions), -1)
        for place in np.random.default_rng().permutation(len(hosts)):
            refusal, left = refusals[place], places < 0
            if not left.any():
                break
            if not refusal or refusal.ready:
                places[left & np.isin(partitions, refusal.ready) if refusal else left] = place
        places[places < 0] = np.argmin([refusal.at if refusal else 0 for refusal in refusals])
        return [(hosts[place], positions[places == place]) for place in np.unique(places)]

    def _send(self, request: _Request, *, by_grpc: bool = False) -> None:
        *before, host = request.asked
        now = time.monotonic()
        if not by_grpc and host.load.spareness(now) == Spareness.FULL:
            request.slow_at = now + max(_LEAST_HOLD, min(now - request.sent, self._hedge_delay.wait(1), _MOST_HOLD))
            self._held.append(request)
            return
        request.sent, request.sent_by_wall = now, time.time()
        request.was_silent = host.is_silent()
        request.slow_at = now + self._patience(request)
        if given_up := host.given_up:
            trial = given_up.patience(self._hedge_delay.usual, self._heft(request), now)
            request.slow_at = min(request.slow_at, now + trial)
        if host.avoid_until:
            host.avoid(now)
        node = host.node
        if host in before:
            node = sheltered(node.redial)
            self._redialled.append(node)
        request.question = self._rows.question(request.positions)
        set_caller_clocks(request.question)
        request.question.releases_revision = self._routes.releases.revision
        request.question.timeout_us = timeout_us(self._deadline - now)
        pool = host.direct if not by_grpc and host not in before else None
        direct = pool.start(request.question) if pool else None
        try:
            call = direct or sheltered(lambda: node.lookup(request.question))
        except (ValueError, RuntimeError) as error:  # Its connection has just been closed, or no thread can start.
            self.failures.append(FreshetError(f"no call to host {host.node.address} could begin: {error}"))
            self._unreachable.add(host)
            self._pass_on(request)
            return
        self._waiting[call] = request
        host.load.in_flight.add(call)
        self._finished.watch(call)

    def _choices(self, holders: tuple[Host, ...], before: tuple[Host, ...]) -> list[Host]:
        """Prefers hosts that are thought to be well. The last resort is to dial afresh those that were out of reach:
        gRPC fails calls for up to a second between its own attempts, in which a host may have come back.
        """
        now = time.monotonic()
        dead = sum(host in self._found_dead for host in before)
        # Relays that have never answered were preferred on no evidence that they are alive, so those tries are free.
        guesses = sum(host.is_relay and not host.answered and host not in self._found_dead for host in before)
        allowed = _MAX_COPIES + min(dead, _MOST_FOUND_DEAD) + min(guesses, _PROVEN_COPIES)
        left = [host for host in holders if host not in before] if len(before) < allowed else []
        refusing = self._routes.hosts_refusing(next(iter(self._rows.tables)))
        if refusing and any(host.ready and host not in refusing for host in left):
            left = [host for host in left if host not in refusing]
        well = [host for host in left if host.ready and now > host.avoid_until]
        if len(before) >= _MAX_COPIES - _PROVEN_COPIES:
            proven = [host for host in left if (host.answered or host.is_relay) and host.ready]
            well = [host for host in proven if now > host.avoid_until] or proven or well
        return _sparest(well or left or [host for host in self._unreachable if before.count(host) == 1], now)

    def _finish(self, call: Call) -> None:
        """Takes an answer's rows, unless another host was quicker with them."""
        request = self._stop_waiting(call)
        host, now, overloaded = request.asked[-1], time.monotonic(), False
        if isinstance(call, DirectCall) and call.answer is None and call.refusal is None:
            self._send(request, by_grpc=True)  # The connection broke, which says nothing of the host yet.
            return
        try:
            answer, values = _outcome(call)
            if host.is_silent():
                host.refusal = None
            if answer.region != host.region:  # it may have older rows than it served before it was moved
                raise FreshetError(f"host {answer.host} is now in region {answer.region!r}, not {host.region!r}")
            if answer.HasField("good_for"):
                request.good_for = answer.good_for.seconds + answer.good_for.nanos / 1e9
            if request.expired():
                if not request.apart and not self._answered(request):
                    for share in self._by_partition(request.positions):
                        self._send(_Request(share, request.holders, request.asked, apart=True))
                    request.positions = request.positions[:0]
                raise _late(answer.host)
            if not self._answered(request):
                self._rows.take(request.positions, request.question, answer, values)
                self._sources[request.positions], self._wanted[request.positions] = len(self._taken), False
                self._taken.append((request, answer.host))
        except FreshetError as error:
            self.failures.append(error)
            if not isinstance(error, NotReadyError):  # or it would keep its turn for ever
                host.refusal = Refusal(time.monotonic(), [])
            if isinstance(error, DamagedAnswerError):
                self._unreachable.add(host)  # which gives it a second try, if there is no other
        except _CallError as error:
            refusal = error.refusal
            dead = not refusal and error.code == grpc.StatusCode.UNAVAILABLE
            ready = _ready_partitions(refusal) if refusal else []
            host.refusal = Refusal(time.monotonic(), ready, dead)
            if dead and not request.was_silent:
                self._found_dead.add(host)
            if refusal:
                age = refusal.age.ToMicroseconds() / 1e6
                self.failures.append(NotReadyError(refusal.host, refusal.reason, age, ready))
                self._ask_again_for_what_is_ready(request, ready)
            else:
                self.failures.append(FreshetError(f"host {host.node.address}: {error}"))
            if not refusal and error.code in (grpc.StatusCode.UNAVAILABLE, grpc.StatusCode.CANCELLED):
                self._unreachable.add(host)
            overloaded = error.code in (grpc.StatusCode.RESOURCE_EXHAUSTED, grpc.StatusCode.DEADLINE_EXCEEDED)
            self.overloads += overloaded
            if error.code == grpc.StatusCode.RESOURCE_EXHAUSTED:
                host.load.note_overload(call, request.sent, now)
            else:
                self._note_timeout(call, request)
        else:
            host.load.note_answer(in_good_time=self._in_good_time(request, now))
            host.answered, host.given_up = True, None
            if isinstance(call, DirectCall):
                call.recycle()
            elif host.direct:
                host.direct.grow(request.question.tables[0])
            self._hedge_delay.learn(time.monotonic() - request.sent, self._heft(request))
            if not request.hedged:
                host.avoid_until = 0
            return
        if request.unplaced and not self._answered(request):
            # It was slow before it failed. Only now has its host become one to dial afresh.
            self._ask(request.positions, request.holders, request.asked, request.apart)
        elif not overloaded or self._may_ask_others(request, now):
            self._pass_on(request)

    def _ask_again_for_what_is_ready(self, request: _Request, partitions: list[int]) -> None:
        """A host refuses a call whole, though it may be able to answer for most of its partitions.

        Each such request is smaller than the last, but for one more try of a host that has become ready, so this ends.
        """
        ready = np.isin(self._partitions[request.positions], partitions)
        if ready.any() and not (ready.all() and request.repeated):
            again = _Request(
                request.positions[ready], request.holders, request.asked, repeated=True, apart=request.apart
            )
            request.positions = request.positions[~ready]
            self._send(again)

    def _pass_on(self, request: _Request) -> None:
        """Asks another host for the rows of a request that failed or is slow."""
        if not request.hedged:
            request.hedged = True
            request.asked[-1].avoid(time.monotonic())
            if not self._answered(request):
                request.unplaced = not self._ask(request.positions, request.holders, request.asked, request.apart)

    def _answered(self, request: _Request) -> bool:
        return not self._wanted[request.positions].any()


def _sparest(hosts: list[Host], now: float) -> list[Host]:
    """Those that can take most."""
    spareness = [host.load.spareness(now) for host in hosts]
    most = max(spareness, default=Spareness.FULL)
    return [host for host, has in zip(hosts, spareness, strict=True) if has == most]


def _ready_partitions(refusal: NotReady) -> list[int]:
    more = np.unpackbits(np.frombuffer(refusal.more_ready_partitions, np.uint8), bitorder="little")
    return [*refusal.ready_partitions, *np.flatnonzero(more).tolist()]


def _late(host: str) -> NotReadyError:
    return NotReadyError(host, "its answer took so long that it may have passed the staleness bound", 0)


class _CallError(Exception):
    """A call has failed with a status, by gRPC or directly."""

    def __init__(self, code: grpc.StatusCode, text: str, status: Status) -> None:
        super().__init__(text)
        self.code = code
        refusal = NotReady()
        self.refusal = refusal if any(detail.Unpack(refusal) for detail in status.details) else None


def _outcome(call: Call) -> tuple[LookupManyResponse, bytes | memoryview]:
    """Returns the answer of a call that is over, and its values."""
    if isinstance(call, DirectCall):
        if call.answer is not None:
            return call.answer, call.values
        status = call.refusal or Status()
        code = next((code for code in grpc.StatusCode if code.value[0] == status.code), grpc.StatusCode.UNKNOWN)
        raise _CallError(code, f"{status.message} ({code.name})", status)
    return sheltered(lambda: _grpc_outcome(call))


def _grpc_outcome(call: GrpcCall) -> tuple[LookupManyResponse, bytes]:
    try:
        answer = call.result()
    except grpc.RpcError as failure:
        details = (entry.value for entry in failure.trailing_metadata() or () if entry.key == "grpc-status-details-bin")
        raise _CallError(failure.code(), explain(failure), Status.FromString(next(details, b""))) from None
    return answer, answer.values
