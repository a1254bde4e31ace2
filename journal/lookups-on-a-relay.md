# Lookups on a host that also imports

**The problem.** The p99 of lookups on a relay that serves may be 1.5 times a plain host's, with 21 hosts on the shard and 100,000 rows a second entering.
**We have not been able to show that it is.** What follows is what we changed, why, and what the measurements can bear.

## What we changed

**Decoding and comparing run under the read lock** ([`prepare.go`](../internal/feeding/feed/prepare.go)). Hosts now get the origin's blocks whole, of up to a thousand rows, and
a comparison with the origin scans 16,000 rows for each message. A lookup touches nearly every partition, so at 100,000 rows a second one in ten would have met a write lock.
Only the writing is left under it, which is about a quarter of the work. If the table was written in between, the work is done again.
We did not copy the bases out and decode under no lock at all. That costs a copy of each, and gains only when another writer is waiting.

**Rows that a budget has paced are not paced again.** A host [rests](chores-beside-lookups.md) after 150 µs of work at first, and takes a minute to work up to a whole core.
A relay's log holds a few seconds of blocks. So after any rise in load, all of a shard's hosts could fall off it together, and each be sent raw rows. On a relay, the
same rests would leave the link idle. Now only catch-ups, comparisons and checkpoints inside a region are followed by a rest.

**Senders leave a core to lookups.** One block wakes 20 senders, and Go does not look at the network until it has run them all. While lookups arrive, senders
now take turns on all cores but one. A sender gives up its turn before it waits for a slow host.

## What we measured

`freshet-lab serve --parts importing` gives a relay and a plain host the same two cores in turn. We had one virtual machine of eight cores, and a busy neighbour:
it waited for a real core 2 to 57% as long as it ran, and a *quiet* host's p99 was 2 to 11 ms where it used to be 0.5. That hides any delay of a millisecond.
The figures are the relay's p99 over the plain host's, with TLS, from two rounds of 3 s.

| | a link with room | a full link | that, with one relay down |
|---|---|---|---|
| 21 hosts, 35,000 to 50,000 rows a second: senders all at once | 1.55 | 1.67 | 1.93 |
| senders in turn, two runs | 1.21, 0.99 | 1.44, 1.11 | void, 0.98 |
| 10 hosts, 80,000 to 160,000 rows a second: all at once | 0.77 | 0.87 | 1.01 |
| in turn; and one round with 1 GB | 1.61; 2.85 | 1.14; 0.98 | 1.25; 1.46 |
| 21 hosts, asked for 100,000 rows a second: all at once | 1.40 | 2.46 | 5.96 |
| in turn | 1.15 | 2.64 | 2.32 |

Taking turns was better in most cases with 21 hosts and in none with 10. The same comparison between two *quiet* nodes gave 0.6 to 2.0, so this is weak evidence.
We kept it for the reasoning, and for the last line.

In the last two lines the other 20 hosts had too few cores to keep up, and the origin took only 45,000 rows a second with room on the link. So they show a relay whose hosts have fallen behind.
It then used up to 1.8 of its two cores, and up to 2.3 times its rows in memory, for the hosts' backlogs. **The real case needs a quiet machine of about 16 cores.**

**What failed.** We kept the cores from sleeping with loops of the lowest priority, hoping for quicker wake-ups. The p99 went to 100 ms and more. That is the void run.
Our first runs would have measured nothing: the benchmark's rows were noise, which crosses raw and needs no decoding.
