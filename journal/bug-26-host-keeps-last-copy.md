# A host that knew it had the last copy did not save it

**How it showed.** A plain host told status that it held publishes which the origin had lost. It was killed 20 s later, and `salvage` found nothing in its folder.

**Cause.** A plain host wrote rows only at a clean stop.

**Fix.** A copy that finds that it is on a lost log is saved within half a second, as an ordinary checkpoint, and that file does not expire while the copy stays there.
So the host also comes back with those rows.

**Test.** `TestAHostThatKnowsItHasTheLastCopyKeepsItThroughACrash`.

**Cost.** One write of the affected partitions, paced like a relay's checkpoints.

**Left.** A host takes 5 to 10 s to be sure that it is the one on the lost log. A crash before then loses its rows, though it does not go backward.
