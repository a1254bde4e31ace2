# Restored rows lost their priority, and a returning node its history

**Fixed in part.** We had left three faults open in [bug 169](169-good-rollback-is-refused.md) and [bug 911](911-history-of-a-group-that-was-left.md). A model that listed the known failures raised them again.

**Priority.** When a region's routes changed during a rollback, the new feed sent restored rows as ordinary ones, because only a feed's own entries knew of them. A copy now lists the last 4,096 versions that came marked as a rollback's, and a comparison consults the list. It is not saved, so a relay that restarts in a rollback still forgets.
A bit in every row would have changed the store's format. `TestARestoredRowGoesFirstInAFeedThatBeginsAfterIt` was an expected failure, with "an ordinary row went first".

**A copy fewer.** A node that had lost power gave up its member as soon as it heard that its seat had gone. That could be before it had replayed its log, which records the unsynced history again. It now replays first.
Without the fix, `TestANodeWhoseSeatWentWhileItHadNoPowerReplaysItsHistory` found a gap on 1 seed of 25, and on 3 once the node's disk was slow.

**Still open: no restore point after clocks that were ahead.** Versions never fall, so until true time catches up, all changes lie in one period of the undo log, which keeps only each row's first. Periods would have to be numbered by entries of the log, and not by versions. That changes the history's files and every query, and was not built. The rollback is refused, so no wrong row is restored. `TestATimeAfterClocksThatWereAheadIsFit` is expected to fail.
