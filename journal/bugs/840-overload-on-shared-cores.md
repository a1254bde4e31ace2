# An overloaded origin that shares several cores with other processes still lets its feeds fall behind

**Open.** Found by a model that profiled `crowd` past saturation, once, with epochs, turns and an early form of the publishers' queues.

**How it showed.** `freshet-lab run crowd --size 512MB --speed 200 --trainers 432 --shards 1 --warm-up '8s real' --measure '14s real'`, without `warm_memory`, with every process on the same six cores.
The origin acknowledged 203,000 of 373,000 rows a second. Mean staleness was 6.9 s, and only 38% of the rows crossed in shared blocks. No group lost its leader.
Applying took 48% of the origin's CPU, where it usually takes 23%, and recording rows in backlogs was 25%. Moving new memory into huge pages was 9%.

**Likely cause.** [Turns](../taking-rows-last.md) give way only in Go's own queue. Here each node believes that it has six cores and gets under two, so its threads wait in the kernel's queue, where a yield does nothing.
A link's one sender falls 3 s behind, its region goes back to backlogs, and those make each row dearer, which keeps the origin overloaded. The relays were short of CPU too, and may have been the slower end.
This may also be why the full `crowd` collapses on a new machine.

**Not tried.** Let the number of turns, and a rest after each slice, follow the time that the node's threads wait for a core, which `machine/cpu` already measures.
Bound what is proposed and not yet applied by time, and not by 128 MB.

**Test.** Only that command. There is no expected failure yet.
