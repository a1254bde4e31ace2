"""Learns a region's hosts from its relays."""

import contextlib
import math
import random
import time
from collections.abc import Collection
from dataclasses import dataclass, field, replace
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from freshet.credentials import Credentials
from freshet.direct import Pool
from freshet.errors import FreshetError
from freshet.given_up import GivenUp
from freshet.host_load import HostLoad
from freshet.interrupts import close_or_abandon
from freshet.node import ClusterPin, Node, describe
from freshet.releases import Releases, release_of
from freshet.table import Table, tables_of
from freshet.v1.directory_pb2 import DescribeResponse

#: How long a host that no relay lists remains a last resort. Hosts go on serving while their relays restart.
#: One that has answered remains until ready hosts have taken its place, since it serves until the bound.
_FORGET_AFTER = 60.0
#: How long to wait for one relay, when another has answered.
_LINGER = 3.0
#: How long a relay that has placed the reader in another site is left alone. No budget counts a try.
_REFUSAL_REST = 60.0
#: How many hosts are asked for the region's relays, each time that those which the reader knows are in doubt.
_HOSTS_ASKED = 2
_HOST_TIMEOUT = 1.0
#: The least time between two rounds of that while some relay answers.
_HINT_REST = 2.0
#: How many of the relays that one host names are tried. One is enough, for it lists the others.
_HINTS_OF_A_HOST = 4
#: How many hosts are asked which release is live, while no relay can tell, and the pause between two rounds.
_HOSTS_ASKED_FOR_RELEASES = 8
_RELEASES_REST = 0.25
#: How long a host that failed or stalled is asked last. Then one lookup tries it, and the rest follow if it answers.
_AVOID_FOR = 1.0

_T = TypeVar("_T")


class Refusal(NamedTuple):
    """Which partitions a host could answer for, when it refused others."""

    at: float
    ready: list[int]
    silent: bool = False  # it was out of reach or stalled, which counts as refusing all until it answers


@dataclass(eq=False)
class Host:
    node: Node
    region: str  # of the relay that first listed it
    ready: bool = False  # by a relay's latest word
    avoid_until: float = 0  # set after it failed or stalled; zero once it has answered in time
    refusal: Refusal | None = None  # its latest
    given_up: GivenUp | None = None  # set while it is on trial
    #: Either shows that it is more than a listing, which any host can make up.
    answered: bool = False
    is_relay: bool = False
    #: All that the latest listings of its address gave. Any host can list another's address, so none replaces another.
    shards: set[range] = field(default_factory=set)
    listed: float = 0
    direct: Pool | None = None
    load: HostLoad = field(default_factory=HostLoad)

    def close(self) -> None:
        if self.direct:
            self.direct.close()
        self.node.close()

    def avoid(self, now: float) -> None:
        self.avoid_until = now + _AVOID_FOR

    def note_given_up(self, waited: float) -> None:
        self.given_up = given_up = GivenUp(time.monotonic(), waited)
        self.avoid(given_up.at)

    def is_silent(self) -> bool:
        refusal = self.refusal
        return refusal is not None and refusal.silent

    def is_needed(self, served: set[int]) -> bool:
        return self.answered and not all(map(served.issuperset, self.shards))


@dataclass(frozen=True)
class Routes:
    """One view of a region."""

    tables: dict[str, Table]
    #: Each distinct set of hosts that hold a partition. A lookup chooses once for each, and not for each partition.
    holders: list[tuple[Host, ...]]
    #: For each partition, its place in holders.
    places: NDArray[np.uint16]
    releases: Releases = field(default_factory=Releases)
    #: By model, the hosts that are ready only for others.
    refusing: dict[str, frozenset[Host]] = field(default_factory=dict)

    def hosts_refusing(self, table: str) -> frozenset[Host]:
        if not self.refusing:
            return frozenset()
        return self.refusing.get(self.releases.model_of(release_of(table)), frozenset())

    def hosts(self) -> set[Host]:
        return {host for holders in self.holders for host in holders}


class Discovery:
    """Not safe for concurrent use."""

    def __init__(self, relays: list[str], credentials: Credentials) -> None:
        self._credentials, self._current = credentials, credentials.current()
        self._refreshed = self._resumed = time.monotonic()  # when relays last answered, and first did after a gap
        self._pin = ClusterPin()
        self._relays = {address: Node(address, "relay", self._current, self._pin) for address in relays}
        self._given = frozenset(relays)
        self._refused: dict[str, float] = {}  # when each relay last placed the reader in another site
        self._failed = False  # whether the last refresh did
        self._lacking = 0  # how many in a row have suggested relays that the reader does not know. One may be a blip.
        self._last = DescribeResponse()  # what a relay said in the last one that succeeded
        self._hinted = -math.inf  # when hosts were last asked
        self._hints: set[str] = set()  # the addresses among the relays that only a host has named since
        self._hosts: dict[str, Host] = {}
        self._releases = Releases()

    def close(self) -> None:
        for node in self._relays.values():
            node.close()
        for host in self._hosts.values():
            host.close()

    def first_routes(self, timeout: float) -> Routes:
        """Refreshes until the routes are sure to name the live release."""
        routes = self.refresh(timeout)
        deadline = time.monotonic() + timeout
        while routes.releases.in_doubt():
            if time.monotonic() > deadline:
                raise FreshetError(
                    "cannot tell which release is live: none has been chosen for the region, "
                    "or no relay is in touch with the origin "
                    "and no host is ready: see `freshet status`"
                )
            time.sleep(_RELEASES_REST)
            with contextlib.suppress(FreshetError):
                routes = self.refresh(timeout)
        return routes

    def refresh(self, timeout: float) -> Routes:
        """Asks every relay for the hosts that it feeds, so that it depends on no one of them.

        If all that it knew may have been replaced, it first asks hosts where the relays are.
        """
        if self._failed or (self._lacking > 1 and time.monotonic() - self._hinted >= _HINT_REST):
            with contextlib.suppress(FreshetError):
                self._take_hints()
            self._hinted = time.monotonic()
        self._failed = True
        routes = self._refresh_from_relays(timeout)
        self._failed, self._hints = False, set()  # Each hint is listed by a relay now, or was forgotten.
        self._lacking = self._lacking + 1 if self._may_lack_relays(routes) else 0
        return routes

    def _may_lack_relays(self, routes: Routes) -> bool:
        """Looks for the signs of relays that were replaced behind a cut, and still answer with their old list.

        A host has left them, or a partition has no host that serves. One that has failed may only claim to be ready.
        """
        served = (any(host.ready and not host.avoid_until for host in hosts) for hosts in routes.holders)
        return bool(self._hosts_that_left()) or not all(served)

    def _hosts_that_left(self) -> list[Host]:
        return [host for host in self._plain_hosts() if host.listed != self._refreshed]

    def _plain_hosts(self) -> list[Host]:
        return [host for host in self._hosts.values() if not host.is_relay]

    def _take_hints(self) -> None:
        """Any host can make up a hint, so it only says where to ask. What answers must prove to be a relay."""
        hosts = [host.node for host in self._plain_hosts()]
        if not hosts or self._relays.keys() <= self._refused.keys():  # From another site, each call would cross a link.
            return
        known, wanted = self._relays.keys() - self._hints, set()
        asked = [host.node for host in _some_of(self._hosts_that_left(), 1)]
        asked += _some_of([node for node in hosts if node not in asked], _HOSTS_ASKED - len(asked))
        for description in describe(asked, _HOST_TIMEOUT, linger=_HOST_TIMEOUT):
            if description.site == self._pin.region:
                named = {relay.address for relay in description.relays}
                wanted.update(_some_of(list(named - known), _HINTS_OF_A_HOST))
        for address in (self._hints - wanted) & self._relays.keys():
            self._relays.pop(address).close()
        # A refusal outlives its hint, or the same hint would cross a link in each round.
        for address in self._refused.keys() - self._relays.keys():
            if time.monotonic() - self._refused[address] > _REFUSAL_REST:
                del self._refused[address]
        self._hints = wanted
        for address in wanted - self._relays.keys():
            self._relays[address] = Node(address, "relay", self._current, self._pin)

    def _refresh_from_relays(self, timeout: float) -> Routes:
        self._renew()
        known, asked = len(self._relays), time.monotonic()
        descriptions = self._ask(timeout)
        if self._hints:  # Only a relay that is no hint may differ.
            descriptions = list(filter(self._is_like_the_last, descriptions)) or self._ask(timeout, but=self._hints)
        if not self._pin.id and (cluster := _vouched_cluster(descriptions)):
            self._pin.id = cluster
            return self._refresh_from_relays(timeout)  # Relays of other clusters now refuse to answer.
        # One address that has gone to another region must not hide the relays of the reader's own.
        descriptions = [each for each in descriptions if each.site == self._pin.region] or descriptions
        first = descriptions[0]
        for description in descriptions:
            if (description.site, description.fingerprint) != (self._pin.region or first.site, first.fingerprint):
                raise FreshetError(
                    f"relays {first.node} and {description.node} serve different regions or clusters: "
                    "list one region's relays"
                )
        if not self._pin.region and first.site:
            self._pin.region = first.site
            self._redial()
            return self._refresh_from_relays(timeout)  # Certificates of other regions are now refused.
        tables: dict[str, Table] = {}
        now = time.monotonic()
        if now - self._refreshed > _FORGET_AFTER / 2:  # A relay that returns answers before its hosts have found it.
            self._resumed = now
        self._refreshed = now
        for description in descriptions:
            tables |= tables_of(description)  # a new table may not have reached every relay
            self._releases = self._releases.updated(description, asked, now)
            self._learn(description, now)
        if len(self._relays) > known:
            return self._refresh_from_relays(timeout)
        self._last = first
        self._forget_removed_relays(descriptions)
        ready = {host.address for description in descriptions for host in description.hosts if host.ready}
        served = set[int]().union(*{shard for address in ready for shard in self._hosts[address].shards})
        for address, host in list(self._hosts.items()):
            host.ready = address in ready
            if address in self._relays:
                host.is_relay = True
            if now - max(host.listed, self._resumed) > _FORGET_AFTER and not host.is_needed(served):
                self._hosts.pop(address).close()
        if not self._releases.confirmed:
            self._ask_hosts_for_releases([host for host in self._hosts.values() if host.ready], _LINGER)
        elif all(description.releases_unconfirmed for description in descriptions):
            self._ask_hosts_for_releases(self._plain_hosts(), _HOST_TIMEOUT)  # Another relay may feed them.
        tables = tables_of(self._releases.source) | tables
        routes = self._routes(tables, first.partitions)
        return replace(routes, releases=self._releases, refusing=self._refusing_hosts(descriptions))

    def _refusing_hosts(self, relays: list[DescribeResponse]) -> dict[str, frozenset[Host]]:
        """Any host can list another's address, so one listing that serves a model outweighs those that do not."""
        listings = [listing for relay in relays for listing in relay.hosts if listing.ready]
        by_model = {}
        for model in self._releases.models():
            serving = {listing.address for listing in listings if model not in listing.unready_models}
            refusing = frozenset(self._hosts[each.address] for each in listings if each.address not in serving)
            if refusing:
                by_model[model] = refusing
        return by_model

    def with_hosts_releases(self, routes: Routes) -> Routes:
        """Keeps a reader that reaches no relay from staying on an old release for as long as its hosts have that."""
        if self._relays.keys() <= self._refused.keys():  # From another site, each call would cross a link.
            return routes
        self._ask_hosts_for_releases(self._plain_hosts(), _LINGER)
        return replace(routes, releases=self._releases, tables=tables_of(self._releases.source) | routes.tables)

    def _ask_hosts_for_releases(self, hosts: list[Host], timeout: float) -> None:
        """Takes the newest word of those that say they are ready: they have heard from the origin within the bound.

        A relay's listing may be old, so it only favours a host, and each has a chance to be asked.
        """
        asked = _some_of([host for host in hosts if host.ready or host.answered], _HOSTS_ASKED_FOR_RELEASES // 2)
        asked += _some_of([host for host in hosts if host not in asked], _HOSTS_ASKED_FOR_RELEASES - len(asked))
        if not asked:
            return
        began = time.monotonic()
        with contextlib.suppress(FreshetError):  # The next refresh asks again.
            for description in describe([host.node for host in asked], timeout, linger=timeout):
                if description.site == self._pin.region and any(host.ready for host in description.hosts):
                    self._releases = self._releases.updated(description, began, time.monotonic())

    def _is_like_the_last(self, relay: DescribeResponse) -> bool:
        """Keeps a hint from choosing the reader's cluster, or from failing each refresh with a relay that disagrees."""
        is_ours = bool(self._pin.id) or relay.cluster_id == self._last.cluster_id
        return is_ours and (relay.site, relay.fingerprint) == (self._last.site, self._last.fingerprint)

    def _ask(self, timeout: float, but: Collection[str] = ()) -> list[DescribeResponse]:
        resting = {address for address, at in self._refused.items() if time.monotonic() - at < _REFUSAL_REST}
        asked = [node for address, node in self._relays.items() if address not in resting and address not in but]
        if not asked:
            raise FreshetError(
                "the relays take no calls from another site: run this in their site. "
                "If it is there, add its address to that site's `networks`"
            )
        try:
            return describe(asked, timeout, linger=_LINGER)
        finally:
            for node in asked:
                if node.refused:  # Its connection would redial by itself. A new one waits until it is used.
                    self._refused[node.address] = time.monotonic()
                    self._relays[node.address] = node.redial()
                    node.close()
                else:
                    self._refused.pop(node.address, None)

    def _forget_removed_relays(self, descriptions: list[DescribeResponse]) -> None:
        """Each refresh would wait for a relay whose machine is gone. Named ones are kept, unless of another site."""
        listed = {relay.address for description in descriptions for relay in description.relays}
        for address in self._relays.keys() - listed - (self._given - self._refused.keys()):
            self._relays.pop(address).close()

    def _renew(self) -> None:
        """A connection is remade with the certificate that it began with, so new files need new connections."""
        credentials = self._credentials.current()
        if credentials is not self._current:
            self._current = credentials
            self._redial()

    def _redial(self) -> None:
        credentials, old = self._current, self._nodes()
        self._relays = {address: Node(address, "relay", credentials, self._pin) for address in self._relays}
        for address, host in self._hosts.items():
            host.node = Node(address, "host", credentials, self._pin)
        for node in old:
            close_or_abandon(node.close)  # The lookups that this cuts short are sent again.

    def _nodes(self) -> list[Node]:
        return [*self._relays.values(), *(host.node for host in self._hosts.values())]

    def _learn(self, description: DescribeResponse, now: float) -> None:
        for relay in description.relays:
            if relay.address not in self._relays:
                self._relays[relay.address] = Node(relay.address, "relay", self._current, self._pin)
        for listed in description.hosts:
            if listed.address not in self._hosts:
                node = Node(listed.address, "host", self._current, self._pin)
                self._hosts[listed.address] = Host(
                    node, description.site, direct=Pool(listed.address, self._credentials, self._pin)
                )
            host, index, count = self._hosts[listed.address], listed.shard_index, listed.shard_count
            if host.listed != now:
                host.shards, host.listed = set(), now
            if index < count:
                total = description.partitions
                host.shards.add(range(index * total // count, (index + 1) * total // count))

    def _routes(self, tables: dict[str, Table], partitions: int) -> Routes:
        holders: list[list[Host]] = [[] for _ in range(partitions)]
        for _, host in sorted(self._hosts.items()):
            for partition in set().union(*host.shards):
                holders[partition].append(host)
        distinct: dict[tuple[Host, ...], int] = {}
        places = [distinct.setdefault(tuple(hosts), len(distinct)) for hosts in holders]
        return Routes(tables, list(distinct), np.array(places, np.uint16))


def _some_of(items: list[_T], most: int) -> list[_T]:
    """Leaves the program's own seeded draws as they are."""
    return random.SystemRandom().sample(items, min(most, len(items)))


def _vouched_cluster(relays: list[DescribeResponse]) -> str:
    """Returns the id that a relay vouches for, or under which it has a ready host, as after a restart in a cut."""
    for relay in relays:
        if not relay.cluster_id_doubt or any(host.ready for host in relay.hosts):
            return relay.cluster_id
    return ""
