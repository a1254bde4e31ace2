# A guessed folder stayed though the group had its log, and importing it overwrote newer rows

**How it showed.** One member was down, and the first bytes of its checkpoint were damaged. A second lost its disk. The operator overrode on the third, which had every entry.
The first came back, and its `guessed-group-*` folders stayed, as if they were the last copy of some rows. The documented import with `--doubtful take` then put 616 acknowledged rows back to older values, and `redelete` deleted 23 newer ones.

**Found by.** A tester of [the fix that added those folders](log-of-a-damaged-member.md).

**Cause.** A folder goes once the group proves to have its log. After an override that takes a term's id, since term numbers may have been used again. The id is a hash of the term's first entry.
Once that entry had been trimmed, or if the member began from a snapshot, only the checkpoint's header had it.

**Fix.** The log has it too. The bootstrap that follows a snapshot lists the last terms, and before each trim the log is given a record of the terms up to each member's checkpoint, which every later segment repeats (`group/orphan.go`).

**Test.** `TestTheRowsOfAnOrphanedLogGoIfAnOverrideKeptThatLog`, for a trimmed log and for one that follows a snapshot.

**Cost.** Up to one more fsync in each round of checkpoints, and about 400 bytes for each group, in that frame and at the start of each segment. An earlier release repeats the records, and otherwise ignores them.

**Not built.** Terms could be compared by number with the history from before the override. But members that were restored from a backup use numbers again, and an override often follows a restore. That would delete the last copy of acknowledged rows.

**Left.** The folder still stays after an override if the ids are nowhere: the log has not been trimmed by this release, or its records are damaged as well as the checkpoint,
or a start on a nearly full disk trimmed a term's first entry before any round recorded it. Nothing changes unless the operator takes the rows, and docs/origin.md says when not to.
That the folder stays is no fault. Without the ids, the node has the same files and hears the same whether the group kept its log or another with the same numbers, and in the second case the folder [is the last copy](orphan-with-unnamed-terms.md).
It blocks nothing, and each such folder takes a damaged disk.
