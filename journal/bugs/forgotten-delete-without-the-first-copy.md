# A new cluster keeps deleted rows if the copy that loaded it is not salvaged again

**Closed: see the end.** A fix was tried, and lost rows. This is what remains of [a wider bug](forgotten-delete-in-a-new-cluster.md).

**How it shows.** A new cluster is loaded from an export or a salvage of a lost one. A newer folder turns up, which has deleted some of those rows and dropped their tombstones, and is salvaged by itself.
`redelete --doubtful take` counts the rows as `UNKNOWN TO THE SALVAGE`, and succeeds. They stay, and are served.

**Cause.** The newer copy knows of the deletes only by lacking the rows. It also lacks every row that a trainer has added to the new cluster, and the origin cannot tell the two kinds apart.

**What was built, and how it failed.** Each group recorded the spans of versions that imports had given, as it does for rescues. That does tell a loaded row from a trainer's.
`redelete` then offered another cluster's absences too, and the origin deleted those rows that still had a loaded version. This bug's test passed.
But `TestANewClusterKeepsTheRowsThatWereAddedAfterASalvagedFolder` lost 40 acknowledged rows, with none in doubt. There the folder is the *older* copy, and lacks the rows because they were added after it.
Asking the operator would not do either: [neither copy need be the newer as a whole](salvage-over-a-newer-export.md).

**Why nothing that the origin keeps will do.** In both tests the new cluster has been given the same ids and values, by the same calls. In both the salvage has the same 60 rows, no tombstones, and a version up to which it has forgotten deletes.
Only the old cluster's versions of the 40 rows tell the two apart, and the import left those in the files. So no fix is possible for a cluster that has been loaded already.

**What a fix would need.** An import would have to tell the origin, for each partition of its files, the cluster, the history and the highest version that they came from, and each group would log and save that beside the spans above.
A loaded row could then go if the salvage has followed that history past that version. That takes a new call, log entry and field in the image, all to delete rows, and was not built.

**What has changed.** `redelete` now says what to do about such rows, and fails unless it is given `--doubtful`. They stay whichever is chosen. It cannot tell them from a trainer's new rows, so it fails for those too.
A tester saw its test fail without that change, and ran the other tests of a new cluster and the audit's `begin-again`, which passed.

**Meanwhile,** keep what loaded the cluster, and salvage it together with the newer folder. If it is gone, have the trainer delete the rows.

**Test.** `TestANewClusterLosesForgottenRowsThoughItsFirstCopyIsGone` is marked as expected to fail.

**Found by** the author of the fix for the wider bug.

**Outcome.** `redelete` fails until it is given `--unknown keep` or `--unknown delete`. [The design](../no-guess-between-histories.md).
