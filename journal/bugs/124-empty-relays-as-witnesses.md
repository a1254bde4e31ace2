# A cold start went on beside emptied relays

**Fixed in part.** Found by a model that tested what the documents admit. On a backup from just after the first publish, a host served lower versions in 8 of 16 tries.

**Cause.** The empty folder of a relay that the log had not registered counted as no loss. But the log may be older than the relay.

**Fix.** The special case is gone. Once a log has a version, no relay without a seal is a witness.

**Test.** `TestRelaysOnEmptyFoldersAreNoWitnessesThoughTheLogHasNeverSeenThem`. It replaces `TestRelaysThatHaveNeverRunWitnessANewCluster`, which demanded the bug: its folders are the same as after such a restore. One case of `TestAnImageKeepsTheRegisterEvenIfItIsEmpty` changed likewise.

**Cost.** An origin that has a cold start before some listed relay has ever connected needs `freshet resume`.

**Open.** A backup from before a group's first version still passes for a new cluster beside empty relays: `TestAnEmptiedRelayIsNoWitnessToALogWithNoVersion`. The fix would be to drop `Highest == 0` from `mayHaveLostSeals`. Every new cluster whose origin restarts before all its relays have run would then need `freshet resume`. That has not been tried.
