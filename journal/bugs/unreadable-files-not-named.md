# A recovery passed over the files that a relay had set aside as unreadable

**How it showed.** The origin was restored from a backup. Both relays started on folders in which three logs could not be opened, and [set those aside](unreadable-checkpoint.md).
After the override, status named only the folders `set-aside-1`. Their salvage and import succeeded, and 6 of the 12 lost rows were still old. With readable logs, none was.

**Found by** a tester who attacked that fix, on real processes.

**Cause.** Only the node's log named those files, once, as it started. The steps of a recovery go by status.

**Fix.** A node reports `node_trouble` for as long as its folder has such a file ([`regional/lostrows.go`](../../internal/node/regional/lostrows.go)), and those steps say to salvage them.
That comes before the notice of the folders, behind which status cut it off. A salvage of the renamed files brought back the 6 rows.

**Test.** `TestFilesThatCouldNotBeReadAreNamedUntilTheyAreDeleted`.

**Cost.** After a failed read at a start, the warning stays until an operator deletes the files.

**Attacked** by another tester. The test fails without the fix, and passed 10 times with the race detector on busy cores. The recovery was not played again.
