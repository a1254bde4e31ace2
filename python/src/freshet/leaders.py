"""Follows which origin node leads each group.

A timeout cannot tell a paused leader from a busy one. So every node is watched, and a call is
given up the moment that another node claims a higher term. A leader that is out of reach is
reached through another node.
"""

import contextlib
import math
import secrets
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field

import grpc

from freshet.addresses import Names
from freshet.backoff import Backoff
from freshet.credentials import Credentials
from freshet.dial_window import DialWindow
from freshet.errors import transient
from freshet.grid import Grid
from freshet.interrupts import Condition
from freshet.node import ClusterPin, Node, Stream, shuffled
from freshet.silence import SILENCE, SilenceLimit
from freshet.v1.publish_pb2 import WatchLeadersResponse

#: How long a leader must be known of only through other nodes before publishes go through one.
#: It is above SILENCE, after which those nodes forget a leader that has died.
_DETOUR_AFTER = SILENCE + 2


@dataclass
class _Watch:
    """A node's last word on one connection."""

    node: Node
    stream: Stream[WatchLeadersResponse]
    place: int  # in the dial window
    terms: dict[int, int] = field(default_factory=dict)
    reached: dict[int, int] = field(default_factory=dict)  # the terms of the leaders that it reaches
    grids: dict[str, Grid] = field(default_factory=dict)  # as it has them from the leader of group 0
    heard: float = field(default_factory=time.monotonic)
    silence_limit: SilenceLimit = field(default_factory=SilenceLimit)

    def hear(self, news: WatchLeadersResponse) -> None:
        self.terms = dict(news.terms)
        self.reached = dict(news.reached)
        grids = news.reached_grids if self.reached.get(0, 0) > self.terms.get(0, 0) else news.grids
        self.grids = {table: Grid.told(grid) for table, grid in grids.items()}


class Leaders:
    """Safe for concurrent use."""

    def __init__(
        self,
        addresses: Iterable[str],
        credentials: Credentials,
        pin: ClusterPin | None = None,
        names: Names | None = None,
    ) -> None:
        self._credentials, self._pin, self._names = credentials, pin, names or Names()
        self._client = secrets.randbits(64)  # so that a node which is watched twice counts this client once
        #: Is called when the way to some group may have changed. It must not block.
        self.on_change: Callable[[], None] = lambda: None
        self._closed = threading.Event()
        self._changed = Condition()  # guards what follows
        self._watches: dict[str, _Watch] = {}
        self._watchers: dict[str, threading.Thread] = {}
        self._refusals: dict[str, grpc.RpcError | None] = {}  # how a node turned this client away, if it did
        self._grids: dict[str, Grid] = {}  # the last that came from the leader of group 0
        self._hidden_since: dict[int, float] = {}  # since when other nodes have reached a later leader of a group
        self._detoured: set[int] = set()  # the groups for which that has lasted
        self._ways: dict[int, Node] = {}  # by group: its leader, or a node that passes calls on to that
        self._dials = DialWindow()
        with self._changed:
            self._watch_all(addresses)
        threading.Thread(target=self._drop_silent, name="freshet-silence", daemon=True).start()

    def close(self) -> None:
        with self._changed:
            self._closed.set()
            for watch in self._watches.values():
                watch.stream.cancel()
            self._changed.notify_all()
        for watcher in self._watchers.values():
            watcher.join()

    @property
    def closed(self) -> bool:
        return self._closed.is_set()

    def leader(self, group: int) -> Node | None:
        """As wait_for, but returns None at once if the group has no leader."""
        return self._ways.get(group)

    def addresses(self) -> list[str]:
        """The nodes that were given, and all that they have named."""
        with self._changed:
            return list(self._watchers)

    def grid(self, table: str) -> Grid | None:
        """A table's grid, as the leader of group 0 last gave it, or None if that node did not list the table.

        The grids come with the node's claim to lead, so they are known once a request has reached it.
        """
        with self._changed:
            return self._grids.get(table)

    def is_detoured(self, group: int) -> bool:
        """Whether wait_for gives a node that only reaches the group's leader."""
        with self._changed:
            return group in self._detoured

    def wait_for(self, group: int, deadline: float = math.inf) -> Node | None:
        """Returns the group's leader once it has one, or None once closed or late. Raises if no node will say."""
        with self._changed:
            while not self._closed.is_set() and (left := deadline - time.monotonic()) > 0:
                if leader := self.leader(group):
                    return leader
                if refusal := self.refusal():
                    raise refusal.with_traceback(None)
                self._changed.wait(min(left, threading.TIMEOUT_MAX))
        return None

    def refusal(self) -> grpc.RpcError | None:
        """How a node has turned this client away, if all have."""
        with self._changed:
            refusals = [refusal for refusal in self._refusals.values() if refusal is not None]
            return refusals[0] if len(refusals) == len(self._watchers) else None

    def _reroute(self) -> None:
        """Believes the highest term, unless that has long been lower than one that another node reaches."""
        now = time.monotonic()
        led = _highest((watch.node, watch.terms) for watch in self._watches.values())
        reached = _highest((watch.node, watch.reached) for watch in self._watches.values())
        hidden = [group for group, (term, _) in reached.items() if group not in led or led[group][0] < term]
        self._hidden_since = {group: self._hidden_since.get(group, now) for group in hidden}
        self._detoured = {group for group, since in self._hidden_since.items() if now - since >= _DETOUR_AFTER}
        claims = led | {group: reached[group] for group in self._detoured}
        ways = {group: node for group, (_, node) in claims.items()}
        for watch in self._watches.values():
            if watch.node is ways.get(0):
                self._grids = watch.grids
        self._ways = ways
        self._changed.notify_all()
        self.on_change()

    def _watch_all(self, addresses: Iterable[str]) -> None:
        """Takes new nodes in random order, so that clients spread over them."""
        for address in shuffled(addresses):
            if address not in self._watchers and not self._closed.is_set():
                arguments = address, len(self._watchers)
                watcher = threading.Thread(target=self._follow, args=arguments, name="freshet-leaders", daemon=True)
                watcher.start()
                self._watchers[address] = watcher

    def _follow(self, address: str, place: int) -> None:
        """Watches a node on one connection after another."""
        with self._changed:
            self._changed.wait_for(lambda: self._dials.may_begin(place) or self._closed.is_set())
        backoff = Backoff()
        while not self._closed.is_set():
            target = self._names.look_up(address)
            with contextlib.closing(Node(address, "origin", self._credentials.current(), self._pin, target)) as node:
                refusal = None
                try:
                    self._listen(_Watch(node, node.watch_leaders(self._client), place))
                except grpc.RpcError as error:
                    refusal = None if transient(error) else error
                except RuntimeError:  # No thread can start for now.
                    pass
                with self._changed:
                    self._watches.pop(address, None)
                    self._refusals[address] = refusal
                    self._dials.end(place)
                    self._reroute()
            self._closed.wait(0 if node.hung_up else backoff.redial_pause(time.monotonic()))

    def _listen(self, watch: _Watch) -> None:
        with self._changed:
            self._watches[watch.node.address] = watch
            if self._closed.is_set():
                return
        for news in watch.stream:
            with self._changed:
                watch.silence_limit.note_answer(time.monotonic() - watch.heard)
                watch.heard = time.monotonic()
                if not news.unchanged:
                    watch.hear(news)
                    self._refusals[watch.node.address] = None
                    self._dials.end(watch.place)
                    self._watch_all(news.origins)
                if not news.unchanged or self._hidden_since:  # Time alone changes a way only while a leader is hidden.
                    self._reroute()

    def _drop_silent(self) -> None:
        while not self._closed.wait(SILENCE / 8):
            self._credentials.watch()  # Connections that last would never have them read again.
            with self._changed:
                for watch in self._watches.values():
                    silent_for = time.monotonic() - watch.heard
                    if silent_for > SILENCE:  # so that a run of silent nodes holds the others up no longer
                        self._dials.end(watch.place)
                        self._changed.notify_all()
                    if silent_for > watch.silence_limit.seconds:
                        watch.stream.cancel()


def _highest(announced: Iterable[tuple[Node, dict[int, int]]]) -> dict[int, tuple[int, Node]]:
    """For each group, the highest term that any node gives, and the first node that gives it."""
    highest: dict[int, tuple[int, Node]] = {}
    for node, terms in announced:
        for group, term in terms.items():
            if group not in highest or highest[group][0] < term:
                highest[group] = term, node
    return highest
