# A host is a position in its relay's log

## The problem

A relay kept at most 8 MB of a partition's blocks, and only for sessions that were open. A host that paused for 4 s lost its session, and with it its place.
It then compared every row with both relays, each of which made a backlog for it and sent the rows raw. A relay's death did the same to all 19 hosts at once.
So being behind cost more than keeping up. In `bench/shard faults` the shard caught up after no fault until the writes stopped.

A spike kept the log and let a host resume in it. It showed that the place must be good at the sibling too, or a relay's death still collapses the shard.

## The options

**One log, mirrored (the spike).** The importer holds each block back from hosts until the sibling has acknowledged it. A place was the last block's first key and the ceiling after it.
That adds about 20 ms, needs a rule for a sibling that is late, and cannot resume on a full link, where the frontier is older than the log.

**One log with epochs, as in Raft.** Each importer begins an epoch at its last position, and a host that is ahead of it is on a dead branch and compares. We designed this and did not build it.
Relays are not replicas of one log. Both may import, for minutes when they cannot see each other, and each takes rows from the other and from refills. A survivor that has one row
that is not in the dead relay's log may not call that log's end its parent. So every such case needs the relays to find their way back to one log, or no host resumes.

**A position is a lower bound (chosen).** Rows merge by version, so "I have at least the rows that relay X had at index i" stays true whatever else a copy takes in. Each relay logs what it applies, under its own names.
A receiver that has all that its sender had inherits the positions that the sender held. Siblings already feed each other, so a host holds a position of the relay that it has never heard from. This is a vector clock of at most eight entries.
[`fanout`](../internal/feeding/fanout/doc.go) has the rule. What follows from it:

- Nobody waits for a sibling, so no delay is added, and a late sibling needs no rule.
- A host that is ahead of the survivor need not compare. The survivor fetches the missing rows from the origin, which no longer has their bases and sends them whole, so the host can decode them and ignores them.
- The frontier plays no part, so a full link is no special case. Nor are three relays, a mesh, or a change of relays.
- A host that follows both relays skips each second copy of a block by its name. Before, that copy failed to decode, and the session fell to raw rows.

## What we got wrong on the way

- We first gave each life of a relay one epoch. A machine whose memory is rolled back then gives new blocks the names of its lost future. So each subscription begins an epoch, with the time in its seed.
  What is left: frames that were already in the machine's memory are applied again under the old names. With two senders their order might differ from the first time.
- A host's own count of blocks cannot carry its position forward, since a run may begin while rows are still missing. The sender puts the positions on each block instead, once it has nothing else to send.
- We first sent all of them with every block, which is up to 190 bytes. The simulation's blocks have twenty rows, and a host with a third of its network to spare was left too little for its layers: it refused for 5.5 s of 48.
  With only the block's own name, 26 bytes, it refused for 0.8 s. Now a usual block takes 3 bytes, which say that its names follow the last block's.
- The model first spared a receiver every block that it had ever sent, and seed 2 found the hole: it may have lost those rows since. Only the same session's blocks may be spared. That is now a planted bug.
- We thought that a relay's return needed nothing. But it has a new log, and took its job back just as its sibling began to compare with it, so no host had a position there, and all of them compared.
  The whole cluster's simulation showed that once it was asked to count comparisons. The relay now [waits](../internal/feeding/importer/takeover.go) for that one comparison, and four pings more, while its sibling goes on importing.

## What is no entry

| | what happens instead | why |
|---|---|---|
| dense layers | A session that rejoins compares the dense tables, which is one round trip. | A log would replay every version of a layer of hundreds of megabytes, and only the newest is wanted. |
| drops | Each Start lists them, as before. Blocks of a dropped table are left out. | A receiver must know of a drop before any later row, from whichever sender. |
| frontiers | Each entry has the frontier from before it. | It needs no entry of its own. |
| refills, restamps, repairs, deletes by absence | They leave a gap, across which a host compares. Open sessions go on. | They are rare, and come a row at a time. A gap is found by `Partition.Changed`, so a new way of changing rows is a gap until somebody logs it. |

## An audit's digests are entries

A relay read and hashed every row once for each of its 20 receivers. But at each place in the log, every receiver that lacks only blocks has the same rows. So the relay reads them once, and logs each question between the blocks
([`joint_audit.go`](../internal/feeding/feed/joint_audit.go)). Narrower questions, repairs and dense layers stay each session's own. A host is asked at the same pace as before.

## Bounds

A partition's log is at most twice as large as its rows, and a quarter of its part of `feeds.memory`. A block that no session needs goes after a minute, or at once if the bases of other regions are short of room.
A receiver that cannot decode a block, or falls off the log, has its tail put in a backlog only if that is under 8 MB. Otherwise its session ends, and the next one compares. Putting long tails in backlogs is what collapsed the spike.

## Tests

- `fanout`'s stories and its simulation run a model of a region: two to four relays of which any may import, restarts from old disks, rolled-back memory, lost rows, gaps, failed blocks and flipped bits.
  After each step, every claimed position is checked against the rows that it was given for. Ten planted bugs are caught, each on 2 to 100 of 100 seeds.
- `feed/rejoin_test.go` has the same cases with real blocks of exact rows, and the whole cluster's simulation runs the wiring.
  Its `TestNoHostComparesWhenItPausesOrItsRelaysChange` allows a host no comparison through a cut, deaths, a return and a change of relays, with and without a mesh and a full link.
