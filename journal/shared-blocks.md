# Coding a block once for all regions

## The problem

Under `auto` a link has room for nearly every write, so backlogs are nearly empty. Yet each write was recorded, measured, queued,
taken off, coded and noted once for each region, and recorded and forgotten again for each region on both followers.
By `perf`, at 158,000 rows a second, that was 20 of the origin's 37 µs a row. All four regions got the same bytes.

## Options

| | leader | followers | outcome |
|---|---|---|---|
| Code at the commit, for regions with no backlog | one block for each commit and table | unchanged | A spike: 27.7 → 12.4 µs. Its first version queued blocks by bytes and starved `Progress`, and 12 of 12 hosts refused. Repaired, it still raised `total_error` from 8.2e-6 to 11.1e-6 through a failover. A coded block cannot be taken back, so nothing overtakes it, and a cut loses its bases |
| Followers keep no feeds | unchanged | free | A spike: every host refused after a failover |
| Followers keep none while a region lacks under 1% of the rows (`lazy`) | no notes | free | A spike: 36.7 → 27.7 µs. It gives up the bases of that 1%, and of all that changes until a note says otherwise. It also failed a test; see below |
| Split each block by row: shared if no region has the row pending | a search in each backlog for each row | needs lists | Not built. New changes would overtake a late region's backlog, which would drain at the link's slack alone. In a backlog hot rows merge, which frees far more |
| **A short log of changes with their old values, coded when the first region asks** | one copy and one coding | one copy | Built |

The log is a way to put off `Feed.record`, and nearly always never to do it. Everything else follows from that:

- **Falling back loses nothing.** A late region, an ended session, an audit, a drop, an override and a checkpoint all replay the
  unsent changes through `record`, with their bases and floors. No other code knows of the log.
- **Followers use the same log,** and code nothing. A note has one version for each region, in place of 24 bytes for each row.
- **Blocks grow with load,** as before, since they are cut when a link asks. Two changes of a row merge without a search:
  if the replaced version is above the batch's floor, the row is in the batch already.
- **The floor** is that of the oldest change of the oldest batch that is not wholly sent. `Progress` goes beside the blocks at each ping.
- **The age limit** is 1/200 of the target, and at least 100 ms. A follower waits 2 s for a note.
- **Blocks are cut for the thinnest link that shares them,** down to 4 KB, and a link that is thinner still falls back. At first they were cut
  for whichever link asked first. Then 64 KB for a gigabit link blocked one of 100 kbit/s for half a minute, and `freshet explain` got no answer.
  That rule then hid a second fault. A block's rows were counted by the size of the block before, so in large batches many came out at over twice a turn,
  and their own link refused them: at 49,000 rows a second in 6 partitions only 46% of rows were shared. A longer average, and coding such a block again, gave 99.9%.
- **Each partition rejoins by itself,** in the turn that empties its backlog.

It is for the origin only. A relay that feeds another region in a mesh gets versions out of order, which breaks the test for merging.

## Why `lazy` sent a relay backward

It did not. `TestOneWitnessStopsItsOwnRegionAndNoOther` restored the origin, ran for exactly 2 s, and then wiped every node that knew of
the lost publishes. It took for granted that the relay had been recorded as a witness by then. But a simulated crash resets
a connection only by chance, and otherwise the relay notices after its timeout, which is also 2 s. `lazy` wrote a note at every step,
each note draws a random number, and so the draw changed. With no witness and no disk, nothing could have known.

The same test, after discarding 0 to 59 random numbers:

| | the relay had connected, and was recorded | it had not connected |
|---|---|---|
| `8be687e0` | 45 runs, none failed | 15 runs, **all failed** |
| with `lazy` | 37 runs, none failed | 23 runs, all failed |

## Gain

`direct --size 128MB --speed 20 --warm-up 11m --measure 7m`, on 16 cores, `cb719857` and this change alone, in turn. The first
run of `cb719857` had to wait for its cores, and is void (111 µs, 0.73 s; exact 82.9 µs, 23.0 s).

| | before | after |
|---|---|---|
| `auto`: origin µs a row | 90.3, 91.0 | 66.2, 66.6, 65.8 |
| mean staleness, s | 0.136, 0.134 | 0.095, 0.130, 0.115 |
| `total_error`, 1e-6 | 4.66, 4.46 | 4.50, 4.50, 4.12 |
| rows in shared blocks | | 99.8% |
| exact: origin µs a row | 76.6, 71.4 | 74.5, 76.5, 73.4 |
| mean staleness, s | 21.6, 21.6 | 21.4, 21.8, 21.6 |

At 20,000 rows a second most of what is left is the fixed cost of entries, frames and timers.

A wrong guess: that `auto` would have to leave more of the link spare. At 93 to 95% of the budget it shares 99.8% of rows, so it is unchanged.

`BenchmarkFollower` in `exporter` puts a follower's whole commit at 0.66 to 0.75 µs a row, of which the log is under a tenth.
Recording rows and applying notes alone used to take 2.6 µs on each.

## Work that it was not tuned on

`auto`, 32 MB at speed 20, two regions, 6 partitions, one run each on 4 cores. The first two rows ran beside an idle-priority job,
so their times are rough. "Before" is `82c9e8b3`. No run had a violation.

| workload | rows shared | mean s: before, after | `total_error`, 1e-6 | origin µs a row |
|---|---|---|---|---|
| 26 tables of 16, 64 and 128 weights | 96.6% | 1.91, 1.47 | 32.6, 34.6 | 69, 59 |
| `mixed`: every format, deletes, layers | 90.9% | 0.48, 0.52 | 5,941, 6,040 | 192, 176 |
| `trending` | 96.5% | not compared | | |
| `no-skew` | 100% | not compared | | |
| a mesh, in 12 partitions; the origin's rows only | 100% | 0.40, 0.40 | 2.72, 2.75 | 127, 127 |
| `quickupdate` | 73% | **1.41, 1.76** | 75.3, 76.4 | 60, 59 |

The last four rows also have the new backlog. `quickupdate` fills 98% of its link, so the age limit was suspected of its higher mean.
But a third of that limit shared only 22% of rows, and gave 1.82 s. So the limit stays, and the cause is not known.

`cost-faults` with every time cut to a third, 64 MB, two regions and 30,000 rows a second: no other host dropped out. Europe was ready 11 s
after its cut, and on shared blocks after 22 s, which is 1.1 bounds. It was not run at full size.

`TestFaultsWhileRegionsShareBlocks` passed 2,000 seeds at `6e3fabbc`.

## What is left, and what was not worth changing

`cost --precision auto --size 1GB --speed 70` at `6e3fabbc`, for 40 s on 32 cores, was **void**: the cores were 89% busy, and took 402,000 of 540,000 rows a second.
Even so 84% of rows were shared. The origin took 21.9 µs a row, each relay 3.6, each host 2.9 and the lab 7.7. So the twelve regional nodes
take over half of that machine, and a million rows a second would need about 70 cores. Five other runs were cut short by a time limit that was set too low.

Profiles at 49,000 and 99,000 rows a second, with one region, show nothing large in `exporter` or `replica`:

| | decoding or coding | applying | the rest |
|---|---|---|---|
| origin | 7 to 10% | 11% | system calls 31%, mostly Raft's and gRPC's; the scheduler and monitor thread 13% |
| relay | 23% | 7% | system calls 35%; saving seals 6%; ticks 5%; allocation 3% |
| host | 46% | 10% | system calls 21%; allocation 3% |

`replica`'s own part of receiving is about 1%. Letting shared blocks gather for a few milliseconds was not built: a batch already has 300 to 400 rows at that rate.

## Tests replaced

- `TestOneWitnessStopsItsOwnRegionAndNoOther` now waits until the witness is in the log, and fails if that takes over 3 s. It ran for 2 s and did not look.
  It wipes the relay in the very step after the record, which is sooner than before. Its checks are unchanged.
