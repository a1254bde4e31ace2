# A host that knew it had the last copy did not save it

**How it showed.** A plain host told status that it held publishes which the origin had lost. It was killed 20 s later, and `salvage` found nothing in its folder.

**Cause.** A plain host wrote rows only at a clean stop.

**Fix.** A copy that meets a sender of another log while it is getting no marks, or whose marks go down, is saved within half a second, as an ordinary checkpoint, and that file does not expire while the copy stays there.
So the host also comes back with those rows.

**Tests.** `TestAHostThatKnowsItHasTheLastCopyKeepsItThroughACrash`, `TestAHostSavesLostRowsAtItsFirstSightOfTheBackup`.

**Cost.** One write of the affected partitions, paced like a relay's checkpoints.

**What failed.** Saving when the host raised its alarm. That takes 5 to 10 s, and the audit's `restore-relays` killed a host in between.

**Left.** [A crash before the save has ended](host-crashes-before-its-save.md) still loses the rows, though the host does not go backward.
These signs came too late where the relays had restarted too, so [a host now saves on suspicion](said-to-hold-before-it-saved.md).

**Found by** the review that made the list of known bugs.
