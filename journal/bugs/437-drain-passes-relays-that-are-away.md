# `drain` went ahead while the relays that it waited for were away

**Fixed.** Found by a model that tested the origin and its disks. They were down for 1.5 s. All seats moved to nodes that their files lacked, and their shard was stranded.

**Cause.** The fix of 136 compared counts of connected relays, so one that was away counted for nothing.

**Fix.** The incoming node names the listed relays that are not connected to it. The move waits while any of them is in a group's register. The register is in the log, so a change of leader forgets nothing. Excusing suspended relays would only have moved the fault from 1.5 s to 15.

**Test.** `TestNoSeatMovesToANewNodeWhileARelayIsAway`.

**Cost.** `drain` and `rebalance` wait for a relay that is down or cut off, until it calls or is removed. They name it. `replace` does not wait.
