# An overdue layer took every turn of its connection, and a region refused for good

**How it showed.** With no fault, three layers of 2.9 MB in all kept changing on a link of 1 Mbit/s, with a bound of a minute. One partition's frontier never moved again.
Its relay gave up the sessions of three partitions as silent after 10, 20, 40 and 80 s, and each time lost the part of a layer that had come.

**Found by.** A tester of the fix for [bug 38](38-layers-and-rows.md).

**Cause.** A sixteenth of a connection is kept for rows, whose turns also carry every Progress. But layers earn their credit by the clock, at the rate that the connection is told of.
If it really carries a little less, the credit never runs out, and rows get no turn.

**Fix.** Rows are also owed a sixteenth of the bytes that have really left, and go first while they are.

**Tests.** `TestAnOverdueLayerLeavesRowsTheirPartOfAConnectionThatCarriesLessThanItsRate`.
In one run of 200 s each, that mix refused for 137 s before and 24 s after. What remains is part of [bug 83](83-large-layers.md).

**Cost.** A layer that goes ahead of waiting rows takes a fifteenth longer. On a link that carries much less than its budget, rows may get no more than that sixteenth while layers wait.
