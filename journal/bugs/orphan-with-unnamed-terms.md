# The rows of a damaged member's log could be removed beside two restored members

**How it showed.** The first 64 KiB of a member's checkpoint were damaged, and its log no longer had any term's first entry. The other two members were restored from a backup, and had reached the same index in a term of the same number.
The node took the group to have its log, and removed [the rows that it set aside](log-of-a-damaged-member.md), which may have been the last copy of acknowledged publishes.

**Found by.** The author of that fix.

**Cause.** The ids of the log's terms were in the checkpoint, so terms were compared by number and era. The log [records them too](guessed-folder-outlived-an-override.md), but not if an earlier release or a start on a nearly full disk last trimmed it, or if it is damaged as well.

**Fix.** Numbers prove nothing any more (`Node.Covers`). Such a folder is merged row by row, and goes only if the group has each row's bytes, or has surely written the row later.
That alone made `TestTheRowsOfAnOrphanedLogGoOnceTheGroupHasThatLog` fail: a damaged log that had lost its first bootstrap passed over its own record of terms. It now uses that record, if the checkpoint is of the same member.

**Test.** `TestAnOrphanWithUnnamedTermsIsNotCoveredByAnotherHistory`.

**Cost.** Where the ids are nowhere, the fault of one disk can leave a folder with rows in doubt, which status names until the operator has chosen.
