# A new reader finds no host in the middle of an upgrade

It is what [the fix for running readers](reader-forgets-hosts-in-an-upgrade.md) left, and was found by its author.

**How it shows.** A region whose relays do not serve is upgraded from feed protocol 2 in the guide's order. From the last relay's restart until a host of each shard is upgraded, a new reader's lookups fail:
"the relays know of no host that holds them". So do those of an earlier release's reader, after a minute. The old hosts are serving, and [the guide](../../docs/upgrade.md) says that no lookup fails. No answer is wrong.

**Cause.** Readers learn of hosts only from relays. A relay lists a host by the report that comes over its feed, and refuses the feed of protocol 2.

**Why relays were not changed.** The relay would have to list a host that it has refused. The hello names no shard, and the refusal comes before the cluster's id is checked, so the relay would have to read that release's frames, or call an address of the host's choosing.
It would also lead new readers to nodes that are refused because [their word cannot be trusted](08-fast-restore.md). That was not tried.

**Another order.** Upgrade one relay of each pair, then the plain hosts, and then the other relays. Each host is then listed by a relay of its own release, but by only one.
In one run from a173961, with two relays, two hosts and an idle link, a new reader got its rows after each restart in that order. In the guide's order it failed after the second relay's.
On a full link each upgraded host [waits for the frontier](08-fast-restore.md), which counts against the bound. That was not measured.

**Outcome.** Closed. That order is now [the procedure](../../docs/upgrade.md#upgrade-when-a-protocol-has-changed), and `TestANewReaderFindsAHostThroughoutAnUpgrade` follows it. No code is [kept for older peers](../one-version-at-a-time.md).
