# One log, checkpoints in rounds, and snapshots that are pulled

**One log for all groups,** so that one fsync serves them all. A frame is written only after the one before is durable.
So a bad frame with a good one after it is damage, and otherwise may be a torn write. A clean stop ends the log with an
empty frame. Damage to the last frame after a crash cannot be told from a torn write; to the group it is a rollback,
which [it survives](rejoining-a-group.md). At damage the whole log is set aside, because a shortened log would pass for a true one.

**Entries are read back from the log,** with only the newest in memory. A lagging member then costs disk and no memory.
The read happens under the node's lock, so a cold read delays heartbeats. We have not seen that matter.

**A member pulls its snapshot.** Raft's own snapshot message is only an offer. The member leaves Raft, streams a fresh image
into its checkpoint file, and starts from it as after a crash. So there is one way to recover, and the leader keeps no state for it.

**How often to checkpoint.** `BenchmarkPublish`: three nodes and the client in one process, a million rows of 256 bytes,
no region connected, on a heavily loaded machine, two runs each.

| checkpoint when the log has grown by | CPU for each row published | log on disk, at most |
|---|---|---|
| half the rows held (up to b5502da) | 7.9 and 9.0 µs | once the rows |
| **all the rows held** | 6.7 and 7.6 µs | twice the rows |

With the first, checkpoints were 29% of the profile, merging rows into the copies 38%, and the log 9%.

## Bugs that the simulation found

**A full disk and then a power cut destroyed a sound log.** Of the first 4,000 seeds or so, 17 ended with no leader,
and in one more an acknowledged entry was overwritten. Each start on a full disk created a segment, failed to write it, and exited
before syncing the folder. The power cut kept some of those names and not others. The next start saw a gap in the
numbers, called it damage, and set the log aside. A start now syncs the folder before it adds a name, and reuses an empty
last segment. Eight of those seeds logged no damage at all, because the start that found it failed too; the error now carries it.

**A leader that can send but not hear held up publishing for over 3 s.** Its followers stood by it until it stepped down,
after up to two checks of 1 s. Checks are now 0.7 s apart. Longest time to the next acknowledgement, in 100 seeds each:

| the leader is | simulated | real processes, 3 times each, under load |
|---|---|---|
| killed | 1.38 s | 1.04-1.12 s |
| paused | 1.40 s | 1.02-1.30 s |
| cut off | 1.42 s | |
| deaf | 2.84 s | |
| refused a write (a file size limit) | | 1.02-1.13 s |
| sent SIGTERM | | 0.05-0.18 s |

The real runs published 5,000 rows at a time, 50 ms apart, and give the longest publish.

**One that was foreseen.** After a failed fsync Linux keeps the pages but forgets that they are dirty, so the next start reads a
frame that is not on the disk. A start therefore writes the last frame again. Without that, 18 of 300 seeds fail.
