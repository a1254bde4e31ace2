# A member mixed two futures of one term

**How it showed.** Origin machines were rolled back with their memory, as from a snapshot of a running virtual machine, and the leader went on in its term.
A member that had not been rolled back returned when the leader's log was no longer the shorter. It applied the leader's entries on top of the lost ones, and counted toward acknowledgements.
If only the leader was rolled back, it took its followers' commit index for their word on its new entries, and acknowledged publishes that one disk had.

**Cause.** Logs were told apart by their terms' random ids. Both futures have one id, and use the same indexes.

**Fix.** Each entry has a sum of the log's checksums of its term's entries up to it ([`group/sums.go`](../../internal/publishing/group/sums.go)). The previous entry's checksum alone would not do: two futures can have a like entry after unlike ones.
An append, a heartbeat and an acknowledgement carry the sum of the entry that they rest on, and are dropped if the receiver has another. A verdict carries the sums of the last entries that both logs have.
So the members [differ](../rescues.md), and each keeps its data until an override. Checkpoints keep the last sum of each term, and those that another node last asked about.

Also, a leader whose wall clock jumps by over a second names its term anew before its next publish ([`group/jump.go`](../../internal/publishing/group/jump.go)).
A rollback then shows in the history once the clock is right, so a host is judged as after a restore, even by relays that have lost their folders.

**Tests.** `TestAMemberFromAnotherFutureOfItsTermTakesNoEntry`, which was expected to fail, and the others in `group/two_futures_test.go`. They play one seed twice, and move a running member from one future to the other.
`TestAMessageOfAnotherFutureContradictsALog`, `TestSumsAreTheSameAfterARestartWhereverTheLogWasTrimmed`. No real machine has been rolled back.

**Cost.** A second CRC of each entry on each member, which was not measured, 24 bytes of memory for each entry in the log, and up to 11 bytes in a message. A leader's stall of over a second adds a term to the history, which keeps 4,096.
A flipped bit in a sum [kept a member out](flipped-sum.md), which is fixed.

**Upgrade.** The sum travels in a field that Raft reads only in rejections, and an earlier release ignores it. A missing sum contradicts nothing. So the check is complete from the first term that begins after the last node's upgrade.

**Tried against it.** A tester who did not write it took the checks out, and six tests failed. They ran the group's four simulations on 500 to 1,100 more seeds each,
and the audit's `clocks`, and its `upgrade` from the release before. No member was wrongly kept out. But the term's new name [kept rows from being merged](renamed-tail.md), which is fixed.

**Left.** [Three cases are open](rolled-back-while-running.md).

**Found by** the authors of the fix for [bug 15](15-acknowledged-on-one-disk.md).
