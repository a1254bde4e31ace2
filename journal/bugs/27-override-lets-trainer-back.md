# An override let a replaced trainer back in

**How it showed.** A trainer was replaced while one origin node was down. The other two were lost, the survivor was overridden, and the old trainer published again.

**Cause.** Writers' epochs are in the log, and went back with it.

**Fix.** The override's entry ends the epoch of every writer that the group knows, and only an opening in a higher epoch lets that name publish again.
A writer whose opening was lost is unknown, and so refused. A late opening in an epoch from before group 0's last override is refused too.
The entry has a new word of flags for this. Without it, the replay of an older log would refuse publishes that had been acknowledged.

**Tests.** `TestAnOverrideLetsNoReplacedTrainerBackIn`, `TestAnOverrideFencesEveryWriterUntilItIsOpenedAgain`, `TestAnOverrideOfAnEarlierFreshetIsReplayedAsItWasApplied`.

**Cost.** Every trainer must be restarted after an override, which the documents already asked for. An earlier release cannot apply the new entry, so upgrade all origin nodes before an override.

**A group that is overridden without group 0** at first still took an opening that had been held up on its way since before the loss, if it had lost the writer's later ones.
Now a leader has group 0 take each opening first, and group 0 has not lost them. That answer counts only in the leader's term in which it was asked for, so it cannot outlast an override.
The tests are `TestAGroupThatLacksAWritersLastOpeningLetsNoReplacedTrainerIn`, in which the group is never sent the later opening in place of losing it, and `TestGroupZerosWordOnAnOpeningIsGoodForOneTerm`.
An opening now waits for three commits in a row where it waited for two, and adds two entries to group 0's log for each group, where it added one.

**Found by** the review that made the list of known bugs.

**Tried against it.** A tester opened one writer 195 times on real processes, through kills, pauses and three overrides of a group other than 0. None of 780 publishes of a replaced trainer was taken. No opening was held up on purpose.
