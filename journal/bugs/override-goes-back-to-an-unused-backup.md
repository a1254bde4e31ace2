# An override took a working group back to a backup on which nothing had been written

**How it showed.** A backup was restored and overridden, and no trainer ran on it. The newer folders of two nodes turned up, the third started empty, and the trainer went on and deleted 100 rows.
The third then got the backup's folder back, and status pointed to `freshet override`. That had the leader give way. The merge brought its writes back, but the 100 rows were served again until someone salvaged and redeleted them.

**Found by.** A tester of the [fix that caused it](given-up-history-has-a-leader.md).

**Cause.** Eras say which history was overridden last, and not which has gone on since.

**Fix.** Each member tells when its history last wrote a row, and that is held against the second in which the later era began ([`group/override.go`](../../internal/publishing/group/override.go)).

| written since that override | with a leader of the earlier era | without a leader |
|---|---|---|
| not the earlier era's history | the leader gives way | the later era stands |
| only that | the leader stands | the operator chooses |
| both | the operator chooses | the operator chooses |

For a choice the command changes nothing in that group, and fails with the steps for either history.

**Tests.** `TestAnOverrideDoesNotTakeAWorkingGroupBackToAnUnusedBackup`, which was run on real processes too, and `TestAnOverrideWithoutALeaderAsksBeforeItGivesUpLaterPublishes`.
`TestAGivenUpHistoryThatStopsLeadingKeepsWhatItAcknowledged` had expected a working majority to be outranked unasked. It now expects the refusal, makes the choice, and checks the same rows. The simulation's operator makes that choice too.

**Cost.** Some overrides now take the operator's steps, and say so only once their timeout has run out. An answer between members has one more field. A member of an earlier release gives none, and counts as having written nothing.

**Left.** The comparison is [in part](override-by-a-wrong-clock.md) of wall clocks. One that is wrong by more than the time from the override to the last publish can have the other history stand. The one that loses is set aside and merged, as ever.
Members that restart, and then hear of an era that has left their ids out, set their rows aside with no further override, as before.

**What went wrong at first.** A tester of the fix showed that a history with two overrides, and no write after the second, passed for an unused backup. The other's leader stood unasked, and 100 deleted rows came back.
A leader that lacks both eras now asks, even if that history was in truth unused: `TestAHistoryThatWasOverriddenTwiceDoesNotPassForAnUnusedBackup`.
