# With large dense layers, a region refuses though its link has room

**Fixed in part,** in two rounds. It cost availability, and no right answer.

## How it showed

In the audit's `large-layers --seed 4242`, layers of up to 3 MB cross a mesh of 2.4 Mbit/s links, of which an origin node has a third. The partitions that hold them were still "catching up after a start" when the audit gave up.

## The causes

1. A layer got half of its connection, though it was past the bound and the rows were fresh. That is [bug 38](38-layers-and-rows.md). With that alone mended, the scenario still failed.
2. A frontier stands still while a large layer crosses, so its source looks slow. In that run a partition moved to a neighbour, and back 24 s later. Each move threw away the part of the layer that had come.
3. Layers went in the order in which they entered the backlog, which in a new session is that of their keys. So sessions that each last for one layer all send the same one. This was found by reading, and is shown by its test.
4. Layers of several partitions that were all due crossed side by side, so each arrived as late as the last. Mixes that could cross twice within the bound refused for up to 24 s in 200.

## The first fix

A relay does not leave a source that works until the layer under way has arrived, for at most the bound. The layer with the lowest floor goes first.
Once any is pressed, a connection sends its partitions' layers one after another, by deadline. One with under a quarter of the bytes goes ahead when the bound needs that.
At first it went ahead for its target too, and a tester starved a large layer for good behind 23 small ones.

## Tests

`TestALayerArrivesThoughTheRouteKeepsChanging`, `TestSessionsThatEachLastForOneLayerSendEveryLayer`, `TestTwoLayersThatFitTheirConnectionMeetTheBound` and `TestLayersGoByDeadlineButASmallOneThatIsDueDoesNotWait`.
With the first three causes mended, the scenario passed in two runs of two: every node was ready after 94 s and 109 s, of the 120 allowed.
In the second, a region that had not restarted refused twice meanwhile, for 9 s each time, as its frontier reached the bound.

## What it cost

Beside a layer that cannot meet the bound at all, others of over a quarter of its size miss it more often: 45 refusals in 158 lookups, against 12 in 154.
A change of route may wait for one layer. A session that ends for a fault still loses its part of a layer.

**Found by** the audit, for the list of known bugs. What was left was found by two testers, one of whom ran the audit on a new seed.

## The second round

`large-layers --seed 77101` still failed in three runs of three: all regions refused for about four minutes, with the links a third full.
An origin node kept to its share of a link, though the others were idle. On that seed's 1.8 Mbit/s a layer of 3 MB took 40 s and not 13, and the bound is 30.

| option | why not |
|---|---|
| Refuse a layer that cannot cross one share in time | The link could carry it. |
| The relays' subleases, as they were | They follow the number of partitions, and a tenant has one lender. That reaches 56% of the link, and the test needs 60. |
| Lend what a node has not lately used | A sender with a backlog always uses all that it has, whether or not a deadline needs it. |
| **Lend by how fresh the lender's receivers are** | Built: [`share.Pool`](../../internal/feeding/share/pool.go). |

A grant is carved out of the lender's Raft leases, so the next leader need not know of it. The hard part was [late resends](late-resends.md): that leader leaves room for what its predecessor's kernel
may still send, but cannot know of a borrower's. So borrowing raises a node's rate and not its bytes in flight, for which its own successor leaves room. That caps the gain at 400 ms over the round trip.

We expected that to be all. It fixed the test, but the audit showed that most of the time was being thrown away. One run each, with each change added to those above:

| | every node ready after | cores |
|---|---|---|
| origin nodes lend | over 120 s | two, shared with tests |
| relays sublease for late layers too | over 120 s | the same |
| no route swings between senders that all flap; a new session gets a turn beside an overdue layer; a moment's congestion discards no layer | over 120 s | the same |
| **a layer [resumes](../../internal/feeding/feed/resume.go) in the next session** | 15 s, and 68 s in a second run | three of its own |

The first three runs lacked cores, so the table does not show what each change gains alone. Their logs showed each fault, though: a partition that changed its route every 20 ms,
sessions that had no turn in 20 s, and partitions that moved every 10 to 60 s while one layer took a minute.

**Tests.** `TestALayerThatAnIdleLinkCouldCarryInTimeMeetsTheBound`, `TestALargeLayerGetsWhatTheOtherNodesCanSpare`, `TestLendingKeepsTheBudgetThroughFaults`, `TestABorrowerHasNoMoreInFlightThanItsOwnShareAllows`,
`TestLateLayersGetAllThatAnOwnerMayGrantUnlessItIsBusy`, `TestARouteComesToRestThoughEverySenderFlaps`, `TestANewSessionGetsATurnBesideAnOverdueLayerAndLateRows` and `TestANewSessionGoesOnWithThePartOfALayerThatHasArrived`.

**Cost.** While a layer is late, the lenders' rows wait for up to about half the target, and the borrower calls each other origin node ten times a second. A relay keeps part of one layer for each partition.

**Limits.** That seed's layers do not always fit its links: one of 3 MB needs 27 s for two hops with both links to itself. After the first of those two runs had passed its check, new layers made two regions refuse for 25 and 29 s.
Two leaders that both have late layers send them side by side. A layer that is published again starts from its beginning in a new session, and so does one whose import moves to the sibling.

**Later.** That seed and another [failed again](../runs-of-the-audit.md#the-whole-audit-at-0a896ec2) on busy cores. With more cores, recovery took from 30 to 119 s of the 120 allowed.
