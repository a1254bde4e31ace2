# A quiet node pays for waking up

**The problem.** `direct --size 128MB --speed 20` publishes 19,700 rows a second, and a row costs the origin 77 µs. That is three times what it costs at a high rate. The target was 30.

`perf` on three origin nodes at 5,000 rows a second, on four cores:

| Go's scheduler | its monitor thread | Raft's sockets and messages | the log and its fsync | the collector | applying rows | sending them |
|---|---|---|---|---|---|---|
| 15% | 13% | 16% | 9% | 7%, and 16% on a relay | 7% | 7% |

A quarter of all samples were in the kernel's switch from one thread to another.

## What was kept

| change | its own gain |
|---|---|
| **An origin node's sleeps may end 1 ms late** (38cb02bd). The monitor thread sleeps 20 µs at a time, and the kernel's timer slack stretches that. | 140.8 to 134.6 µs in one run each, while the lab's own CPU, which did not change, rose by 13%. The thread's share fell from 13% to 8%. |
| **Loops tick together** (2306750d). Each of twenty had its own phase. | 134.6 to 128.7 µs, while the lab's fell by 8%. So it is **not shown**. It was kept because it adds no wake-up and little code. |
| **The collector runs every 4 s,** where the limit on garbage allows (4cc29716). A node got only what it made in half a second, so even an idle one collected twice a second. | From 7% of an origin's profile to under 4%. Hosts got only this change and the last. |

Together with [the changes to the log](what-the-log-costs.md), on 16 quiet cores, old and new in turn. The runs had `--warm-up 10m --measure 6m`, and the machine's host was busy during the first pair.

| µs a row | 1b272446 | ded54034 |
|---|---|---|
| origin | 78.0, 71.8, 74.6 | 69.8, 58.6, 60.5 |
| each relay | 17.3, 17.2, 17.0 | 14.3, 12.6, 12.8 |
| each host | 12.2, 12.7, 12.5 | 9.5, 8.3, 8.4 |
| mean staleness, s | 21.6, 20.9, 20.6 | 20.9, 20.5, 20.4 |
| a publish's p99, ms | 98, 35, 42 | 112, 21, 20 |

**These changes miss the target.** They cost memory too: an origin node may now hold 64 MB of garbage in place of 32, and one of 512 MB grew by 35 to 55 MB.

## What failed

- **Slack for the monitor thread alone** (8bc1653e), so that hosts could have it too. A thread can set only its own slack, so every thread took it, and all that can run goroutines gave it back.
  But the monitor starts threads itself, and they inherit its slack: one or two of nine, in each of six starts. Go's scheduler sleeps 3 µs before it steals work, and a millisecond there would be in a lookup's way.
  So only origin nodes have it. It needs a build without cgo, as `make build` makes. The lab now builds that too.
- **Letting an origin's blocks gather for 4 ms** (57d34189), as a relay's do. At 118,000 rows a second the origin took 13.9 µs against 13.5, and a relay 3.2 against 3.1.
  We guess that the lab's publishes come in bursts which already share frames.
- **We expected raw system calls on Raft's sockets to pay,** as they did [on relays](waking-up.md). They were not built: each entry has an fsync, which wakes the monitor anyway.

## What is left

An entry still costs three fsyncs and eight messages, each with a wake-up or two. Half of the messages only tell of a commit. Dropping those [saved 7%](other-designs-for-a-rows-cpu.md) once,
but recoveries now go by what a follower knows to be committed, so we left them. Waiting a millisecond before each fsync would merge a burst's entries, and would slow every trainer that publishes one batch at a time. Neither was measured again.
