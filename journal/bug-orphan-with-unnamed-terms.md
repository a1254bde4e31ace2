# The rows of a damaged member's log can be removed beside two restored members

**Open.**

**How it showed.** The first 64 KiB of a member's checkpoint are damaged, and its log no longer has any term's first entry. The other two members were restored from a backup, and have reached the same index in a term of the same number.
The node takes the group to have its log, and removes [the rows that it set aside](bug-log-of-a-damaged-member.md), which may be the last copy of acknowledged publishes.

**Found by.** The author of that fix.

**Cause.** The ids of the log's terms were in the checkpoint, so terms are compared by number and era.

**Not built.** Keeping such a folder always would leave the operator rows to choose from after the fault of one disk, which `TestTheRowsOfAnOrphanedLogGoOnceTheGroupHasThatLog` forbids.
The log [now records those ids](bug-guessed-folder-outlived-an-override.md), so this is left only where that record is missing: the log was last trimmed by an earlier release or by a start on a nearly full disk, or is damaged too.

**Test.** `TestAnOrphanWithUnnamedTermsIsNotCoveredByAnotherHistory`, which is expected to fail.
