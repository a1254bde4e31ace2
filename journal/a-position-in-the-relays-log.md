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
  That was not enough: frames that were already in the machine's memory were applied again under the old names. [A name now depends on what was logged](bugs/910-two-futures-of-a-relay.md).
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
  After each step, every claimed position is checked against the rows that it was given for. It has passed 20,000 seeds, in which 237,000 sessions resumed. Ten planted bugs are caught, each on 2 to 100 of 100 seeds.
- `feed/rejoin_test.go` has the same cases with real blocks of exact rows, and the whole cluster's simulation runs the wiring.
  Its `TestNoHostComparesWhenItPausesOrItsRelaysChange` allows a host no comparison through a cut, deaths, a return and a change of relays, with and without a mesh and a full link.
- We planted six bugs in the wiring, and ran 24 seeds of the whole cluster's simulation on each. Four were caught: resuming at the log's end, leaving no gap, keeping positions after damage, and ignoring the horizon.
  Rejoining without comparing the layers was not, so `TestFaultsWhileSessionsInARegionKeepBreaking` was added, and catches it. It catches the sixth, positions that are given while rows wait, only from seed 63 on. A unit test holds that one.

## What was measured

On a virtual machine of 32 AMD EPYC cores, **one run each**. Its cores waited 110 to 400 core-seconds in each run for their host, so these figures are poor ones. The new program has the images and the bit planes too.

| program | `bench/shard` | outcome |
|---|---|---|
| `b66370e3` | `wide --rate 600000 --seed 71` | **fails**, 58 s behind. A host takes 1.28 µs a row while it skips rows, and a relay 7.0 |
| with the log | `wide --rate 700000 --seed 73` | holds, at most 0.17 s behind. A host takes 1.14 µs, a relay 4.26, and the stand-in 3.9 |
| with the log | `wide --rate 960000 --seed 71` | **no result**: the machine's first run, whose load took 48 s. It was stopped at 125 s, before its checks |
| with the log | `faults --rate 600000 --seed 72` | caught up 24.8 s after the pause, 1.95 after the relay's death, 32.8 after its return and 62.4 after the crash. It was stopped at 200 s, before its last checks and its verdict |

So the shard now recovers from each fault while the writes go on, but only the relay's death meets its target, and that at 600,000 rows a second and not 960,000.
At these costs 21 nodes and the stand-in fill 32 cores at about 940,000, so 1.2 million needs cheaper hosts, whatever the log does.

On four cores, with smaller shapes:

| shape | outcome |
|---|---|
| 5 hosts, 6 partitions, 1 million rows, 200,000 a second | passes. 3.6 s after three hosts' pause, 0.56 after the death, 7.4 after the return, 10.1 after the crash |
| 2 hosts, 19 partitions, 2 million rows, 300,000 a second | 3.1 to 3.7 s after one host's pause, in four pauses. Each of its sessions that we looked at had rejoined |
| the first shape, `wide` at 300,000, under `perf` | logging takes 0.5% of a relay's CPU, the joint audit 0.9%, and positions under 1% of a host's |

We did not measure the joint audit against the old one, nor the log without the planes.

## What was next

[A later entry](a-fills-tail.md) has the answers, and the tail.

1. **Find out why 12 hosts took 24.8 s.** Their CPU accounts for about 8. We do not know whether they rejoined: no metric or log line says so yet. A lead: the log's limit went by an account that is settled every 12 s,
   and the pause began 5 s after the load. Commit `a64973d1`, which is not in the main line yet, goes by the present size. In one small run it took the sessions that compared from 89 to 76.
   Another: a host that reconnects subscribes to both relays for a moment, and each starts to send it the whole tail.
2. **Take in commit `03605e07`,** which has `TestFaultsWhileSessionsInARegionKeepBreaking`. It has passed 1,200 seeds. The other worlds of the whole cluster's simulation have had only their usual ones.
3. A relay's return took 33 s. It compares with its sibling in both directions, and has no position on its disk.

## Why the backlog for each host is still there

The plan was to delete it, with `bases.go`, `recode.go` and `mux/catchup.go`. A host that has a position never gets an entry in it now. But a host without one does, while it is filled or compared, and so does a host whose network is thinner than the blocks.
We switched the two files off in turn, and ran the simulation's tests of catching up:

| switched off | what fails |
|---|---|
| coding blocks again | A paused host with a fifth more room than the blocks take, and a short log, is 42 s stale under a bound of 6. A fill on a card thinner than the blocks leaves the frontier 59 s old. |
| forwarding beside any backlog | Those two, at 16 s and 49 s. And a fill that lasts five times the log's span does not end. |

Two things would have to be built first:

1. **A tail that can be applied beside an image.** A receiver must skip the rows of keys that its image has not reached. Bit planes allow that row by row. Exact and `int8` rows keep the link's code, in which one missing base fails the block,
   so they need a local form with a length and a sum for each row. Sending them raw during a fill is what the backlog does already.
2. **Rounds for a host that cannot keep up.** A log does not merge changes, so such a host needs something that does. A scan for the rows above its frontier would need no memory, but reads the whole partition in each round.
