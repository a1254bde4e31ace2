# A host says that the origin has lost publishes, though nothing is lost

**Fixed.** Found by a model that [tested the core with slow nodes](../tries-against-the-core-with-slow-nodes.md). No answer was wrong.

**How it showed.** A host's way to one relay took 2 s. It changed to the other while the origin had no leader. Status then said that it held publishes that the origin had lost, and pointed to `freshet override`.

**Cause.** A mark that was later than another, and lower, was taken for proof of a restore. But a mark's time is only the earliest that it can have, and a delay makes that earlier still. The sibling's older mark came promptly, and so looked later.

**Fix.** The alarm needs a lower mark from after a higher version had arrived, in a row or a mark. That version had been issued by then, whatever the delays. A mark that only seems later still has the host save its rows, since that costs little and may not wait for proof.
Our first version kept only the arrival of the highest mark. A host that is paused through a restore reads that mark late, and its own seal then halts the origin, so no later mark would bring the true alarm. The copy therefore also keeps the last version that came before a lull.
We did not take the arrival less the mark's age, which is tighter. That age includes the sender's own delays, so a relay with a slow link would have brought the bug back.
`CheckCeiling` was suspected too, but it already counts from when the copy held the version.

**Test.** `TestALowerMarkShowsALossOnlyIfItIsFromAfterAHigherVersionArrived`, which we saw fail without the fix. The first case no longer raises the alarm.
