# A loss goes unseen if the origin's running machines are rolled back

**Open.** No fix has been tried. This is what remains of [bug 28](bug-28-unseen-loss.md) and [bug 15](bug-15-acknowledged-on-one-disk.md).

**How it shows.** Origin machines are rolled back with their memory, as from a snapshot of a running virtual machine, and go on leading.

1. Their clocks go back too, while a region is away, and the group issues the very version of the relay's last mark again. The relay is then fed as if nothing were lost.
   It serves the lost row as fresh, lacks the row that was published in its place, and goes backward at the next audit.
2. The third member was not rolled back, and returns when the leader's log is no longer the shorter. It applies the leader's entries on top of the lost ones, and counts toward an acknowledgement.
   The [comparison of the members](comparing-the-members.md) finds it only afterwards, and it gives up its rows for the others'.

By the code, a host that is ahead of emptied relays is not noticed either once the versions have passed it, even with right clocks: only the origin knows which versions it has issued. No test shows that case.

**Cause.** Logs are told apart by their terms' random ids, and no term begins. Both futures have one id, and use the same indexes and versions.

**What a fix would take.** A running hash of the log in every mark, claim and append, and a memory of past hashes to hold them against. That changes the feed protocol, the members' protocol and the folders.

**Until then,** restart an origin node's process after its machine is rolled back, before it can reach the others, and treat its folder as [a volume's snapshot](../docs/recovery.md).

**Tests.** `TestALossIsSeenThoughRolledBackMachinesIssueItsVersionAgain` and `TestAMemberFromAnotherFutureOfItsTermTakesNoEntry` are expected to fail. Each has a control that passes. Neither case has been run on real machines.

**Found by** the authors of the fixes for bugs 15 and 28.
