# An override let a replaced trainer back in

**How it showed.** A trainer was replaced while one origin node was down. The other two were lost, the survivor was overridden, and the old trainer published again.

**Cause.** Writers' epochs are in the log, and went back with it.

**Fix.** The override's entry ends the epoch of every writer that the group knows, and only an opening in a higher epoch lets that name publish again.
A writer whose opening was lost is unknown, and so refused. A late opening in an epoch from before group 0's last override is refused too.
The entry has a new word of flags for this. Without it, the replay of an older log would refuse publishes that had been acknowledged.

**Tests.** `TestAnOverrideLetsNoReplacedTrainerBackIn`, `TestAnOverrideFencesEveryWriterUntilItIsOpenedAgain`, `TestAnOverrideOfAnEarlierReleaseIsReplayedAsItWasApplied`.

**Cost.** Every trainer must be restarted after an override, which the documents already asked for. An earlier release cannot apply the new entry, so upgrade all origin nodes before an override.

**Left.** If group 0 is not among the groups overridden, an opening that was held up on its way since before the loss is still taken by a group that has lost the writer's later ones.

**Found by** the review that made the list of known bugs.
