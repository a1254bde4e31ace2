# A loss goes unseen if the origin's running machines are rolled back

**Outside the fault model.** It has since been [fixed in part](131-rolled-back-while-running.md). When it was open, this file said: Two fixes were tried for the first case, and failed. This is what remains of [bug 28](28-unseen-loss.md) and of [two futures of one term](two-futures-of-one-term.md).

**How it shows.** Origin machines are rolled back with their memory, as from a snapshot of a running virtual machine, and go on leading.
The first two cases need clocks that go back too, and are not set right until the group's versions have reached the lost ones.

1. A region is away, and the group issues the very version of the relay's last mark again. The relay is then fed as if nothing were lost.
   It serves the lost row as fresh, lacks the row that was published in its place, and goes backward at the next audit.
2. Only a host is ahead, since its relays have lost their folders. It serves the lost row as fresh once the versions have passed it, even if that one was not issued again. Only the origin knows which it has issued.
3. The member that was not rolled back first returns after the others have trimmed their logs past its last entry. It passes for one that lags, and a snapshot replaces its rows.
   It mixes nothing, but it may have had the last copy of the lost publishes.

By the code, an override after such a rollback also takes the lost rows for the group's own, unless the clock had jumped before their versions were reached. A relay then sets none aside, and a member's are not merged.

**Cause.** Copies are told apart by their terms' random ids, and no term begins. Both futures have one id, and use the same indexes and versions.

**What was tried.** Both were built in the ledger, and run against a leader and two relays. Neither changes the feed protocol.

- *Each second's versions begin at an offset,* a hash of its first publish. The lost mark then lies in a gap, which the group already sees, and the first test passes.
  But a member of an earlier release would give the same entry another version. And it is only likely to work: at 5,000 versions a second, the futures overlap about once in 50.
- *Half of a seal's MAC is mixed with a hash of the log,* as of the first version in that second. The group remembers one hash for each second, and both relays were named as ahead.
  But an earlier release would take every such seal for a forgery, and only 32 bits would stand against a real one. The first test, whose leader makes no seals, still failed.

With either, the relay still served the lost row if the snapshot and its last mark were in one second. And where the loss was seen, an override found no rows to set aside, since relays, merges and salvages all go by terms.

**What a fix would take.** A hash of the log in every mark, claim and copy's position, and a memory of the hash at every version that a copy may have stopped at. That memory grows with the publishes, as would the sums that the third case needs.

**Until then,** restart an origin node's process after its machine is rolled back, before it can reach the others, and treat its folder as [a volume's snapshot](../../docs/recovery.md).

**Tests.** `TestALossIsSeenThoughRolledBackMachinesIssueItsVersionAgain`, `TestALossIsSeenThoughOnlyAHostIsAheadOfClocksThatStayBack` and `TestAMemberFromAnotherFutureKeepsItsRowsThoughItReturnsAfterATrim` are expected to fail. No case has been run on real machines.

**Found by** the authors of the fixes for bugs 15 and 28.

**Outcome.** A machine that is rolled back with its memory has not restarted, and is in a state that it was once rightly in. docs/guarantees.md lists that in its fault model. The tests keep their controls, in which the clocks are right, and the other cases were deleted. They are [back as expected failures](303-tests-that-ci-did-not-run.md).
