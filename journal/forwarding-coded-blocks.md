# A relay forwards the blocks that it imports

**The problem.** A relay decoded each block, and sent its rows raw to every host. With `auto`, 2.7 times as many rows enter a region, and a coded one is a fifth of a raw one.
A relay that stands in for its sibling would then send 41 Gbit/s through a card of 25.

`RegionBytes` in `bench` has 19 plain hosts, and kills one relay. One run each, at 64 MB and speed 30, worked out for a shard of 125 GB with Ethernet's framing:

| Gbit/s that the other relay sends | exact | `auto` | relays that a shard needs, to stay under 16 with one down |
|---|---|---|---|
| 5d53c00 | 16.0 | has no grids | |
| Raw rows, from one shared feed (bce33af) | 15.8 | 41.4 | 4, by division |
| **Coded blocks, byte for byte** (daa3492) | 8.2 | 8.0 | 2 |

With forwarding the figure no longer depends on the precision. It is the link's budget, over the shards, times the hosts.

CPU_TABLE

Raw rows are the cheaper for a plain host, by about half a microsecond. But they need twice the relays, each of which writes to disk, and the relays' logs would be five times the size.

## A guess, and a receipt

A block decodes only against the bases that the relay had. A receiver that has caught up has them, unless it has a second sender, is ahead of this one, has a flipped bit, or has rows
that the comparison has yet to reach. We looked at three ways to live with that, and built only the last.

1. **End the session when a block fails,** as a relay does with the origin. A new comparison reads the whole partition, and a host with two senders would fail again at once, for ever.
2. **Promise the frontier as blocks are sent, and take it back** when one fails. The receiver must then ignore promises for a while, and both ends must agree on when that ends.
3. **A block counts for nothing until the receiver acknowledges it.** Nothing is ever taken back. If a block fails, or the receiver falls off the end of the log, the rows of all
   unacknowledged blocks go into the session's backlog. It costs one more round trip inside the region for each move of the frontier, and the log keeps each block's keys.

Since a wrong guess is harmless, a session forwards from its first moment, and through audits. That matters after a failover, when every host compares at once.

## Catching up is not automatic

A session forwards once its backlog is empty. If the card has room for the coded stream but not the raw one, sessions that share a connection evenly never get there: each sends raw rows
a little more slowly than they arrive. So a connection gives eight times the turns to one such session until it has caught up, and then to the next.
Our first test of this passed without the rule. Its model had 600 rows, and so short a backlog emptied by chance. With 4,000 it fails without the rule, and passes with it.

## What we got wrong

- A session first stopped forwarding whenever its backlog had any row, since a block might need it as a base. Each row that a comparison found would then have doubled the wait before
  the next try, and kept a host on raw rows throughout. Now such a row is sent raw between blocks, and only a block that does fail ends the run.
- We expected the relays' bookkeeping to be what kept them above 3 µs. It was about a third. Both relays decode, and decoding and applying a row takes each of them 1.4 µs.
- Each host's turn took the partition's write lock: twenty times for each block, on a node that also answers lookups. A turn that only forwards now takes the read lock.
- A write to each host for each block cost 0.25 µs for each row and host. Letting blocks gather for 4 ms gave 0.06 and 0.13 in two trials, but these differences are close to the noise.

2,000 seeds of the simulation pass with forwarding. Four planted bugs in it are caught.

**Not done.** A host of an older release is sent raw rows from a feed of its own, which costs its relay more than the shared feed did, until it is upgraded. Dense layers are still queued for each receiver.
No run has had a real card at its limit.
