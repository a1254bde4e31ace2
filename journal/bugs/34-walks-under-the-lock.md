# With a large backlog, a group changed its leader again and again

## How it showed

Four regions each lacked 2.4 million rows of one partition, which is the steady backlog of a 3 TB model. The leader was killed, and the group changed leaders 14 times in two minutes while no row crossed.
`freshet drop` of an empty table did the same. With 12 million rows waiting, opening a session outlasted its connection, so the relay hung up and asked again.

## The cause

`Feed.Open` measured and queued the whole backlog in one piece, under the copy's lock. The group's commits and the node's pings wait for that lock. The leader took itself to be stuck and resigned,
which threw the new queue away, and its successor began again. Other calls went through a whole backlog or partition in the same way.

A second cause showed once that was mended. The opening comparison works in steps, but four regions' steps held the lock one after another, and a commit waited behind all four each time that it took the lock.
Publishes waited 14 s, and the leader called itself sick. Digests are also much work for few bytes, and a ping lay unsent behind them while the link waited for a turn's worth.

## The fix

| work | now |
|---|---|
| queuing, forgetting what the receiver has, imitating a feed, closing one, shedding bases | a walk, in steps of about 2 ms that the tick and the session's turns take (`feed/walk.go`) |
| dating rows again | only in the first session whose hints can date them |
| dropping a table | its entries become orphans at once, and a walk removes them. Other tables keep their places in the queue |
| restamping | the store keeps one least version for a table, and no row is written |
| the search for rows above a lowered ceiling | steps of 32,000 rows, while the copy refuses and takes no row |
| rebuilding the backlog's hash table | there is one for each 262,144 slots |
| sessions with other sites | they queue for the copy's lock one at a time. A frame ends after a step, and the link flushes within 50 ms |

A walk that changes the belief without proof ends before the session's Start is sent. Otherwise it could forget a row whose range had been compared, and the frontier would pass that row.

## Tests

At full size, with `-heavy`: `TestAFailoverSettlesWithTheUsualBacklog`, `TestAFailoverSettlesWhileRegionsHaveALargeBacklog`, `TestADropSettlesWhileRegionsHaveALargeBacklog` and `TestARegionWithALargeBacklogIsFedAfterTheOriginRestarts`.
The first three now also ask that no relay hangs up, and the third that no leader changes.

In CI: `TestOpeningASessionAgainDoesNotOutlastTheConnection`; the tests of `internal/feeding/feed/walk_test.go` and `internal/feeding/replica/walk_test.go`, which count rows and not time,
such as `TestANewLeaderQueuesItsBacklogInSteps`, `TestNoRowIsForgottenAfterItsRangeWasCompared` and `TestAFrameEndsAfterOneStepOfAWalk`; and the simulation's `TestFaultsWhileBacklogsAreWalkedInSmallSteps`.

Each heavy test passed at its own size, with all its processes on four cores:

| | outcome |
|---|---|
| 4 × 2.4 million rows with bases, leader killed | one change of leader. This ran before the second cause was mended, and before hang-ups were counted |
| 4 × 6 million, leader killed | one change of leader, no hang-up. Rows crossed again after nearly a minute |
| 4 × 6 million, a drop | failed with the walks alone. With the rest: no change of leader, no hang-up, and rows crossed within 20 s |
| 12.2 million, origin restarted | no hang-up, and rows crossed after 15 s |

Only the heavy tests show the queue for the lock and the link's flush.

## What it cost

A new leader still has to queue and compare every region's backlog, one step at a time, and the comparison now shares its turns with the queuing.
Rows leave in an imperfect order until a new leader has queued them all. A dropped table's entries hold back the other rows and the frontier until they are swept away.
A large copy that lowers its ceiling starts over even if no row was above it.

## What still runs in one piece

- The kernel's freeing of a dropped table's or a closed partition's memory.
- A pass over the index, when the damaged part of a row is the leading half of its key.
- A drop that leaves newer rows in its table. A copy hears of a drop before any such row, so no ordinary drop does.
- The sorting of `top-k`, a policy that is kept only for comparison.

**Found by** the review that made the list of known bugs.
