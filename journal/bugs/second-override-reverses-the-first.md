# A second override went back to the history that the first had given up

**How it showed.** After a restore, an override and a salvage, the trainer went on. Then two origin nodes were put on their folders from before the restore, both at once. The groups had no leader, and status pointed to `freshet override`.
That chose the two. Up to 1,523 of 2,870 rows then lacked publishes that had been acknowledged since the first override. They were set aside and not deleted, but in doubt, and neither choice was right for all.

**Found by.** A tester of the rescues.

**Cause.** Two members that agree outranked one that differs from both, whatever their eras.

**Fix.** A member comes last if its log lacks a later era that has had two voters (`handicap` in [`group/override.go`](../../internal/publishing/group/override.go)). The two then set their rows aside, and merge them like any returning disk.
Each node tells its own handicap, in the field that counted those that differ. So nodes of two releases still agree on one survivor, though it may be the old choice.

At first that held only for a member that differed from another. A tester then put one node on the backup itself, which differs from neither history, and it was chosen.

**Tests.** `TestASecondOverrideDoesNotGoBackToTheHistoryThatTheFirstGaveUp` and `TestASecondOverrideDoesNotGoBackToTheBackup`.

**Cost.** To go back to the folders from before an override, all three members must be put on them. If two are restored from a backup that is older than some override, and take publishes while the third is away, the override [has the operator choose](override-goes-back-to-an-unused-backup.md).
