# Catching up under load

**The problem.** At [three million rows a second](three-million-rows.md), a feed inside a region that had left forwarding never got back, and its relay or host refused.
A connection carried 40,000 to 250,000 raw rows a second, while its shard changed by 770,000.

## The causes

We began with the design: a session had to empty its backlog before it forwarded, so it had to send raw rows faster than they changed.
But by arithmetic, a session with 32 turns to one should have managed that. The profiles, the code and a count of each connection's frames showed more.

| cause | how we knew | change |
|---|---|---|
| Every change to a row that is behind goes raw | the design | Blocks are forwarded beside the backlog; see below |
| One ignored row in a block ends forwarding for all | the code | The block's other rows are logged as a raw block |
| A sender queues for a core after each 64 KB, in line with 32 origin connections, and for a lock after each 16 KB | A relay with 8 million rows waiting spent 0.2 of its 3.1 cores on sending. That the queue was the reason is inferred | It keeps the core for 2 MB. After a second of backlog a turn is 20 ms of the connection, up to 128 KB |
| The receiver rests for a millisecond after each raw frame, to make way for lookups | 600 to 2,500 frames a second | No rests once live rows have taken a fifth of a core, nor after a frame with a forwarded block |
| A host that is behind takes from both relays. Each replaces the bases of the other's blocks | the code | It stays with the importer while that relay's sessions are catching up one by one |
| After a pause nearly every range differs, and was narrowed twice | about 40,000 digests for 4,096 ranges | Inside a site a range is listed whole, and a message has up to 2,048 rows. That took 6,000 to 7,000 digests |
| A restarted relay has its values verified while rows are pending, and each of those spoils a range | the code | It catches up first. An audit waits too |
| Recording measures how far a row has moved, which an order by age ignores | `order.changed` was 8% of that relay | It no longer does |

## Forwarding beside a backlog

A block cannot be decoded in part: one wrong base throws out all that follows. With skewed writes, nearly every block has a row that the receiver lacks.

| option | |
|---|---|
| Only make raw rows faster | They are three to five times the bytes, so a card that has room for the blocks may never have room for them |
| Code each block again for the receiver, with the missing rows raw | A coding for each host, just when the relay is busiest |
| Freeze the partition, fill from that, and keep all blocks since | It needs copy-on-write, and a log as long as the fill |
| **Before a block is applied, take its pending rows out of the backlog, and send their old values just ahead of it** | Chosen, and the only one built. It is the frozen point, a row at a time, and needs no new message |

Each missed row goes raw once, and no block adds to the backlog. At first the bases may take several times the bytes of the blocks, and the log must hold what waits meanwhile.
So a long backlog forwards only while its connection favours it. If the log overflows all the same, the unsent bases go back to the backlog with their own floors.
One floor for a whole block would have been simpler, but would have spread the oldest floor to every hot row.

Later the second option was built too, without the missing rows, for a session whose bases are late: [bug 252](bugs/252-paused-host-never-catches-up.md).

A turn also sends a few of the oldest rows while blocks are waiting. Otherwise a receiver with less room than the blocks take would never see its frontier move.

## What each part gained

All runs are of `cost-catch-up` with its times shortened: one region and one shard under `auto`. A host and then a relay pause for 10 s, and then the other relay is killed for 5.
"Raw" is `longest_raw_real_s`, and "ready" is from the relay's start. No other host dropped out in any of them.

| 731,000 rows a second: 1 GB at speed 95, 96 partitions, 32 quiet cores, taking turns | raw, s | ready, s | mean staleness, real s |
|---|---|---|---|
| `c7ff1788` | 26.6, 30.0, 27.5 | 19.7, not in the 21 s that were left, 20.4 | 0.47, 0.36, 0.41 |
| `781b72bc`: all but the two below | 14.3, 13.0, 14.0 | 15.3, 14.6, 14.9 | 0.34, 0.23, 0.32 |

| 158,000 rows a second: 512 MB at speed 40, 7 cores of a busy machine | raw, s | ready, s |
|---|---|---|
| `781b72bc` | 9.2, 10.1 | 11.4, 10.7 |
| `beebcdf6`: no rests on a loaded node | 5.8 | 7.0 |
| `84c52682`: and whole ranges listed | 4.4 | 6.9 |

The parts of `781b72bc` were not measured one by one, and the last two were not run at the higher rate.

**One machine does not show the trap whole.** With cores to spare, the old code got back in half a minute. It came nearer with both relays' cards limited to 2.2 budgets, at the lower rate, and only the host paused.
In one run each, the old code then took 36 s, and `84c52682` 10 s. `TestAReceiverCatchesUpWithATenthMoreRoomThanTheBlocksTake` has the trap itself: without the change its host stays behind.

With exact rows at 79,000 a second, one run of `84c52682` gave 3.2 s raw and 14.3 s until ready.

## What we got wrong

- We took the empty backlog for the whole cause. The rests and the comparison then proved to be over half of the time that was left.
- We expected the large turns to make up for the rests. But a comparison waits for answers, so its connection seldom counted as backlogged, and turns stayed at 16 KB.
- At first every host gave its importer time. `TestARelayThatNeverFinishesAFillHoldsNoHostUp` failed. A host that has just started now waits only for a relay with which some partition has caught up.

## What it costs, and what is left

- Lookups on a node that is catching up meet larger frames, and on a loaded node no rests. **Their p99 was not measured again,** and is probably higher.
- A host whose path from the importer is slow, and that has never caught up over it, turns to the other relay after 80 s. It used to take from both from the start.
- A host leaves the old importer as soon as the new one accepts it, so its frontier stands still during that comparison, as after a death.
- A session cannot forward while its comparison is finding differences, or during a fill. That time is finite, but grows with the partition.
- Falling off the log still records up to 8 MB of blocks under the lock at once.
- After a handover, late rows from the sibling still make the importer begin its session with the origin again: two to five times for 12 partitions, in the runs on 7 cores that we looked at.

## Tests replaced

`TestABlockWithARowThatTheRelayIgnoredIsNotForwarded` required that nothing be forwarded. It now decodes all that is sent, and requires the new row alone, and that none goes raw. It still catches its mutant.

Two more bugs were planted by hand, and caught: a frontier that passes unsent bases, and bases that lose their floors. They are not in `mutants/`, where half must be in the wiring.
No test fails without the larger turns, the longer hold of a core, or the wait before a verification. Only the lab shows those.
