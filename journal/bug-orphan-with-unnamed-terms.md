# The rows of a damaged member's log can be removed beside two restored members

**Open.**

**How it showed.** The first 64 KiB of a member's checkpoint are damaged, and its log no longer has any term's first entry. The other two members were restored from a backup, and have reached the same index in a term of the same number.
The node takes the group to have its log, and removes [the rows that it set aside](bug-log-of-a-damaged-member.md), which may be the last copy of acknowledged publishes.

**Found by.** The author of that fix.

**Cause.** The ids of the log's terms were in the checkpoint, so terms are compared by number and era.

**Not built.** Keeping such a folder always would leave the operator rows to choose from after the fault of one disk, which `TestTheRowsOfAnOrphanedLogGoOnceTheGroupHasThatLog` forbids.
Writing the present term's id at the start of each file of the log would settle it, and changes the log's format.

**Test.** `TestAnOrphanWithUnnamedTermsIsNotCoveredByAnotherHistory`, which is expected to fail.
