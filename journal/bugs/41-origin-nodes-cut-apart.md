# No trainer could start while two origin nodes could not reach each other

**How it showed.** Two origin nodes were cut from each other, and both reached the third. Every group had a leader and took publishes, yet opening a writer timed out,
and status said that a group had no leader and suggested an override.

**Cause.** Each group's leader checks a writer's epoch with the leader of group 0, and could only call it directly. Status took a leader that had not reported to it for none.

**Fix.** The root is that of [bug 42](42-trainers-cut-from-different-nodes.md): a publish had no way to its leader but the direct one. It can now go through a node that reaches the leader, and so can this check.
Each member also reports whom it follows, and status believes it about a leader that does not report.

**Test.** `TestATrainerStartsWhileTwoOriginNodesCannotReachEachOther`.

**Cost.** For the second or two until its followers notice, status names a leader that has died.

**Found by** the review that made the list of known bugs.
