# How much a leader may have in flight

**The problem.** In [the run of 23 million rows a second](where-the-time-goes.md), a tenth of all entries took over 760 ms from their proposal to their answer. The log, the wait to be applied and the applying came to 75 ms.

## Where the time was

These are the leaders with the slowest entries from 60 to 90 s, by their own histograms.

| node | cores stolen; idle | mean entry, ms | of which log; wait to be applied; applying |
|---|---|---|---|
| `origin-115` | 2.3; 1.7 | 2,157 | 4; 21; 14 |
| `origin-38` | 0.3; 1.7 | 1,866 | 15; 44; 30 |
| `origin-124` | 0.3; 2.0 | 1,793 | 10; 28; 20 |

Those means count jobs, so a few large ones could have hidden in them. None did: on these nodes no job took over a second, and most entries took one to four. So the entries were waiting for a follower.

A leader had at most two appends of 2 MB in flight to each. A group takes 12 MB a second, so it falls behind for good once a round trip takes a third of a second. The most robbed follower took in 79 MB a second of about 110, and had two idle cores.
Followers that fell behind then left the log, which caused the 128 snapshots. **The round trips were not measured,** so this limit fits the records but is not proved by them. A TCP connection that carries less would look the same.

## The options

The test gives both followers a delay of 250 ms, in the simulation, and proposes 25 or 33 MB a second for a little over a second.

| in flight | slowest entry | verdict |
|---|---|---|
| 2 appends of 2 MB | 3.5 and 3.9 s | As it was |
| 32 appends, up to 16 MB | under 0.5 s | Lost. The simulation lets messages overtake each other, and each one that does has all behind it sent again. A leader then read its log 1,556 times in `TestALeaderInALargeClusterFeedsALaggingFollowerFromMemory`, which allows 10 |
| 8 appends of 2 MB | under 0.5 s | Lost, with 1,812 reads. Keeping entries in memory until they are acknowledged left 72 |
| **2 appends of 8 MB** | under 0.75 s | Chosen. Nothing changes for a group that keeps up |

TCP keeps its order, so the two that lost might have been sound, and they would save up to one round trip.

**Its cost.** A leader whose follower has left its cache reads up to 8 MB from the disk at a time while its node waits, and read 2. A follower that is stuck holds up to 16 MB of its leader's memory for each group, and held 4.
**We missed the largest cost:** Raft repeats a probe with all its entries, and at 8 MB [the copies stalled groups](bugs/1160-probes-fill-the-connection.md) in the next run.

## One snapshot at a time

`origin-49` fetched five snapshots at once, in 25 to 58 s each, though a group had only 100 MB. Its leaders' logs had moved on by then, and it fetched one group four times.
A node that is sick, on trial or has shed a group now fetches one at a time. Any other still fetches all at once, so an empty node joins as quickly as before. Only the simulation has shown this.

Leaders still send as much to a sick follower that they do not need as to one that they do. Favouring the second was not built.

## The first seconds

On separate machines, publishes were slow for the first 20 s at the full rate. These are medians of the 128 nodes.

| seconds | the kernel's cores, in Freshet | a write to the log, ms | an entry, ms | disk in use, GB |
|---|---|---|---|---|
| 5 to 10 | 1.7 | 29 | 467 | 2.2 |
| 20 to 25 | 1.6 | 76 | 824 | 5.0 |
| 25 to 30 | 1.1 | 56 | 1,418 | 5.6 |
| 35 to 40 | 0.7 | 13 | 772 | 5.6 |
| 90 to 95 | 0.6 | 5 | 66 | 5.6 |

The log reuses its segments only once it has its full length, which took 25 s. Until then every write goes to new blocks, and the heap grew by 1 GB of new pages meanwhile. The records cannot tell those two apart.
Slower writes make longer round trips, so the limit above then bound the median group too. What had queued took another 25 s to clear.

**A wrong guess** was that `auto`'s exact rows were the cause. It chose a grid after 2.4 s.
On four cores of one machine, with 190,000 rows a second, that start cost the origin up to a third more CPU for about 6 s. The p99 was 116 ms in a run of 13 s, and 21 ms at 110,000 rows a second. A run of 25 s had 1.7 s, but its cores were 87% busy and an audit fell into it.
**So one machine did not reproduce the slow start.** Writing the log's segments before they are needed was not tried.
