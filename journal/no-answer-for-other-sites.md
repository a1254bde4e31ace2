# A client of another site gets no answer

## The problem

A node told a client of another site why it was refused. That put about 600 bytes on the link, after 2 KB of the client's had crossed the other way.
An address was ignored after 20 refusals, but [40 machines took a thin link to 3.7 times its budget](bugs/275-replies-to-refused-callers.md), and nothing bounds the number of machines.

## The rule

The listener's filter drops every SYN that the map of sites does not place in the node's own. `sites.Map.Zones` works the filter's list out from the same function that places a caller, so the two cannot differ.
Origin nodes and relays also pass feeds. The list of blocked addresses, its timers and the dialer's second kind of port are gone.

| question | choice | why not the other |
|---|---|---|
| Whose feeds pass? | Those from any address, known by their source port | With listed addresses only, a relay that some files lack would be invisible, and [its siblings would leave it no room](counting-the-senders.md). |
| Which ports? | The odd ones above 61000 | Many machines widen their range of ports to 65535, so 7% of a client's tries would pass. Linux connects from even ports while it has any. |
| A client that has such a port by chance, as behind a NAT | It is told why, and that is charged to the link | A reset would save 400 bytes, and the client would try again at once. Systems with no filter need the words too. |
| A host that no relay has yet told where the sites are | It answers its subnet, and packets that have passed at most one router | To ignore all others would have a supervisor [kill it as dead](bugs/new-host-blocks-its-prober.md). A ration of answers would be multiplied by the hosts. |
| Between `Listen` and `Serve` | The same filter as for such a host, and feeds | An origin node can take minutes to load, and the kernel would accept callers meanwhile. |

## What it costs

A misdirected client waits for its timeout, where it was refused at once, and the node's log no longer names it. Its error suggests the cause.
A firewall or NAT that stops or changes the feeds' source ports now stops the feeds. Before, the dialer tried an ordinary port next.

## What stays

A client's SYNs cross the link before any node can hear of them, at 74 bytes each, and a machine whose node is down answers each with a reset.
A client behind a proxy in the node's site has the proxy's address. So has a feed's port if a NAT happens to give it one: that refusal is charged, but nothing limits it.

## Tests

`TestAPlainHostsRefusalsOfManyMachinesStayWithinTheBudget` passes as it was. These were changed or replaced:

- `TestTheFirstTriesOfRefusedReadersFitInWhatABudgetLeavesSpare` had a dialer that always connected, so no filter could pass it. It now dials a real port, with the same readers and limit.
- `TestAPlainHostRefusesACallerOfAnotherSite` expects silence. The probes of its file give up after a second, since they would otherwise wait for the kernel.
- `TestAClientOfAnotherSiteIsToldWhereToRun` calls from a feed's port. The last call of `TestACallerThatCameBeforeTheSitesWereKnownIsRefusedAfterwards` has a deadline.
- The three tests of the blocklist gave way to `TestTheFirstZoneThatHasACallerDecides`, `TestOfAnotherSitesCallsOnlyFeedsAreAnsweredAndOnlyByANodeWithABudget` and `TestZonesPlaceEveryCallerAsPlaceDoes`.
  The two of the dialer's second kind of port went with it.
