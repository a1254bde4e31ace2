# Drained nodes delete the history that a rollback is reading

**Fixed.**

**Found by** a model that tested releases and rollbacks.

**How it showed.** With all six nodes up, a paced rollback failed after 8,000 of 30,000 rows.

**Cause.** A node that has left a group hears of no rollback, and deleted its files by age.

**Fix.** Each read names its rollback, and the node pins the restore point first, in an empty file. It drops the pin only when the leader of group 0 says that the rollback has ended. A failed one keeps its pin, and may be tried again whatever its age.

A lease that the rollback renews was the alternative. It would lapse while group 0 has no leader.
Our first try had one comparison backwards, and its test hid that: under TLS the question was refused, so no pin was ever dropped. The tester's script, without TLS, showed it.

**Test.** `TestDrainedNodesKeepTheirHistoryUntilARollbackHasEnded` and `TestAPinOutlastsTheHistoryAndARestart`.

**Cost.** Files named `undo-pin-*`, and two fields of `ReadHistoryRequest`. Origin nodes may call `GetRollback`.
