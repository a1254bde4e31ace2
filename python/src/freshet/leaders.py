"""Follows which origin node leads each group.

A timeout cannot tell a paused leader from a busy one. So every node is watched, and a call is
given up the moment that another node claims a higher term. A leader that is out of reach is
reached through another node.
"""

import contextlib
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

import grpc

from freshet.credentials import Credentials
from freshet.errors import transient
from freshet.grid import Grid
from freshet.interrupts import Condition
from freshet.node import ClusterPin, Node, Stream
from freshet.v1.publish_pb2 import WatchLeadersResponse

#: How long a node may say nothing before it is dialled afresh. After a cut, TCP can take far longer to try again.
_SILENCE = 4.0
_REDIAL_PAUSE = 0.1
#: How long a leader must be known of only through other nodes before publishes go through one.
#: It is above _SILENCE, after which those nodes forget a leader that has died.
_DETOUR_AFTER = _SILENCE + 2


@dataclass
class _Watch:
    """A node's last word on one connection."""

    node: Node
    stream: Stream[WatchLeadersResponse]
    terms: dict[int, int] = field(default_factory=dict)
    reached: dict[int, int] = field(default_factory=dict)  # the terms of the leaders that it reaches
    heard: float = field(default_factory=time.monotonic)


class Leaders:
    """Safe for concurrent use."""

    def __init__(self, addresses: Iterable[str], credentials: Credentials, pin: ClusterPin | None = None) -> None:
        self._credentials, self._pin = credentials, pin
        self._client = secrets.randbits(64)  # so that a node which is watched twice counts this client once
        self._closed = threading.Event()
        self._changed = Condition()  # guards what follows
        self._watches: dict[str, _Watch] = {}
        self._watchers: dict[str, threading.Thread] = {}
        self._refusals: dict[str, grpc.RpcError | None] = {}  # how a node turned this client away, if it did
        self._grids: dict[str, Grid] = {}  # the last that came from the leader of group 0
        self._hidden_since: dict[int, float] = {}  # since when other nodes have reached a later leader of a group
        self._detoured: set[int] = set()  # the groups for which that has lasted
        self._calls: dict[Stream[object], tuple[int, Node, Callable[[], bool]]] = {}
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
        with self._changed:
            return self._leader(group)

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

    def wait_for(self, group: int) -> Node | None:
        """Returns the group's leader once it has one, or None once closed. Raises if every node refuses to say."""
        with self._changed:
            while not self._closed.is_set():
                if leader := self._leader(group):
                    return leader
                refusals = [refusal for refusal in self._refusals.values() if refusal is not None]
                if len(refusals) == len(self._watchers):
                    raise refusals[0].with_traceback(None)
                self._changed.wait()
        return None

    @contextlib.contextmanager
    def while_leading(
        self, group: int, node: Node, call: Stream[object], stalled: Callable[[], bool]
    ) -> Iterator[None]:
        """Cancels a call once its node no longer leads the group, or it has stalled, or else when the block ends."""
        with self._changed:
            self._calls[call] = group, node, stalled
            self._announce()
        try:
            yield
        finally:
            call.cancel()
            with self._changed:
                del self._calls[call]

    def _leader(self, group: int) -> Node | None:
        """The node to publish to: the leader, or one that passes the stream on to it."""
        announced = [(watch.terms.get(group, 0), True, watch.node) for watch in self._watches.values()]
        if group in self._detoured:
            announced += [(watch.reached.get(group, 0), False, watch.node) for watch in self._watches.values()]
        term, _, node = max(announced, key=lambda each: each[:2], default=(0, False, None))
        return node if term else None

    def _find_detours(self) -> None:
        now, watches = time.monotonic(), self._watches.values()
        self._hidden_since = {
            group: self._hidden_since.get(group, now)
            for watch in watches
            for group, term in watch.reached.items()
            if all(other.terms.get(group, 0) < term for other in watches)
        }
        self._detoured = {group for group, since in self._hidden_since.items() if now - since >= _DETOUR_AFTER}

    def _announce(self) -> None:
        for call, (group, node, _) in self._calls.items():
            if self._leader(group) is not node:
                call.cancel()
        self._changed.notify_all()

    def _watch_all(self, addresses: Iterable[str]) -> None:
        for address in addresses:
            if address not in self._watchers and not self._closed.is_set():
                watcher = threading.Thread(target=self._follow, args=[address], name="freshet-leaders", daemon=True)
                self._watchers[address] = watcher
                watcher.start()

    def _follow(self, address: str) -> None:
        while not self._closed.is_set():
            with contextlib.closing(Node(address, "origin", self._credentials.current(), self._pin)) as node:
                refusal = None
                try:
                    self._listen(_Watch(node, node.watch_leaders(self._client)))
                except grpc.RpcError as error:
                    refusal = None if transient(error) else error
                with self._changed:
                    del self._watches[address]
                    self._refusals[address] = refusal
                    self._announce()
            self._closed.wait(0 if node.hung_up else _REDIAL_PAUSE)

    def _listen(self, watch: _Watch) -> None:
        with self._changed:
            self._watches[watch.node.address] = watch
            if self._closed.is_set():
                return
        for news in watch.stream:
            with self._changed:
                self._refusals[watch.node.address] = None
                before = watch.terms, watch.reached, self._detoured
                watch.heard, watch.terms, watch.reached = time.monotonic(), dict(news.terms), dict(news.reached)
                self._watch_all(news.origins)
                self._find_detours()
                if (watch.terms, watch.reached, self._detoured) != before:
                    self._announce()
                if self._leader(0) is watch.node:
                    grids = news.reached_grids if watch.reached.get(0, 0) > watch.terms.get(0, 0) else news.grids
                    self._grids = {table: Grid.told(grid) for table, grid in grids.items()}

    def _drop_silent(self) -> None:
        while not self._closed.wait(_SILENCE / 8):
            with self._changed:
                for watch in self._watches.values():
                    if time.monotonic() - watch.heard > _SILENCE:
                        watch.stream.cancel()
                for call, (_, _, stalled) in self._calls.items():
                    if stalled():
                        call.cancel()
