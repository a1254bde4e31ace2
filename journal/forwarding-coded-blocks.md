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

`RegionCPU` has TLS, folders on a disk, and 100,000 to 120,000 rows a second. It ran on a virtual machine of 8 cores whose speed wandered: the same decoder took 1.1 µs a row
in one profile and 1.8 in another. The first three lines ran in turn within seven minutes. The last two are from an earlier form of the benchmark, before relays kept a redo log, and have both precisions.

| µs for each row that enters | both relays | each host adds | a plain host |
|---|---|---|---|
| 5d53c00 | 9.6 | 0.62 | 2.8 |
| **Coded blocks** (0be658c), exact | 8.6, 8.2 | 0.38, 0.52 | 2.5, 2.6 |
| the same, `auto` | 7.7, 7.7 | 0.33, 0.32 | 2.6, 2.7 |
| Raw rows, from one shared feed (bce33af) | 11.6, 11.1 | 0.56, 0.49 | 2.0, 1.9 |
| Coded blocks (daa3492 and just after) | 8.2 to 9.1 | 0.08 to 0.25 | 2.4 to 2.6 |
| The target | 3 | | 2 |

Over all other runs, 5d53c00's relays took 7.8 to 10.0, and those with coded blocks and a redo log 6.4 to 9.9.

**The relays' target is missed by a factor of two or more.** In the calmest profile one relay took 3.0 µs: 1.5 to decode and apply, 0.5 for its log and checkpoints, 0.2 each to read, to send,
to tick and to schedule, and the rest for garbage. Two decodings alone use up the target. Ticks and pings would weigh less at a million rows a second, but 8 cores could not publish even 240,000.
Some of those other runs also held comparisons, because a relay was wrongly found sick at the end of the load. The benchmark now warms up for longer.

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

A session has since learned to [forward beside its backlog](catching-up-under-load.md).

A session forwards once its backlog is empty. If the card has room for the coded stream but not the raw one, sessions that share a connection evenly never get there: each sends raw rows
a little more slowly than they arrive. So a connection gives eight times the turns to one such session until it has caught up, and then to the next.
Our first test of this passed without the rule. Its model had 600 rows, and so short a backlog emptied by chance. With 4,000 it fails without the rule, and passes with it.

## What we got wrong

- A session first stopped forwarding whenever its backlog had any row, since a block might need it as a base. Each row that a comparison found would then have doubled the wait before
  the next try, and kept a host on raw rows throughout. Now such a row is sent raw between blocks, and only a block that does fail ends the run.
- We expected the relays' bookkeeping to be what kept them above 3 µs. Removing it saved about 3 µs of 11, since the second relay now decodes too.
- Each host's turn took the partition's write lock: twenty times for each block, on a node that also answers lookups. A turn that only forwards now takes the read lock.
- We found what each host adds from two runs, one after the other. The machine drifted by more than the difference, and some answers were negative. The benchmark now runs two regions side by side.
  So we do not know what letting blocks gather for 4 ms between writes is worth: one run gave 0.25 µs for each host without it, and one 0.13 with it.

2,000 seeds of the simulation pass with forwarding. Four planted bugs in it are caught.

**Not done.** A host of an older release is sent raw rows from a feed of its own, which costs its relay more than the shared feed did, until it is upgraded. Dense layers are still queued for each receiver.
No run has had a real card at its limit.

## On a quiet machine

`RegionCPU` with `-size 224 -speed 100`, which is 175,000 rows a second, on 32 cores with nothing else on them. Old and new took turns. The new code lacks [two later savings](waking-up.md), 9a93780 and 248db03.

| µs for each row that enters | both relays | each host adds | a plain host |
|---|---|---|---|
| 5d53c00 | 10.24, 9.98, 10.10 | 0.79, 0.81, 0.80 | 2.82, 2.84, 2.89 |
| coded blocks, exact | 7.23, 7.77, 7.60 | 0.51, 0.50, 0.56 | 2.41, 2.51, 2.45 |
| `auto` | 7.53, 6.71, 7.38 | 0.46, 0.42, 0.41 | 2.64, 2.37, 2.54 |

The relays take a quarter less than they did, and a host an eighth less. Both targets are missed, so a busy neighbour was not the reason.
