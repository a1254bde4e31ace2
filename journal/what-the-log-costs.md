# What a row costs in the log and in checkpoints

**The problem.** Outside feeds and the coder, a row cost the three origin members about 9 µs. The floor is 1.4: six passes of AES at 0.1 each, three hops of TCP, three writes to the log and three to the store.

`perf` at 79,000 rounded rows a second, with one region and folders in memory, of 22.8 µs in all:

| Raft's transport | the store | checkpoints | the log | the scheduler and monitor | the collector |
|---|---|---|---|---|---|
| 3.5 | 2.5 | 1.5 | 0.9 | 1.5 | 0.7 |

## The changes

| change | its own gain |
|---|---|
| **No hashing under the node's lock** (2a61287e). An entry carries the log's CRC from its proposer on, so the sums need not read it. A receiver checks it as it decodes, and a sender only when it sends an entry again. | Not timed alone. It takes four passes over each entry out of a leader's lock, and two out of a follower's. A follower also allocates and copies each entry once, and not twice. |
| **One system call for an append** (524723c1). TLS made one for each 16 KB. | Not timed alone. |
| **Segments are reused, and synced with `fdatasync`** (39045ce4). | `BenchmarkAppend`, CPU for each 256 bytes, two runs: 290 and 330 ns to 150 and 145 in memory; 780 and 510 to 340 and 315 on a disk, where 256 KB took 1.95 and 1.04 ms, and now 0.77 and 0.67. |
| **Every other round saves nothing** (3e7c17b2). | By count, half of the checkpoints' 1.5 µs, and 0.7 of the 2.5 bytes written for each byte published. Not measured alone. |
| **Scans prefetch in batches** (5b817197). | `BenchmarkScan`: 203, 252 and 206 ns a row to 150, 156 and 127. |
| **Frames are checked with XXH3** (2c8a05d2). | 13.4 ns a row to 3.6, at four ends. |
| **One search for a row that may be unchanged** (c6a0d412). | With the last: 13.5 µs before and after, in one run each on busy cores. **Not shown.** |

The first four, with [fewer wake-ups](the-fixed-cost-of-a-node.md), on 16 quiet cores, old and new in turn. This was before blocks were shared or the coder vectorised.

    freshet-lab run cost --size 512MB --regions 1 --speed 60 --warm-up 22m --measure 20m --real-read-rate 1000 --precision 2^-11

| µs a row, at 237,000 a second | 1b272446 | ded54034 |
|---|---|---|
| origin | 24.8, 21.6, 21.4 | 20.8, 16.2, 16.9 |
| each relay | 3.46, 3.09, 3.03 | 3.38, 2.78, 2.89 |
| the host | 2.25, 2.06, 2.03 | 2.24, 1.91, 1.97 |

## Reusing segments

A round used to have one segment. Reusing that would have kept three rounds on the disk in place of two. So segments now end at 32 MB, or a 64th of the log, and the log takes up its spares as it grows.

A frame's checksum already covered its segment's number, so an old frame cannot pass for a new one. The danger was the other way round: old bytes at the end of a segment that is not the last would look like damage.
So a segment is cut to its last frame, durably, before the next is begun. Without that sync the test of power losses fails, which we tried. The format is unchanged.

We did not use `O_DIRECT`, though a spike wrote faster with it. A member that catches up is read from the log under the node's lock, and those reads would no longer be cached.
Nor are checkpoints written over their old files: a reload or a backup may still be reading one.

## Half as many checkpoints

Halving them had been [turned down](other-designs-for-a-rows-cpu.md) because the log would double. It need not. The log keeps one whole round behind the checkpoint, for members that are catching up.
Once another round has been logged, that one can go with no new checkpoint. So the log is between one and two rounds long, as before.

It costs two things. A start replays up to twice as much, which we did not time. And for half of the time the checkpoints cover none of the log, so a node that starts on a full disk would have nothing to delete.
So a round saves nothing only if the disk had room for two more. If something else fills the disk meanwhile, an operator must free some.

## Wrong guesses

- **That a row's checksum could be cheaper.** For 272 bytes XXH3 takes 27 ns, three short XXH3s 34, Go's AES hash 35, CRC-32 45 and CRC-32C 54.
- **That a scan should look further ahead.** 24 entries were no faster than 8. What counts is that the requests come with no instructions between them. Asking for each record's first line ahead of the rest was slower: 180 ns.

## What is left

With shared blocks and the new coder, at 118,000 rows a second on four busy cores, the origin takes 13.5 µs: applying 3.3, Raft's transport 2.6, sending 2.4, the scheduler 1.2, the log 0.85 and intake 1.2.
Raft still copies each proposal under the lock. `Ledger.publish` still locks every copy of its group, since each frontier must pass the version; that does not show in the profile.

## Tests that were changed

| test | change |
|---|---|
| `group`'s simulation, `world.send` | A bit is flipped before the message is encoded and decoded, and not after, since `Decode` now makes the receiver's check. A flip between there and the log stops the node before it writes, as one after `screen` did. |
| `overrideBesideDamage` | It opens the copied log once before it damages it. It owes the rows whose bytes it finds in the files, and a reused segment ends in those of trimmed entries. |

`Propose` no longer checks its entry. Its caller has just done so, and a flip after that now stops the node before it logs the entry, where it used to refuse the request.
