# Relays log coded blocks, and plain hosts write nothing

**The problem.** Every relay and host rewrote a partition whenever half its bytes had changed: 135 times its rows a day, on 21 hosts for each shard.
The target was a tenth of that, which is 283 copies of a shard a day. And a region that loses power must come back in at most 1.25 times the time, and the bytes, that it took.

Plain hosts were the easy part. No promise rests on their disks, and their relays are a local network away, so they now save only at a clean stop.
The choice was what the two relays should do. We built both ways.

`region-power-loss` at 32 MB and speed 10, with 21 hosts on one shard. Writes are the kernel's count. Each figure is one run, most of them on a machine that was busy with other work.

| | a relay's writes, in copies a day | the shard's | all ready after | bytes across meanwhile |
|---|---|---|---|---|
| `5d53c00` | 145, 142, 131; a host 152, 150, 142 | 3,000 to 3,200 for 21 hosts | 501, 520, 456 s | 6.3, 6.6, 5.7 MB |
| relays keep checkpoints as before (62ba1a4) | 141 | 281 | 467 s | 5.8 MB |
| the same with `auto` | 306 | **612** | 337 s | 4.2 MB |
| **relays log coded blocks** | 105, 99, 115 | 198 to 231 | 403, 437, 390 s | 5.0, 5.5, 5.0 MB |
| the same with `auto` | 108, 123 | 216, 247 | 142, 143 s | 1.6, 1.7 MB |

Checkpoints alone meet the target with exact rows, with nothing to spare, and miss it with `auto`, where 2.7 times as many rows arrive.
A log follows the link's bytes, which the budget fixes. It also keeps the bases, so only the last seconds cross again.

**What the log costs** is a slower start and some 700 lines. In `BenchmarkRelayStart` a relay needs 1.4 µs of CPU for each row that it holds to load checkpoints alone.
With a log that is 2.4 on average, and 3.4 with `auto`: for 490 million rows on 32 cores, 37 and 52 s. Its disk also needs room for 1.7 times its rows, and not 1.1.
A checkpoint is due when the log is half the rows' size. At the whole size a relay would write about a third less, and replay twice as much. We did not measure that.

## A block needs its bases, and a checkpoint is fuzzy

A block decodes whole or not at all, against the very rows that it met. A checkpoint is written while rows change, so no block from that time can be replayed on it.

| option | verdict |
|---|---|
| Stop applying while a partition is saved | A disk would hold up rows. |
| Keep the old value of each row that changes ahead of the scan | Memory that grows with a slow disk, and another test in the hottest loop. |
| **Log plain rows until the checkpoint is on disk** | Chosen. Replaying them makes the checkpoint exact. Only one partition is being saved at a time. |

## Only two kinds of change are logged

Mends, drops, an override's versions, refills and repairs each change rows in their own way. A record for each would be five more things to replay correctly, in code that seldom runs.
Instead a batch must account for every byte that the partition has counted as written. If it cannot, the log ends there, and a checkpoint is due.
That also covers whatever way of changing rows is added next. A disk that fails or falls behind ends the log in the same way.

The log names its checkpoint by that file's last checksum. Without that, the simulation's restore of old checkpoints beside new logs gives a frontier with a hole in it.
Checkpoints kept their format, so an earlier release still reads them, and ignores the logs.

## A host's tombstones

Tombstones went only below a saved frontier, and a plain host no longer has one. The rule protects a checkpoint that is being written: it must not miss a delete above the frontier that it claims.
A host saves only after its feeds have stopped, at a frontier above every tombstone that it has dropped. So it drops them by age alone.
The file of its last stop is only an old disk, which was always allowed. The host removes it once it is out of date, or a dropped table would stay on its disk for ever.

## Filling nineteen hosts

A fill used to be a comparison that found every row missing, from both relays at once. `BenchmarkFill`, at 768 MB with TLS on a virtual machine of 8 cores, one run each:

| for each row of each host | `5d53c00` | now |
|---|---|---|
| bytes | 533 | 266 |
| the relays' CPU, filling one host; four | 7.9; 8.5 µs | 2.3; 2.3 µs |
| the host's CPU | 5.1; 5.7 µs | 3.3; 3.2 µs |
| a relay's memory over its rows, after four | 2.06 | 1.23 |
| time, for one host; four | 10.5; 26 s | 4.5; 10 s |

We first meant the fill to replace the comparison. That needed new arguments about horizons, empty tables and a second sender. Running it just ahead of the comparison needs none, since
the comparison still checks all of it. And "the rows above the receiver's ceiling" suits an empty host and an old disk alike, with no threshold.

**A wrong guess.** We expected 0.6 µs on the relays. The profile is flat: scheduling, cache misses, checksums, copies and the cipher, over the fill and the second relay's comparison.
Messages four times as large gained nothing (1.7 to 1.9 µs against 1.8 to 1.9), so they stayed small, and so did the time under a relay's lock.

Two waits would have come one after the other. A host asked for its frontier to be hurried only once it had caught up, so now the relay asks as soon as it imports.
And a host that waited to be restored took rows from both relays. It now turns to the second only once the first is restored.

## At 125 GB

The time on the link does not depend on the size, since the budget grows with the model. The cards do not grow. These are worked out for disks that read 2 GB a second.

| | `5d53c00` | now |
|---|---|---|
| reading the disks | 68 s | 85 s, with the logs |
| the frontier passes the start | 490 s | 410 s |
| meanwhile, 19 hosts are filled through two cards of 25 Gbit/s | | 470 s: 21 Tbit, beside about 5 Gbit/s of changes |
| all are ready after | 560 s | 555 s |

We checked the third line with `slow-card` on both relays at 60 budgets, which is what 25 Gbit/s is to such a shard, from the moment that the power came back.
The last host logged that it was ready 477 and 500 model seconds after the relays started, in two runs. The slower makes 585 s, or 1.05 times.

**What is worse than before.**

- With `auto` the cards are the limit, so the region is ready after the same 585 s. With a checkpoint on every host it would be about 405. Only more relays or faster cards shorten that.
- That fill takes about 20 cores on each relay. With fewer, it takes longer.
- One host that crashes used to read its own disk in a minute or two. By `BenchmarkFill` it now needs about 12 minutes, since one core of each relay sends to it.

**Not measured:** the lookups of a relay while it fills a host. Two runs at 64 MB side by side were void, as their machine could not keep up even before the fault.
