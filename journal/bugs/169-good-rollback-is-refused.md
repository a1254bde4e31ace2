# After `history` is shortened, or a clock has been ahead, a good rollback is refused

**Fixed in part.**

**Found by** a model that tested releases and rollbacks.

**How it showed.** From 30m to 10m, `--to 5s` said to import an export, though the whole minute before worked.

**Cause.** The time was rounded by the present setting, and older blocks serve only their own period.

**Fix.** A point that the history lacks falls back to its whole minute, which the command prints. The refusal after a clock was ahead has the cause of [the wrong minute](164-rollback-after-a-wrong-clock.md), and is open. So are the bad rows that wait for their deadlines, which nobody has traced, and which have no expected failure.

**Test.** `TestARollbackFindsARestorePointOfTheLongerHistoryThatWasKept`.

**Cost.** With a history of under 30 minutes, the groups are checked once more.
