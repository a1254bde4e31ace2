# A new cluster keeps deleted rows if the copy that loaded it is not salvaged again

**Open.** No fix was tried. This is what remains of [a wider bug](bug-forgotten-delete-in-a-new-cluster.md).

**How it shows.** A new cluster is loaded from an export or a salvage of a lost one. A newer folder turns up, which has deleted some of those rows and dropped their tombstones, and is salvaged by itself.
`redelete --doubtful take` counts the rows as `UNKNOWN TO THE SALVAGE`, and succeeds. They stay, and are served.

**Cause.** The newer copy knows of the deletes only by lacking the rows. It also lacks every row that a trainer has added to the new cluster, and the origin cannot tell the two kinds apart.

**What a fix would need.** The origin would have to keep, for every row that it was loaded with, the cluster and the version that it came from. It keeps that only for a group's last million rows, and only of its own lost histories.
To delete all that the salvage lacks would lose the trainer's new rows.

**Meanwhile,** keep what loaded the cluster, and salvage it together with the newer folder. If it is gone, have the trainer delete the rows.

**Test.** `TestANewClusterLosesForgottenRowsThoughItsFirstCopyIsGone` is marked as expected to fail.

**Found by** the author of the fix for the wider bug.
