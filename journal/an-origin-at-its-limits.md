# An origin at its limits

**Problem.** An origin node [was killed at its memory limit, and could not start on a disk that another program had filled](bugs/1285-origin-node-has-no-stop.md).

## Memory

[The capacity](the-origins-capacity.md) already had a flag in the log by which every member refuses the same ids. So only the reason to set it is new: a node says in its questions that it is full, and a leader sets the flag while any member is.
A node is full within the margin of [a host](a-node-stops-before-its-memory.md), and a *working* part more, since it goes on training. Garbage counts as free, and the collector is held to the margin. Feeds give up their bases half a working part earlier, so a region that is cut off does not stop new ids.

Each run had three origin nodes in control groups of version 1, which the kernel enforced, and 6 groups. They shared four cores with two relays and four trainers, which published new ids as fast as they could. Once the origin was full, two nodes were killed in turn, each for 3 s. Then half of the rows were deleted. Each row below is one run, and adds to the one before.

| design | limits in MiB; bytes a row | outcome |
|---|---|---|
| The stop alone | 700, 700, 500; 1,024 | It held at 299 MiB of rows. **The restarted node was killed as it caught up.** It had also said that it had room while it was loading, so the rows grew by 17 MiB. |
| A node that lacks rows says nothing of its room. Appends and reads of the log wait up to 0.5 s while the margin is taken | the same | It passed, at a peak of 491 MiB. |
| | 500 each; 1,024 | It passed, but a leader and a follower held each other up, and publishes fell to a thirtieth. |
| | 500 each; 16 | **Killed in a replay.** 196 of the heap's 290 MB were entries, which had been let in while the rows still left room. |
| **The cache, appends and unapplied entries are sized by the memory limit.** Only appends wait, and still pass at 16 MiB/s | 500 each; 1,024 | It passed, at a peak of 457 MiB, with 296 MiB of rows. New ids were taken 19 s after the deletes, under a bound of 10 s. |
| | 500 each; 16 | It passed, at a peak of 452 MiB, and took new ids after 17 s. |

Peaks are resident memory, sampled every 4 s. The wrong guess was that rows are the danger. A node that catches up had 32 MiB of entries for each group, and 96 more in its cache. No waiting bounds those as well as smaller limits do. The wait stays for a follower whose leader has more memory than it has.

**Cost.** A publish reads two more flags. A node with 6 groups sends smaller appends if it has under about 2 GB, and one with 48 groups if it has under about 80 GB. That was not timed. Near its limit, a node reads its memory every 20 ms. The sizes are set at a start, so a limit that changes later does not move them.
The last design also passed with limits of 700, 700 and 500 MiB, and of 1,200 each behind a link of 50 Mbit/s.

**A full node is slow to catch up.** While the trainers kept the cores full, one restarted node was ready after 28 s, and another not after 40. The code before, with a capacity in place of a limit, took 12 and 14 s. The cause was not traced. The smaller appends and the collector's extra work are the likely ones.

## Disk

| option | verdict |
|---|---|
| Wait for room, in place of exiting | The node is no more use than before. |
| Delete a reserved file at a start | The room is lost to the log meanwhile, and the other program takes all of it at once. |
| **A reserved file that counts as free, and shrinks by what a failed write needs** | Chosen. Every rule about room works as before, and a running node draws on it too. |

The file holds 4 MiB and the room for a round of checkpoints, but never more than is left free. In a folder that lies in memory it holds only the 4 MiB. A program that never stops writing can still take what the node frees, and a failed fsync is never repeated.
