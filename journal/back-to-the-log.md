# Getting back to the log on four cores

## The problem

The first run on separate machines had relays of four slow cores, with 36 partitions and 770,000 rows a second each. A healthy one used 1.9 cores.
In about half of the shards some sessions went over to raw rows, and never came back. Frontiers got 40 to 60 s old, and 21 nodes refused.
`bench/shard faults` had not shown it, since no session there ever leaves the log.

Profiles of the stuck relays, of 8 s each, showed a state that kept itself going:

| | core-seconds, stuck | healthy |
|---|---|---|
| coding blocks again, and setting bases aside | 3.2 to 4.4 | 0 |
| recording changes in backlogs | 2.0 to 2.4 | 0 |
| all sending | 0.7 to 0.8 | 1.0 |

1. All 18 sessions of a connection forwarded beside their backlogs at once. The limit of four was for each partition, and so never applied.
2. Such a session's turn needs the partition's write lock, which the intake now held twice as long. The sender got a tenth of a core, so all bases were late.
3. Late bases were taken to mean a thin network, so every block was coded again. That put the intake behind.
4. The session was then outrun or yielded, and the blocks that had been coded for it were thrown away.

## The changes

| change | why |
|---|---|
| Above 100,000 rows a second, only the session that its connection favours forwards beside a long backlog. Its turns are four times as large. | Coding again then costs at most one partition's share, and each partition is finished in turn. |
| For 10 s after its intake was behind, a relay codes nothing again, lets only that session keep bases, and moves no lagging receiver to raw rows. | Each of those spends CPU to save bytes. |
| A lagging receiver goes over to raw rows only if its lag has also grown. | One that had only stalled for 2.5 s was moved, though the log would have been quicker. |
| A log that a session needs may take half of the partition's part of `feeds.memory`, and not a quarter. | It held 7 s there. |
| A session that outruns the log has its blocks recorded in steps, and goes on. | It used to end, rejoin, end again, and then compare every row. |
| A receiver that has no position and lacks much is given [a fill](../internal/feeding/feed/fill.go), though it has not just started. | Its comparison put every row in a backlog, for all partitions at once. Fills go four at a time, and those that wait cost nothing. |
| A setback after a session's first catch-up is logged. | The stuck sessions had written no line. |

**What failed.** We first let only the favoured session forward, at any rate. On a card with a fifth more room than the blocks take, the other partition's backlog then grew to all its rows, and the host was 19 s stale under a bound of 6.

## What was measured

We changed a copy of `bench/shard faults` to provoke this: 3 hosts, 36 partitions, 1.3 million rows a second, relays pinned to four cores each, `feeds.memory: proportional`, and a target of 40 s.
Its log holds about 2 s, and every row is rewritten in 3 s, so it is harsher than the real run. All hosts pause for 7 s, and later one relay does. After 25 s the writes stop, so a figure above that means no recovery under load.
Each line is one run beside other work, and none that reached its checks had a wrong row.

| program | seconds after the hosts' pause | after the relay's |
|---|---|---|
| `b792c92d`, which failed on separate machines | 32, given up | 35, given up |
| the changes above, without the fill | 37, given up. A third of the machine's time was stolen meanwhile | not reached |
| a fill for a receiver that is older than the log | **6.9** | 30, given up |
| `042093c9`: a fill for any that lacks much, and tails that wait in the log | 15.6 | 28, given up |

In the second run the first load overran the log of 140 sessions. All were back on it within 9.2 s, with no comparison, but the writes stopped meanwhile. So the stuck state itself has not been reproduced and then seen to end under load.
We do not know whether the last change or the busier machine made 15.6 of 6.9.

## What is next

1. **A relay that stands in for its sibling on four cores.** At this rate it needs nearly all of them. As it takes in the origin's backlog, its senders get too little time, and every host falls off the log.
   Sessions then return one by one, at about four a second. Forwarding should go ahead of the intake, since a row that waits at the origin merges there for free.
   In that run the origin also dropped 27 of its 36 connections to the survivor, which we did not trace.
2. Give `bench/shard` a case of this shape. No benchmark in the repository makes a session leave the log.
3. Repeat the run on separate machines.

## Tests that were changed

| test | change |
|---|---|
| `TestAHostThatCannotDecodeALongTailComparesNextTime` | It expected the session to end. It now expects a setback, and still that the next session does not rejoin at the same block. |
| `TestASessionFallsOffIfTheLogLosesWhatItHasYetToRecord` | The log now keeps those entries. `TestASessionThatGetsNoTurnsWhileTheLogFillsGoesOnWithoutAComparison` replaces it. |
