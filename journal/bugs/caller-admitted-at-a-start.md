# A host that started while its relays were silent kept callers of another site

**How it showed.** A host started while both its relays were paused for 2 s. A client in the training site called it directly, and was served from then on: the link carried 34 times its budget, in 3 runs of 3.

**Found by** a tester of the fix for [bug 68](68-uncounted-traffic.md).

**Cause.** A host learns the sites from its relays, and a caller was placed only when it connected. An origin node or relay had the same gap while it looked up the names in its file.

**Fix.** Whenever the map of sites is renewed, a node places its clients' connections again, and resets those that it would now refuse. A node that has just started answers nobody until it has looked up those names once.
A host also keeps the sites in its folder: a second tester put a link at five times its budget with lookups to a restarted host whose relays stayed silent.
Feeds and Raft connections stay: their callers are nodes.

**Tests.** `TestACallerThatCameBeforeTheSitesWereKnownIsRefusedAfterwards` and `TestARestartedHostPlacesCallersBeforeAnyRelayHasAnswered`.

**Cost.** A mistake in `networks` now ends running clients' connections too, until it is corrected. A name whose lookup hangs delays a node's first answers by up to 10 s.

**What it leaves.** On an empty folder, [nothing places a caller](caller-that-nothing-places.md) until a relay has answered. Its lookups are refused, but they cross the link.
