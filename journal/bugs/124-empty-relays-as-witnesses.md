# A cold start went on beside emptied relays

**Fixed.** Found by a model that tested what the documents admit. On a backup from just after the first publish, a host served lower versions in 8 of 16 tries.

**Cause.** The empty folder of a relay that the log had not registered counted as no loss. But the log may be older than the relay.

**Fix.** The special case is gone. Once a log has a version, no relay without a seal is a witness.

**Test.** `TestRelaysOnEmptyFoldersAreNoWitnessesThoughTheLogHasNeverSeenThem`. It replaces `TestRelaysThatHaveNeverRunWitnessANewCluster`, which demanded the bug: its folders are the same as after such a restore. One case of `TestAnImageKeepsTheRegisterEvenIfItIsEmpty` changed likewise.

**Cost.** An origin that has a cold start before some listed relay has ever connected needs `freshet resume`.

## A backup from before the first publish

**Cause.** A log with no version took any relay for a witness, so that a new cluster could restart before its relays had run.

**Fix.** Relays are sent a seal of version zero already. While the log has no version, the leader asks them until they have saved it, and the register then marks them `Sealed`. Such a relay with no seal is no witness.

**Test.** `TestABackupFromBeforeTheFirstPublishDoesNotPassForANewCluster`. `TestALostEditIsUndoneThoughNoOverrideIsNeeded` relied on the bug, and now runs `freshet resume`.

**Cost.** One more field in the register, and up to one more entry for each relay and group. A cluster with no rows needs `freshet resume` if a relay loses its folder in a cold start.

**What was left.** A backup from before any relay has saved a seal, which takes seconds once it has connected, still passed: `TestAnEmptiedRelayIsNoWitnessToALogFromBeforeItsFirstSeal`. Closing that would make every new cluster need `freshet resume` whose origin restarts before all its relays have run.

**Why no rule can tell.** Take a new cluster that loses power before its relays have run, and one that is put back to that moment beside emptied relays. Every origin and relay folder is the same in both. The first must go on, and the second must not. So only refusing both closes the rest. That was not built. It would also leave the same case with every folder empty, which is each cluster's first start.

**The last fix** refuses both. An empty log needs witnesses as any other does, and the register's `Sealed` is gone. A first start is no cold start, so it needs none. A new cluster whose origin restarts before all its relays have run needs `freshet resume`.
