# After a second return to old disks, `--doubtful take` put a backup's values over newer ones

**How it showed.** The origin was restored and overridden, and the trainer went on. Then all three nodes went back to their folders from before the restore, which had rows that no region had been sent.
After a second override, every row in which the regions differed was in doubt. No trainer had run since, so the guide allowed `--doubtful take`, and 600 rows went back to older values. `keep` would have lost what the trainer wrote between the overrides.
`redelete --doubtful take` also deleted 243 rows that nobody had deleted: the regions had tombstones for the rows that the first override had taken from them.

**Found by.** A tester of the rescues.

**Cause.** The first override had given the backup's rows a new version, so in the regions' salvage they all looked as if they had changed after the fork.

**Fix.** A rescue says which version its history's last override gave. If that override came straight after the fork, a row or tombstone which still has its version is as it was at the fork. It is `NEWER AT THE ORIGIN`, whatever `--doubtful` says (`isOnlyRestamped` in [`ledger/rescue.go`](../../internal/publishing/ledger/rescue.go)).

**Test.** `TestARowThatALostOverrideOnlyRestampedIsNotInDoubt`. On real processes, `take` had left 50 of 100 rows older, and now leaves none.

**Cost.** `RescueRequest` has two new fields. An earlier release ignores them, or leaves them out, and those rows are then in doubt as before.

**Left.** Rows that both histories may have changed are still in doubt: the import fails, and says that taking them may undo later changes. That includes rows which the first history had rescued from a region that lagged, and all rows if it issued any version before its override.
The guide now says to export before taking them.

Random orders of restores, overrides, imports and dropped tombstones were played on a ledger, 200,000 times, and each verdict was checked against the time at which the value was first written.
They found [one way](rescued-row-passes-for-a-later-write.md) to overwrite a newer value with nothing in doubt. They also found [another bug](delete-of-another-lost-history.md).
