"""A ranker's connection to its region."""

import contextlib
import os
import threading
import time
from collections.abc import Mapping, Sequence
from typing import Any, Self

from freshet.addresses import list_addresses
from freshet.arrays import Array, Ids, as_ids
from freshet.credentials import Credentials, Folder
from freshet.discovery import Discovery
from freshet.errors import FreshetError
from freshet.given_up import LEAST_HEDGE
from freshet.inbox import Inbox, LoopInbox, ThreadInbox, run_blocking
from freshet.interrupts import Event, close_or_abandon
from freshet.lookup import HedgeDelay, Lookup
from freshet.owner import Owner
from freshet.releases import name_in, release_of
from freshet.results import Results
from freshet.rows import Rows, UnansweredError
from freshet.small_lookup import SmallLookup
from freshet.table import Table, find_table

_REFRESH_EVERY = 5.0
#: Takes its place while the region has another release that it could switch to.
_REFRESH_BEFORE_SWITCH = 2.0
#: Limits how often failing lookups send a Reader back to the relays.
_REFRESH_GAP = 0.25
#: How long a relay may take to answer before it counts as down.
_RELAY_TIMEOUT = 20.0


class Reader:
    """Looks up rows in one region, given the address of one or more of its relays. Safe for concurrent use.

    It learns the hosts from the relays, splits each lookup over their shards, and moves to another copy when a
    host is down, overloaded or not ready, or has not answered after hedge seconds. While all hosts are slow it
    waits longer. A lookup takes at most timeout seconds.

    Two copies may differ within the staleness bound, so successive lookups of a row can see its version fall.
    On any one host it never does.

    It stays with the release that was live when it was made, so no two of its lookups mix training runs. See live.
    """

    def __init__(
        self, relays: str | Sequence[str], *, tls: Folder | None = None, timeout: float = 10, hedge: float = 0.02
    ) -> None:
        self.timeout = timeout
        #: Arguments that make another like it, as plain data.
        self._settings = {
            "relays": list_addresses(relays),
            "tls": os.fspath(tls) if tls else None,
            "timeout": timeout,
            "hedge": hedge,
        }
        self._owner = Owner()
        self._hedge_delay = HedgeDelay(least=max(hedge, LEAST_HEDGE))
        # tls gains authentication and encryption. It is off by default only because it needs certificates. Give it,
        # or set FRESHET_TLS, whenever the nodes have theirs. For what it costs, see journal/tls-within-the-budget.md.
        self._discovery = Discovery(list_addresses(relays), Credentials(tls))
        try:
            self._routes = self._discovery.first_routes(_RELAY_TIMEOUT)
        except BaseException:
            self._discovery.close()
            raise
        self._release = self._routes.releases.live
        #: Whether the caller has named the release. If not, a Ranker moves on to whichever is live.
        self._is_named = False
        self._is_presumed = not self._routes.releases.confirmed
        self._doubt = Event()  # asks for an early refresh
        self._closed = threading.Event()
        self._follower = threading.Thread(target=self._follow, name="freshet-discovery", daemon=True)
        self._follower.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if self._owner.is_elsewhere():  # The connections are the parent's.
            return
        self._closed.set()
        close_or_abandon(self._close)

    def _close(self) -> None:
        self._doubt.set()
        self._follower.join()
        self._discovery.close()

    @property
    def release(self) -> str:
        """The release that this reader reads. It never changes."""
        return self._release

    @property
    def model(self) -> str:
        """The model that its release belongs to."""
        return self._routes.releases.model_of(self._release)

    def live(self) -> "Reader":
        """A reader of its model's live release in the region. Call it once for each request that you rank.

        It makes no call, shares this reader's connections, and need not be closed.
        """
        return self._live_in_place_of(self._release)

    def _live_in_place_of(self, release: str) -> "Reader":
        releases = self._routes.releases
        live = self._lend(releases.live_in_place_of(release), is_named=False)
        live._is_presumed = not releases.confirmed
        return live

    def in_model(self, name: str) -> "Reader":
        """Like live, for any model. That of the tables at the top of the configuration is "base"."""
        releases = self._routes.releases
        if name not in releases.models():
            self._doubt.set()
            raise ValueError(
                f"the region knows no model {name!r}: use one of {releases.models()}, or add it to the configuration"
            )
        return self._live_in_place_of(name)

    def in_release(self, name: str) -> "Reader":
        """Like live, for any release that the region has, such as a canary."""
        return self._lend(name, is_named=True)

    def _lend(self, release: str, *, is_named: bool) -> "Reader":
        return _ReleaseReader(self, release, is_named)

    def table(self, name: str) -> Table:
        """Describes a table of the reader's release, as last heard. A name such as "items@v2" has its own release."""
        routes, name = self._routes, name_in(self._release, name)
        try:
            if self._is_presumed:
                routes.releases.check_presumed(self._release)
            routes.releases.check(release_of(name))
            table = find_table(routes.tables, name)
            return table._as_default if self._is_presumed and not routes.releases.confirmed else table
        except (ValueError, FreshetError):
            self._doubt.set()
            raise

    def lookup(self, table: str, ids: Array) -> Rows:
        """Returns any number of rows, whose ids may repeat, or one layer of a dense table.

        Raises UnansweredError if some could not be had from any host.
        """
        return self.lookup_many({table: ids})[table]

    def lookup_many(self, ids: Mapping[str, Array]) -> dict[str, Rows]:
        """Like lookup, given ids by table. It makes one call to each host concerned.

        Dense layers, and each further 65,536 rows or 16 MiB, take another round of calls.
        """
        return run_blocking(self._look_up(ids, ThreadInbox()))

    def lookup_layer_after(self, table: str, layer: int, version: int) -> Rows:
        """Like lookup for one dense layer, which is fetched only if its version is above the given one.

        Otherwise the answer has the layer's version, and no values.
        """
        if not self.table(table).dense:
            raise ValueError(f"table {table!r} is not dense: use lookup")
        if not 0 <= version < 2**64:
            raise ValueError(f"got the version {version}: give that of an earlier answer, or 0")
        return run_blocking(self._look_up({table: [layer]}, ThreadInbox(), int(version)))[table]

    async def lookup_async(self, table: str, ids: Array) -> Rows:
        """Like lookup, for asyncio."""
        return (await self.lookup_many_async({table: ids}))[table]

    async def lookup_many_async(self, ids: Mapping[str, Array]) -> dict[str, Rows]:
        """Like lookup_many, for asyncio. Any event loop may call it, and cancelling it ends its calls."""
        return await self._look_up(ids, LoopInbox())

    async def _look_up(self, ids: Mapping[str, Array], inbox: Inbox, known_layer_version: int = 0) -> dict[str, Rows]:
        if not ids:
            return {}
        asked, routes = self._check(ids), self._routes
        small = SmallLookup(asked, routes, inbox)
        try:
            until = small.sent + min(self._hedge_delay.wait(1), self.timeout)
            tables = await small.run(until, self.timeout, self._hedge_delay.usual)
            if tables is not None:
                self._hedge_delay.learn(time.monotonic() - small.sent, 1)
                return {name: tables[table.name] for name, (table, _) in zip(ids, asked, strict=True)}
            results = Results(asked, known_layer_version)
            lookup = Lookup(results, routes, self._hedge_delay, inbox)
            lookup.take_over(small)
            await lookup.run_async(small.sent + self.timeout, lambda: self._routes)
        except BaseException:
            small.cancel()
            raise
        if len(lookup.failures) > lookup.overloads:
            self._doubt.set()
        as_named = dict(zip(ids, results.tables.values(), strict=True))
        if not results.answered.all():
            raise UnansweredError(as_named, lookup.failures)
        return as_named

    def _check(self, ids: Mapping[str, Array]) -> list[tuple[Table, Ids]]:
        """Returns each table with its ids, unless they cannot be looked up."""
        self._owner.check("Reader")
        if self._closed.is_set():
            raise FreshetError("the reader is closed")
        asked = [(self.table(name), as_ids(each)) for name, each in ids.items()]
        for table, each in asked:
            if table.dense and len(each) != 1:
                raise ValueError(f"got {len(each)} ids for the dense table {table.name!r}: look up one layer at a time")
        if len({table.name for table, _ in asked}) < len(asked):
            raise ValueError(f"two of {list(ids)} are the same table in release {self._release}: name each once")
        return asked

    def _follow(self) -> None:
        """Keeps the routes current. While no relay answers, the last ones stand, and hosts tell of switches."""
        while not self._closed.wait(_REFRESH_GAP):
            self._doubt.wait(_REFRESH_BEFORE_SWITCH if self._routes.releases.may_switch() else _REFRESH_EVERY)
            self._doubt.clear()
            if self._closed.is_set():
                return
            with contextlib.suppress(FreshetError, RuntimeError):  # The latter while no thread can start.
                try:
                    self._routes = self._discovery.refresh(_RELAY_TIMEOUT)
                except FreshetError:
                    if not self._closed.is_set():
                        self._routes = self._discovery.with_hosts_releases(self._routes)


class _ReleaseReader(Reader):
    """Reads one release through another reader, which has all the rest of its state."""

    def __init__(self, lender: Reader, release: str, is_named: bool) -> None:
        self._lender, self._release, self._is_named = lender, release, is_named
        self._is_presumed = False

    def __getattr__(self, name: str) -> Any:
        return getattr(object.__getattribute__(self, "_lender"), name)

    def _lend(self, release: str, *, is_named: bool) -> Reader:
        return self._lender._lend(release, is_named=is_named)

    def close(self) -> None:
        """Leaves the connections to their owner."""
