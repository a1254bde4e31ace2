# Separate machines

[docs/separate-machines.md](../docs/separate-machines.md) has the commands and the results.

## One budget, many counters

On one machine a site has a router, and a link has one counter. On real machines each sender has its own, and its own clock.

| option | verdict |
|---|---|
| route each site through a gateway | one counter and one clock, but a machine more for each site, and a network that lets it forward; not built |
| add up each machine's busiest window | needs no clocks, but accuses senders that take turns, as leaders do; not built |
| add up readings, and widen each sum by the clocks' error | chosen |

The check already took a reading to date from an interval, so the error only widens that interval. On a link with 24 senders:

| clock error | at least | best estimate | at most |
|---|---|---|---|
| none | 0.9919 | 0.9921 | 0.9941 |
| 50 ms | 0.9911 | 0.9921 | 1.0018 |

Freshet runs within 1% of its budget, so with clocks good to 50 ms the records cannot quite prove that it stayed under. The report gives both numbers.

## Why the origin does not scale linearly

A flood's batches had 4,096 rows at every size, and a batch becomes one Raft entry in each group.
Origin nodes were 66 to 83% busy at every size, and the floods' machines at most 32%.

| nodes | groups | rows in an entry | origin CPU for a row, all three copies | 5.3 µs + 380 µs an entry |
|---|---|---|---|---|
| 3 | 6 | 683 | 5.6, 6.3 µs | 5.9 |
| 6 | 12 | 341 | 6.7 µs | 6.4 |
| 12 | 24 | 171 | 7.7 µs | 7.5 |
| 24 | 48 | 85 | 9.8 µs | 9.8 |

The last column was fitted to the first and last rows. Nodes and groups grew together there, so entries and groups were told apart on three nodes
of one busy machine, with folders in memory:

| groups | batch | rows in an entry | CPU for a row, each run |
|---|---|---|---|
| 6 | 4,096 | 683 | 7.7, 6.8 µs |
| 48 | 32,768 | 683 | 5.7, 7.5 µs |
| 48 | 4,096 | 85 | 9.7, 9.0 µs |
| 6 | 512 | 85 | 12.5, 14.8 µs |

The cost follows the size of an entry more than the number of groups. [Part of it has since been removed](sharing-appends.md). The options seen then:

- **Larger batches** need no change, and a trainer that publishes millions of rows a second has them. They were not tried on 24 machines,
  and they may cost the 100 ms.
- **Joining queued batches in the client** would suit trainers with small batches. But an entry has one version and holds a row once, and a retry
  must be the same entry. It was not built.

Two earlier runs, on 12 and 24 machines, published nothing: the network had lost the paths between some machines, and a first start needs every origin node.
A third, on the same machines, was not collected, and one with a group for each of 24 nodes was stopped to save machine time.

## A host that falls behind does not recover

In the rehearsal each host had one core for its tunnel, about 200,000 rows looked up a second, and eight slices' scans. One began to grow by
70 MB a second, from 1.15 GB to 2.75 GB in 20 s, while it used only 0.6 of a core. Its relays heard nothing from it for 4 s and dropped it.
Its twin got its readers, and was dropped 9 s later. The records end about 10 s after that, with both still growing.

The growth is about the rate of its answers, so they were probably queued behind a slow network; no profile was taken. A host did not limit the lookups
that it had in progress. [It does now](a-host-under-overload.md).

## The 20 GB run failed on its own instruments

We sized the slices from a rehearsal in which they were 0.13 s late, with a tenth of the rows and the same rate. With a heap of 13 to 19 GB they stalled for up to 2.9 s,
against the lab's limit of 2. Their five cores were full in bursts, probably the collector's, and the tunnels took one. The first slice passed the limit within 20 minutes.
We let the run go on, since lateness hides no wrong answer and there was no machine time for a second. We did not raise the limit.
A slice's memory grows all through a run, and we added swap on the way. The faults were moved 12 minutes earlier than first planned, before the run, to fit the time that we had.
Once [the cause was removed](a-slice-that-keeps-time.md), a second run passed with the same limits, and with no missed probe.
