# A reader forgot a region's only hosts in the middle of an upgrade

**How it showed.** In an upgrade from feed protocol 2, in a region whose relays did not serve, every lookup failed from a minute after the last relay had been upgraded: "the relays know of no host that holds them". The old hosts were serving. No answer was wrong.

**Found by** the audit, in `upgrade` with seed 345738, from a173961.

**Cause.** An upgraded relay refuses such a host, and so does not list it. A reader forgot any host that had not been listed for a minute.

**Fix.** Both readers keep a host that has answered them, while it holds a partition for which no ready host is listed ([`client/discovery.go`](../../client/discovery.go)). The host itself still refuses at the bound.

**Tests.** `TestAReaderKeepsAnUnlistedHostUntilReadyOnesHaveTakenItsPlace`, `test_a_reader_keeps_an_unlisted_host_until_ready_ones_have_taken_its_place`.

**Cost.** While a shard has no ready host, lookups go on trying its dead ones, and fail with their errors. The reader also goes on [asking hosts for relays](reader-stays-with-cut-off-relays.md).

**Left.** A reader that is made in that part of such an upgrade never learns of the old hosts, and one of an earlier release forgets them. That is [an open bug](new-reader-in-an-upgrade.md).

**Tried against the fix.** With the Python reader, both hosts were killed for 85 s, and then replaced by two shards at other addresses. Lookups were right a second later, and the dead hosts were then forgotten. The Go reader was only reviewed.
