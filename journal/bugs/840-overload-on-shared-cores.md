# An overloaded origin that shares several cores with other processes still lets its feeds fall behind

**Fixed in part.** Found by a model that profiled `crowd` past saturation, once, with epochs, turns and an early form of the publishers' queues.

**How it showed.** `freshet-lab run crowd --size 512MB --speed 200 --trainers 432 --shards 1 --warm-up '8s real' --measure '14s real'`, without `warm_memory`, with every process on the same six cores.
The origin acknowledged 203,000 of 373,000 rows a second. Mean staleness was 6.9 s, and only 38% of the rows crossed in shared blocks. No group lost its leader.
Applying took 48% of the origin's CPU, where it usually takes 23%, and recording rows in backlogs was 25%. Moving new memory into huge pages was 9%.

**Likely cause.** [Turns](../taking-rows-last.md) give way only in Go's own queue. Here each node believes that it has six cores and gets under two, so its threads wait in the kernel's queue, where a yield does nothing.
A link's one sender falls 3 s behind, its region goes back to backlogs, and those make each row dearer, which keeps the origin overloaded. The relays were short of CPU too, and may have been the slower end.
This may also be why the full `crowd` collapses on a new machine.

**Fix.** A node whose cores are full takes only half a second's work at a time, and [slows its trainers while its senders are behind](../an-origin-that-does-not-collapse.md).
With `--size 256MB --speed 400` on six busy cores, 69% of the rows then crossed in shared blocks, and the worst delivery was 5.0 s. At half that speed it had been 29% and 19 s, on cores that were busier still.

**Open.** With 1,024 trainers on 32 full cores, rows waited up to 7 and 10 s, against a limit of 5. With [a shorter window](../overload-and-the-price-of-a-row.md) the worst of seven runs there was 4.5 s.

**Tests.** `TestTrainersAreSlowedGentlyWhileTheFeedsLackCPUAndNeverStopped` and `TestASenderIsBehindOnlyIfItLeavesItsLinkUnusedWhileRowsWait` cover the two halves. Only the lab joins them, and there is no expected failure.
