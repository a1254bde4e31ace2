# An override took one group back to a backup that another had left

**How it showed.** A backup was restored and overridden, and left unused. The newer folders turned up, and a trainer went on with those, in one group of two. One node then got the backup's folder back.
`freshet override` kept the newer log in that group, and took the other back to the backup. In our run the merge brought every row back, but a working group had been stopped, and a region set its rows aside.

**Found by** a tester, who read the code. It was then shown on real processes.

**Cause.** [The choice of a history](override-goes-back-to-an-unused-backup.md) was made for each group by itself, and a quiet group looks as if it were still given up.

**Fix.** Each plan says whether the history without the override has gone on, or would be given up. If groups differ in that, the command acts on none of them, and has the operator choose ([`client/override.go`](../../client/override.go)).

**Test.** `TestAnOverrideDoesNotTakeOneGroupBackToAHistoryThatAnotherHasLeft`. The case was run again, and the advice followed.

**Cost.** Two more fields in `OverridePlan`, and one more case that takes the operator's steps. An earlier release's tool or node decides as before, and so does `--group`, for the groups that it leaves out.
