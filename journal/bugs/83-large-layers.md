# With large dense layers, a region refuses though its link has room

**Open.** It is mended in part, and costs availability, not a right answer. With the fix below, `large-layers --seed 4242` passed, but `--seed 77101` failed in three runs of three:
all regions refused for about four minutes, nearly as long as the writers ran. The third run had [the fix for an overdue layer](overdue-layer-takes-every-turn.md).

## What is left

1. **An origin node keeps to its share of a link, though the others are idle.** On that seed's 1.8 Mbit/s, a layer of 3 MB takes 40 s and not 13, and the bound is 30.
   In the first two runs the frontier stood still from the 15th second, before any fault, with the links about a third full.
   `TestALayerThatAnIdleLinkCouldCarryInTimeMeetsTheBound` shows it with one layer. With `groups: 1`, which gives one node the whole link, it passes.
2. A small layer that changes often is sent far more often than the bound needs.

To try next: let origin nodes sublease their shares, as relays do. That changes the leases on which the budget rests, and has not been tried.
By reading, [the relays' subleases](../../internal/feeding/share/sublease.go) would not do as they are. They follow the number of partitions fed, which is equal in the test, and not the bytes that wait.
And a tenant has one lender, which grants at most 67.5% of its share. That makes 56% of the link, and the test's layer needs over 60%.

## How it showed

In the audit's `large-layers --seed 4242`, layers of up to 3 MB cross a mesh of 2.4 Mbit/s links, of which an origin node has a third. The partitions that hold them were still "catching up after a start" when the audit gave up.

## The causes

1. A layer got half of its connection, though it was past the bound and the rows were fresh. That is [bug 38](38-layers-and-rows.md). With that alone mended, the scenario still failed.
2. A frontier stands still while a large layer crosses, so its source looks slow. In that run a partition moved to a neighbour, and back 24 s later. Each move threw away the part of the layer that had come.
3. Layers went in the order in which they entered the backlog, which in a new session is that of their keys. So sessions that each last for one layer all send the same one. This was found by reading, and is shown by its test.
4. Layers of several partitions that were all due crossed side by side, so each arrived as late as the last. Mixes that could cross twice within the bound refused for up to 24 s in 200.

## The fix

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

**Found by** the audit, for the list of known bugs. What is left was found by two testers, one of whom ran the audit on a new seed.
