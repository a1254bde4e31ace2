"""Follows which origin node leads each group.

A timeout cannot tell a paused leader from a busy one. So every node is watched, and a call is
given up the moment that another node claims a higher term.
"""

import contextlib
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

import grpc

from freshet.credentials import Credentials
from freshet.errors import transient
from freshet.grid import Grid
from freshet.node import ClusterPin, Node, Stream
from freshet.v1.publish_pb2 import WatchLeadersResponse

#: How long a node may say nothing before it is dialled afresh. After a cut, TCP can take far longer to try again.
_SILENCE = 4.0
_REDIAL_PAUSE = 0.1


@dataclass
class _Watch:
    """A node's last word on one connection."""

    node: Node
    stream: Stream[WatchLeadersResponse]
    terms: dict[int, int] = field(default_factory=dict)
    heard: float = field(default_factory=time.monotonic)


class Leaders:
    """Safe for concurrent use."""

    def __init__(self, addresses: Iterable[str], credentials: Credentials, pin: ClusterPin | None = None) -> None:
        self._credentials, self._pin = credentials, pin
        self._closed = threading.Event()
        self._changed = threading.Condition()  # guards what follows
        self._watches: dict[str, _Watch] = {}
        self._watchers: dict[str, threading.Thread] = {}
        self._refusals: dict[str, grpc.RpcError | None] = {}  # how a node turned this client away, if it did
        self._grids: dict[str, Grid] = {}  # the last that came from the leader of group 0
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
        claims = (watch for watch in self._watches.values() if group in watch.terms)
        highest = max(claims, key=lambda watch: watch.terms[group], default=None)
        return highest.node if highest else None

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
                    self._listen(_Watch(node, node.watch_leaders()))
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
                watch.heard, terms = time.monotonic(), dict(news.terms)
                self._watch_all(news.origins)
                if terms != watch.terms:
                    watch.terms = terms
                    self._announce()
                if self._leader(0) is watch.node:
                    self._grids = {table: Grid.told(grid) for table, grid in news.grids.items()}

    def _drop_silent(self) -> None:
        while not self._closed.wait(_SILENCE / 8):
            with self._changed:
                for watch in self._watches.values():
                    if time.monotonic() - watch.heard > _SILENCE:
                        watch.stream.cancel()
                for call, (_, _, stalled) in self._calls.items():
                    if stalled():
                        call.cancel()
