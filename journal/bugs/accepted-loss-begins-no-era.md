# A newer disk that returned after a restore needed a second override, which then cost rows

**How it showed.** The origin was restored from a backup and overridden, and trainers went on. One node was then started on its newer folder. It stayed out, and status called for another override.
That one left every row that had been published since the first in doubt. The documented `--doubtful take` put older values over 2,742 of 7,170 rows, and `keep` lost about 1,100 others.

**Found by** a tester who followed the documents for restores.

**Cause.** A member that differs gives way only to a later era of the roster. An override of a group that had a leader, and no member that differed, logged its entry and began no era.

**Fix.** The leader [begins an era](../../internal/publishing/group/record.go) with the same seats before it logs that entry. A member that returns then sets its rows aside, rejoins and merges them, as after any other override.

**Tests.** `TestANewerDiskRejoinsByItselfOnceARestoredGroupHasAcceptedItsLoss` fails without it. `TestRestoresAndAcceptedLosses` plays such overrides among all other mishaps. The tester's case was run again, and ended with all 7,170 rows right.

**Cost.** One more entry in the log for each such override.
