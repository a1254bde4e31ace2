# A wrong clock has an override give up the history that is in use

**Closed: see the end.** It was open for a group that has no leader, or whose leader has restarted since the last publish. Otherwise it is fixed.

**How it showed.** In the simulation a backup was overridden by a node whose clock was an hour ahead. The newer folders turned up, and took publishes. When a node came back on the backup, a second override had their leader give way, unasked.
The rows that lose are set aside and merged. Those in doubt stay in a folder that status names, and the origin has older values until someone salvages it.

**Found by** a tester, who read the code.

**Cause.** [Wall clocks](override-goes-back-to-an-unused-backup.md) decided whether each history had taken publishes since the override.

**Fix.** Two of those questions need no clock ([`group/override.go`](../../internal/publishing/group/override.go)). The overridden history knows from its own log whether it has written since.
And a leader that has seen its group take a write since it started never gives way: it stands if the other history is unused, and otherwise the operator chooses.

**Tests.** `TestALeaderThatHasTakenPublishesDoesNotGiveWayToAnOverrideByAFastClock`, `TestAHistoryWhoseClockWasPutBackDoesNotPassForAnUnusedBackup`. No real clock was set.
`TestAnOverrideWithoutALeaderAsksThoughTheLastOneWasByAFastClock` is expected to fail.

**Cost.** An answer between members has one more field. Some overrides ask that did not.

**What is left.** Take a second world, in which the clocks were right, and the newer folders took those publishes before the override. The folders hold the same in both, since neither history heard of the other.
In the second the override must stand unasked: `TestASecondOverrideDoesNotGoBackToTheHistoryThatTheFirstGaveUp` requires that. So it does in the first. Only asking in both would end it.

**Outcome.** An override always asks where logs differ, and takes `--from`. [The design](../no-guess-between-histories.md).
