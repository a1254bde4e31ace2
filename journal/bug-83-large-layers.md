# With large dense layers, a restarted relay was not ready two minutes after the last fault

## How it showed

In the audit's `large-layers --seed 4242`, layers of up to 3 MB cross a mesh of 2.4 Mbit/s links, of which an origin node has a third. The partitions that hold them were still "catching up after a start" when the audit gave up.

## The causes

1. A layer got half of its connection, though it was past the bound and the rows were fresh. That is [bug 38](bug-38-layers-and-rows.md). With that alone mended, the scenario still failed.
2. A frontier stands still while a large layer crosses, so its source looks slow. In that run a partition moved to a neighbour, and back 24 s later. Each move threw away the part of the layer that had come.
3. Layers went in the order in which they entered the backlog, which in a new session is that of their keys. So sessions that each last for one layer all send the same one. This was found by reading, and is shown by its test.

## The fix

A relay does not leave a source that works until the layer under way has arrived, for at most the bound. The layer with the lowest floor goes first.

## Tests

`TestALayerArrivesThoughTheRouteKeepsChanging` and `TestSessionsThatEachLastForOneLayerSendEveryLayer`.
The scenario then passed in two runs of two: every node was ready after 94 s and 109 s, of the 120 allowed.
In the second, a region that had not restarted refused twice meanwhile, for 9 s each time, as its frontier reached the bound.

## What it cost, and what is left

A change of route may wait for one layer. A session that ends for a fault still loses its part of a layer.
The scenario has little margin. One layer takes up to 30 s of its sender's whole share, and an origin node cannot borrow the share of one that has no layers to send.

**Found by** the audit, for the list of known bugs.
