# Every session begins by comparing

**The problem.** Under a budget a region's frontier is about ten minutes old, and above it the region
holds a scattered subset of changes. On the reference workload 31% of rows change in ten minutes. When the
leader or the importing relay changes, the new pair must find out which of those the region has. If they
get it wrong one way a row is lost; the other way, the link is spent on rows that are already there.

The costs below are arithmetic for one link, not measurements. A link carries 2.5% of the model a minute.

| option | after a failover | also covers |
|---|---|---|
| Send all rows above the frontier | 31% of the model, raw: 12 minutes, on a frontier that is already 10 old. Hosts drop out. | nothing |
| Acknowledge each block, and resume from a sequence number | nothing, if both ends kept their state | Nothing. A new leader, the other relay, an old disk and dropped tombstones each need a protocol of their own. |
| The receiver lists its versions above the frontier | 31% × 10 bytes: half a minute of the reverse link | old disks |
| **Compare digests of the sender's belief, narrowing to lists** | 10 bytes for each 512 rows, plus the rows in flight | first load, old and empty disks, refill from a host, deletes whose tombstones are gone, audit |

We chose the last, mostly for its last column. Recovery paths that run once a year are where bugs live;
this one runs at every connection. It also means that rows need no acknowledgements, and that
all else that a sender remembers is a hint, which may be lost or wrong.

It costs a scan of the partition's index on both sides, and three or four round trips in which no row moves.
A rateless set reconciliation would need fewer round trips, but hashes each row several times and has no use as an audit.

## Followers keep the belief too

Comparing tells a new leader *which* rows are lacking. It cannot give back their bases, nor when each began to wait.
Without those the whole backlog is due at once, and raw: about a fifth of the model, eight minutes of link.

So every origin member runs the feeds, and the leader notes in the Raft log which rows it sent (24 bytes each).
The log gives the order for free: a note is applied after the version that it names. A row that changed again
before its note was applied loses its base on the followers, which happens only to the hottest rows.
The price is that each member, not only the leader, spends the memory and time of the feeds.

At first beliefs lived only in memory, on the guess that all three members rarely restart together. The lab's `origin-faults`
showed the price when they do: 38% of lookups were late or refused. Beliefs and bases are now in the origin's checkpoints, and replaying
the log, notes included, brings them up to date. A replayed row has no time of its own, so it is dated from the age of the region's frontier.

## The frontier does not depend on the order

A first sketch read the frontier off the head of the priority queue's oldest-first list. Then a bug in any policy could
leave a hole. The backlog now counts its rows by floor (`frontier.Floors`), and a policy can only be slow.
