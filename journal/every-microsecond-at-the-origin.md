# Every microsecond at the origin

**The problem.** After [one pass](one-pass-at-the-origin.md), a row cost the origin 0.95 of the reference's CPU with `auto`, and 0.9 with exact rows. The targets were 0.7 and 0.85.
Those figures came from small runs, and nobody had profiled the real nodes at the real rate.

## Where it went

`perf record -g` on all three nodes of `cost --size 1GB --speed 48 --copies 2 --real-read-rate 50000`, which is 369,000 rows a second to four regions, for 12 s.
The machine had 32 cores (EPYC, AVX-512), and some other work. Each column is one run. L is the leader, F both followers, and the other lines fall on all three.

| µs a row | `auto`, dbe9fe4c | `auto`, 3066f5f1 | exact, dbe9fe4c | exact, 02b57a54 |
|---|---|---|---|---|
| L: gRPC, TLS, checks, merging, proposing | 1.1 | 1.3 | 1.1 | 1.1 |
| Raft, sending (mostly L) | 0.8 | 0.6 | 0.9 | 0.9 |
| Raft, receiving (mostly F) | 0.9 | 0.7 | 1.1 | 1.0 |
| the log | 2.1 | 1.0 | 1.8 | 1.1 |
| history's files | 0.9 | 0.6 | 0.7 | 0.4 |
| checkpoints | none due | none due | 1.6 | none due |
| applying, with backlogs | 2.0 | 2.0 | 5.5 | 5.1 |
| F: notes | 0.0 | 0.0 | 1.3 | 1.2 |
| L: choosing, coding, frames | 1.8 | 1.7 | 4.2 | 4.0 |
| L: links' sockets | 1.8 | 1.8 | 1.8 | 2.0 |
| collector | 0.8 | 0.4 | 2.0 | 1.2 |
| scheduler | 1.0 | 0.7 | 1.0 | 0.9 |
| reads, ticks, status, other | 1.2 | 0.8 | 1.0 | 0.9 |
| **all** | **14.4** | **11.6** | **24.0** | **19.8** |

Two things in it are not the product's. This machine gives free memory back to its host, so clearing a fresh page cost up to 5 µs: that is about 2 µs a row of the earlier columns,
and under 1 of the later ones, so the lines for files overstate the gain. And about 1 µs of the links' sockets is the lab's shaper, which sets a timer for each packet.

**We had guessed wrong about checksums and copies.** All checksums together were about 0.5 µs, and so was all copying outside the kernel. Each guards a step that no other does, so **their number has not fallen.**
Packing shortens what those of the log and the network read, and adds one of the fingerprint. What we had missed was garbage: by our estimate 1,800 bytes a row, half of it history's buffers.

## What was changed

| change | gain, µs a row | how we know |
|---|---|---|
| History's buffers are used again, however many are queued (3066f5f1) | about 0.4 | The collector fell from 0.8 to 0.4 with this and packing together |
| [Rounded values are packed](packed-entries.md) before they are replicated | 0.3 to 0.6 with `auto` | An estimate, from the stages that it shortens, less its own |
| A queue's chunks are named by number, and not by pointer (5c952e5e) | 0.8 with exact rows | The collector fell from 2.0 to 1.2 with this and the buffers |
| Rows are filed in batches of 32, whose queues are prefetched; a cohort's counts share a line | 0.3 | `scheduler.Put` went from 1.03 to 0.79, and `Pop` from 1.02 to 0.91 |
| A floor's count lies beside its copy | none | `Floors.Remove` stayed at about 0.3. It is now prefetched too, which was not measured by itself |
| History is written over the file that has just expired (7ad554a0) | not measured | In `crowd`, finding and freeing pages was 0.5 of history's 0.7 |
| A publish checks only its writer's last receipt; small parts are located once | see below | |

Writing over old history has one danger. After a loss of power, a new block's head may lie on old runs with good checksums, and would pass for a time in which no row changed. A reader now holds each run's version to its block's.

## Against the reference

`freshet-lab run cost --speed 24 --precision P --seed N --warm-up '45s real' --measure '45s real'`, in this order, on a quiet machine of 32 cores. The scenario's own 60 s each did not fit in the time that we had the machine.
`bc601766` also has the [longer beats](what-a-relay-spends.md) between sites, and lacks the last line above. No run that ended had a violation.

| commit | precision; seed | origin, µs a row | memory over the model | mean staleness, s | publish p99, ms | disk bytes a row: warm-up; measured | cores waited, s |
|---|---|---|---|---|---|---|---|
| `b66370e3` | `auto`; 9701 | cut off at 230 s | | | | | 2,759 |
| `bc601766` | `auto`; 9701 | 11.70 | 4.01 | 0.31 | 43 | 994; 1,406 | 156 |
| `b66370e3` | exact; 9702 | 27.42 | 4.83 | 26.1 | 56 | 1,811; 1,895 | 48 |
| `bc601766` | exact; 9702 | 21.98 | 4.86 | 26.0 | 48 | 1,577; 1,965 | 56 |
| `b66370e3` | `auto`; 9703 | 15.74 | 4.06 | 0.24 | 110 | 1,658; 1,654 | 178 |
| `bc601766` | `auto`; 9703 | 10.85 | 3.99 | 0.23 | 32 | 1,089; 1,409 | 2 |

**Exact rows take 0.80, and meet their target. With `auto` one pair gives 0.69, and the other run 0.74 of the same reference, so that target is not shown to be met.** The aims of 0.5 and 0.6 are far off.
The exact run's memory was 0.6% higher, in one pair.

Disk bytes are what the three processes wrote, less what their sockets sent. With `auto` they are about 1,230 over both halves, and under 1,450 even in the half with checkpoints. **With exact rows they are about 1,770.**

## On 24 machines, the cost is in the parts

Two nodes of a run at 3 million rows a second took 27.8 µs a row. It had 64 trainers that each published 50 times a second to 144 groups, so a part had 6.7 rows, where `crowd` has about 50.
Decoding, checking, judging, recording and answering parts took 8 to 9 µs, the trainers' sockets 2.1, and backlogs 4 while relays were behind. Raft's messages, the log and its syncs took only 2.9.
So what grows with a cluster is the number of parts, which is trainers times groups, and not the traffic between nodes.

Two of those costs were the ledger's. Each part hashed its writer's 64 receipts five times, for 0.4 µs a row. And small parts were located once together and again one by one, for 0.5.
Both are gone (b368ff13, 37cc5d12). Locating once took `BenchmarkApply` with parts of 6 rows from 1,053, 1,291 and 1,314 ns a row to 855, 1,200 and 1,177, in turns on busy cores.
With parts of 25 it showed no difference, and locating parts of 50 together was slower. The receipts' gain was not measured, and neither change has run on many machines.

One profile of `crowd --size 1GB --speed 200` at 02b57a54 gave 9.8 µs a row, where the full `crowd` had taken 11.3. That is another shape on another machine, so it shows only the direction. The floor is about 5.

## Not built

| idea | why not |
|---|---|
| Use the followers' frames again, which are a third of the garbage | A follower keeps them for 300 ms, so the pool would take memory that is now the collector's headroom. At equal memory we work it out at 0.1 to 0.35 µs, for a new way to damage an entry |
| Name rows in notes by the leader's slot | About 0.25 µs of an exact row, and nothing once the members have loaded their checkpoints at different times |
| Write checkpoints over old files | About 0.2 µs, and only for folders in memory. It needs an exchange of two names, which `disk.FS` lacks |
| Read the boot clock without a system call | 0.35 µs with small parts. Every proof of freshness rests on that clock |

## Next

- Have a publisher send the batches of one epoch as one part for each group. That attacks the 8 µs above, and nothing at the origin can.
- Exact rows still write 1,770 bytes. Notes are about 110 of them, and the rest is rows that do not compress.
- An exact row's backlogs are still 7 µs, in a flat profile of cache misses on structures that are small, but of which a node has hundreds.
