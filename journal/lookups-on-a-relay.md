# Lookups on a host that also imports

**The problem.** The p99 of lookups on a relay that serves may be 1.5 times a plain host's, with 21 hosts on the shard and 100,000 rows a second entering.
**It is not: on a full link it is about 2.7 times.** What follows is what we changed, why, and what the measurements can bear.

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

## On a quiet machine

Later we had 32 cores with nothing else on them, for 21 hosts at about 100,000 rows a second. Each figure is a run: the relay's p99 over the plain host's, and below it the relay's own in ms.

| | no writes | a link with room | a full link | that, with one relay down |
|---|---|---|---|---|
| as it was (047c05f), two rounds of 3 s | 1.16, 1.34, 1.18 | 2.89, 2.72, 2.25 | 2.32, 1.75, 2.52 | 2.58, 3.30, 2.45 |
| | | 20.4, 20.3, 17.0 | 8.3, 7.3, 7.7 | 11.9, 15.5, 8.2 |
| turns follow the number of cores, one round | 0.86, 1.28 | 2.18, 1.49 | 3.32, 2.93 | 2.97, 1.66 |
| | | 16.1, 19.7 | 7.8, 7.4 | 10.0, 9.2 |
| **importing takes turns too**, one round | 1.33, 1.05, 1.12 | 1.50, 1.33, 2.39 | 3.56, 2.74, 2.57 | 1.86, 1.32, 1.76 |
| | | 10.3, 9.9, 14.5 | 8.6, 6.0, 8.6 | 7.6, 5.9, 7.9 |

The first line is from another machine of the same kind. The 1.49 is from a turn in which the hypervisor held cores back, and the plain host's p99 doubled.

The number of turns was fixed when a relay started. Here it started on eight cores and was then moved to two, so its senders still ran seven at a time. We took that
for the cause, and fixing it changed little. Making the connections from the origin take turns as well cut the relay's p99 by about a third in two columns.
**It did nothing on a full link, which is production's case, and we do not know why.** The ratio there is no better than before, and may be worse.
We have not profiled it, nor tried a relay with more than two cores. The price is that a relay of two cores imports and forwards on one while lookups arrive. It kept pace.
