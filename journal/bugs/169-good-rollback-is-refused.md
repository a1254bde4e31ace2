# After `history` is shortened, or a clock has been ahead, a good rollback is refused

**Fixed in part.**

**Found by** a model that tested releases and rollbacks.

**How it showed.** From 30m to 10m, `--to 5s` said to import an export, though the whole minute before worked.

**Cause.** The time was rounded by the present setting, and older blocks serve only their own period.

**Fix.** A point that the history lacks falls back to its whole minute, which the command prints. One clock that is ahead [no longer dates any version](164-rollback-after-a-wrong-clock.md). After most were ahead together, the times before can be restored, and their history is kept meanwhile.

**Left.** In that last case the times after the error are refused, until the one that the clocks showed: all those changes fall in one period of the undo log. `TestATimeAfterClocksThatWereAheadIsFit` is expected to fail.

**Bad rows that wait for their deadlines.** A restored row lost its place at the front in a checkpoint, and so under a leader that had loaded one. A bit of its saved entry now keeps it: `TestARestoredRowStaysFirstThroughACheckpoint`.
Older versions refuse such a checkpoint. That this was the lab's tail is a guess, since its run was not repeated.

A relay that feeds another region could not tell a restored row. Such rows now travel in blocks of their own, with a flag of two bytes that older nodes ignore:
`TestARelaySendsARestoredRowFirstToTheRegionThatItFeeds` and `TestARestoredRowGoesFirstThoughItCameInASharedBlock`. A feed that begins after the rows have reached its relay took them for ordinary ones until [bug 1233](1233-rollbacks-priority-and-copies.md).

**Test.** `TestARollbackFindsARestorePointOfTheLongerHistoryThatWasKept`.

**Cost.** With a history of under 30 minutes, the groups are checked once more.

No fix of what is left was built, for lack of time.
