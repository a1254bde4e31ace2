# Rounds in place of a backlog for each host

## The problem

A host that left its relay's log got a backlog of its own, at 0.7 µs and 86 bytes a row. Sixteen slow hosts stopped both relays ([bug 1331](bugs/1331-slow-hosts-stall-their-relays.md)), and filled their memory ([bug 1332](bugs/1332-slow-hosts-fill-their-relays-memory.md)).
A host that had been cut off got a fill, which reads and compares all 488 million rows of a real shard, however few have changed. And the ration moved a place after 10 s, so at that size all fills would have shared it.

We had [kept the backlog](a-fills-tail.md#why-the-backlog-for-each-host-stays) because "a round needs the set of its rows". It does, but all hosts can share one record of that.

## How a relay knows what a host has missed

| option | verdict |
|---|---|
| End the session, and give the next a fill | Not built. It is the least code, but a fill and its comparison take 0.35 to 0.7 µs for every row that there is. Nineteen would take 5 to 10 minutes, under a bound of 15. |
| Send the rows above the host's frontier, and keep nothing | Not built. On a full link the frontier is a target old, so a host that had missed one minute would be sent eleven. It would also read every row. |
| A bitmap of changed slots for each minute | Not built. It takes 0.9 GB for a bound. Each compacted row would have to move in fifteen bitmaps, a catch-up would need their union, and one flipped bit would hide a row. |
| **One byte for each row, with the epoch of its last change** | Chosen: [`stamps.go`](../internal/storage/store/stamps.go). It takes 0.5 GB and up to a quarter more as it grows, which is counted with the rows, and an epoch is 9 s. |

The stamp is set where the store sets a row, so no caller can forget it, and a reused slot needs no rule. Seven bits count, and the eighth is parity: a stamp that fails it counts as changed.
Stamps come round after two targets. That can only add rows, and a row at or below the frontier is then left out by its version. A session that has waited for longer takes every stamp.

A session that leaves the log takes the epoch of its first unacknowledged block. A new session has only positions, so the log [remembers](../internal/feeding/fanout/past.go) each position's hash for two targets, at four bytes a block, within `feeds.memory`.
A host holds positions of both relays, so either can do this. If neither remembers one, or the host is below the horizon, it is filled and compared as before.

A round goes through the index in order of key, and not through the slots. So compaction cannot disturb it, and it can use the fill's tail, which asks only whether a key has been passed.

## Where tombstones will be kept

A tombstone now keeps its row's slot, and with it the room for a value. That is to change, and a delete that leaves its slot must still reach a host that is away.

**A tombstone stays in the table's one index, and keeps a stamp.** Its key, version and checksum move to a second, narrow slab, and the index entry names that slab by one bit of its slot. That slab has its own stamps.
A round then finds it as it finds any row, with no change outside package `store`. A separate set of tombstones was the other option. Every scan, comparison and lookup would have had to merge two sets, and one that forgot would lose a delete.
`TestNoRoundLeavesAHole` and `TestAScanOfStampsFindsEveryWriteAndDeleteThoughRowsMove` fail if a delete loses its stamp. [It has since been built](a-delete-frees-memory.md).

## The ration

A relay has a place for every four cores. Connections get them by rank, then in order of asking, and keep them until they have caught up. A session that waits reads nothing, and sends an empty block every 2 s.

| rule | why |
|---|---|
| A sibling waits for no host, and a host that needs only a round waits for no fill. One that only resends a block needs no place, unless the intake is behind. | We first had one line. After a loss of power, a host that was serving could then have waited behind nineteen fills, for longer than the bound. |
| A host takes the share of a place that its rate is of a million rows a second. | Sixteen hosts on thin cards cost the relay almost nothing, so they need not wait for each other, and hold up no sound host. |
| While the intake has lately been behind, each takes a whole place. | The relay is then the likelier cause of a low rate, and shares would admit everybody. |
| A host goes to the back after a round that did not bring it back to the log, or after 10 s of holding a whole place slowly. Newcomers go ahead of such hosts. | It may never finish. Its frontier still moves with each round. |
| A host keeps its turn for a second after its last session has caught up. | An empty host asks for two partitions at a time. It would otherwise go to the back after each pair, and all hosts would end last. |

## What we got wrong

- **We meant to delete the coding of blocks again.** A raw tail is four or five times as long as its blocks, so a host with a fifth to spare never caught up. Cutting rows out of the local form would cost no coding, but that form is twice the link's.
  So [`recode.go`](../internal/feeding/feed/recode.go) stays, for at most two sessions a block, on connections under 14 MB a second, and never while the relay is strained. It now asks whether a key has been passed, and needs no backlog.
- **A tail that is coded again can crawl.** On a card that carries half of the blocks it keeps up until half of the keys are passed, and the round then hardly moves. One frontier got 195 s old. A fixed ratio of tail to round failed on bursts.
  The tail is now given up when the round has had fewer bytes than were left out of the blocks, since the card could not then carry them whole.
- **Turns of 64 KB took seconds on a thin card.** The tail got too old meanwhile. The receiver also took its relay for silent, and subscribed to another 3,800 times in two minutes, whose rows spoiled the bases. Turns and frames now shrink with the rate.
- **A comparison that had lost its tail found every row again,** and the round then sent them a third time. It now leaves such rows to the round.
- **The ration took its time from a connection's last frame,** which is zero for a new one. A newcomer was then sent to the back at once. A unit test found that.

A receiver that cannot decode a block no longer gives up its positions. Its session sends that stretch as a tail, so a later one gets past the block too.
A plain crash or pause of 16 hosts used to have 7 to 10 such setbacks. In one crash and two pauses it now had none, and one of 487 sessions began with a comparison. We did not trace that one.

## What was measured

No run had a wrong row.

**Slow hosts, on six cores.** The cards of 16 of 18 hosts carry a sixth of their blocks for 90 s, at 60,000 rows a second.

| program | the healthy hosts' worst lag |
|---|---|
| `4783cbfe` | 28 to 34 s, in three runs |
| `5e8da7a8` | 0.1 s, and 4.0 s in a second run, on a machine that other work had made much busier. We kept no trace of the second, so its cause is not known |

In the first run the relays' cores were 13 to 22% busy while the hosts were off the log, against 17% before, and the feeds' memory stayed at 190 MB. All 16 were current 15 s after the trouble.
`bench/shard starved --scale 0.08` passed its one run: the starved hosts were 117 s behind and caught up in 5.8 s, and no other node was 0.2 s late. It has not been run at full size.

**`bench/shard`, on a separate machine of 32 cores.** Each run had a new seed. `bbf1eae2` and `464924a6` ran in turns, and `dc591352` before them. Times are in seconds, and stolen time is summed over the cores.

| program | `faults`: pause | death | return | crash | stolen | `wide --rate 1300000` | a relay's µs a row | stolen |
|---|---|---|---|---|---|---|---|---|
| `bbf1eae2` | 12.4 | 1.5 | 17.7 | 17.9 | 5.1 | held | 3.18 | 1.2 |
| | 11.1 | 1.2 | 17.6 | 14.3 | 0.8 | held | 3.01 | 0.3 |
| | 11.0 | 1.5 | 19.6 | not caught up when we ended the run, about 45 s on | 0.8 | held | 2.97 | 0.3 |
| `464924a6` | 10.4 | 1.5 | 16.3 | 12.1 | 0.4 | held | 3.08 | 0.3 |
| | 11.3 | 1.3 | 19.0 | 17.8 | 1.8 | **failed,** 9.9 s behind | 3.37 | 5.6 |
| | 9.7 | 1.1 | 16.9 | 13.9 | 0.4 | held | 3.15 | 0.3 |
| `dc591352` | 16.7 | 1.5 | 14.1 | 19.7 | 39 | **failed,** 32 s behind | 3.38 | 27 |
| | 13.5 | 1.2 | 17.3 | 15.8 | 2.3 | held | 3.14 | 3.7 |
| | 15.4 | 1.4 | 17.3 | 14.7 | 3.3 | held | 3.20 | 1.5 |

All six runs of `faults` with the new code passed. **The target of 10 s after a pause is missed in two runs of three.** That is a replay of the log, which this work leaves as it was: twelve hosts decode 115 million rows on the cores that the live rows leave.

`wide` failed in the two runs that lost the most time. At that rate the machine is full. The old code had no such run, so we cannot say whether it would have held.
Beside the stand-in's own CPU, which shows how fast the machine was, a relay's is the same before and after to within 1%. So a stamp costs under 0.03 µs a row.

**A round in place of a replay lost.** `5e8da7a8` and `dc591352` sent a host with a fast connection a round, if that had under half as many rows as its blocks. We had expected 30 core-seconds in place of 75.
The pause took 13.5 to 16.7 s with that rule, and 9.7 to 11.3 without. At a sixth of the rate it took 5.6 and 3.8 s. `464924a6` removed it. We did not profile it: raw rows are over twice the bytes, and rounds wait for places where replays do not.

**A round passes over an unchanged row in 22 ns** (`BenchmarkScanStamped`, 13 million rows). We had guessed 4. That is 11 core-seconds for a host of the real size, against 170 to 340 for a fill. No whole shard of that size was run.

## What is next

- The scan reads each stamp in the order of the index, with no prefetch, which is the likely cost.
- A host that only ever gets rounds with no tail gains no new position. If it connects again after two targets, it is compared.
- A host that restarts from its disk has no position, so it is still filled and compared.
- `freshet plan` does not add the stamps' byte to a relay's memory.

## The simulation

`TestNoRoundLeavesAHole` has two relays and a host that keeps leaving the log, waiting and changing its relay. Rows are written, deleted, refilled and repaired, tombstones and tables are dropped, slots are compacted and reused, and the frontier lags as on a full link.
It passed 200 seeds. `TestFaultsWhileReceiversKeepLeavingTheLog` adds whole clusters, with their usual faults and overrides.

| planted bug | seeds of 12 that catch it |
|---|---|
| A run of overwritten rows is not stamped | 10 |
| A delete is not stamped | 9 |
| A session that leaves the log takes the present epoch | 7 |
| An old position is given the present epoch | 5 |
| A row that is in no block leaves the session in the log | 12 |
| A compacted row takes its new slot's stamp | 0 at first, and 1 once the model had a step for just that. The store's own test catches it too |

These were planted once, and are not in `mutants/`, half of whose bugs must be in the wiring.

## Tests that were removed or changed

| test | in its place |
|---|---|
| `TestAReceiverCatchesUpWithATenthMoreRoomThanTheBlocksTake`, `TestASenderThatIsShortOfCPUCodesNoBlockAgain` | The same names and limits, in `round_test.go`. |
| `TestUnsentBasesHoldTheFrontierBack`, `TestNoFrontierPassesBlocksThatAreStillToBeRecorded` | `TestNoFrontierPassesBlocksThatWereLeftToARound` |
| `TestUnsentBasesGoBackToTheBacklogWithTheirFloors` | `TestRowsThatWereCodedAgainAndCannotBeDecodedAreSentRaw` |
| `TestUnsentBasesAreLimitedAndFreed`, `TestOnlyAFavouredSessionForwardsBesideALongBacklogIfCodingAgainWouldCostMuch` | `TestABlockIsCodedAgainForOnlyAFewSessionsAndThenFreed` |
| `TestOldRowsLeaveThoughBlocksAreAlwaysWaiting` | `TestAHostThatNeverGetsBackToTheLogIsStillToldOfProgress` |
| `TestOneSessionCatchesUpThoughAllChangeFasterThanTheirTurns` | `TestSessionsCatchUpAFewAtATimeThoughAllChangeFasterThanTheirTurns`. All 24 must end, where one had to. But rows change at a sixth of the connection's rate and not a third, since four go at a time, and those that wait no longer need turns. That hid [a bug](bugs/1790-four-rounds-crowd-each-other-out.md). |
| `TestAHostThatCannotDecodeALongTailComparesNextTime` | `TestAHostThatCannotDecodeALongTailGetsPastTheBlockInEverySession` |
| `TestAFlippedBitInALoggedKeyEndsTheSessionsThatNeedIt` | `TestAFlippedBitInALoggedKeyIsMadeUpForByARound`, which also checks every row. |
| `TestATailThatFallsBehindGoesToTheBacklog`, `TestATailPromisesNoChangeThatItLeftToTheBacklog`, `TestAHostComparesWhereTheLogCannotHaveAllThatItLacks` | Renamed to `TestATailThatFallsBehindIsLeftToARound`, `TestATailPromisesNoChangeThatItLeftToARowInNoBlock` and `TestAHostDoesNotRejoinWhereTheLogCannotHaveAllThatItLacks`. |
| `TestATailThatIsGivenUpPromisesNoChangeThatItLeftOut` | It now has a round as well as a fill. With only the fill, its planted bug survived. |
| `TestAHostThatLagsByMoreBlocksThanItsRowsTakeIsSentTheRows` | It no longer expects the log to be recorded in steps. Its limit on bytes is the same. |
| Six tests of forwarding, receipts and audits that used a log which keeps nothing | Only relays had that code, and their logs always keep. Four now check what sessions need of the log, or its real limit, and two step the joint audit. |

No simulation of a cluster was changed.
