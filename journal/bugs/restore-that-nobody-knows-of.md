# Hosts go backward if the origin is restored and every copy that knew better is gone

**Fixed,** but for a remainder in the fault model; see the outcome below. When it was open, this file said: No fix is possible for this exact case, which is what remains of [bug 24](24-backward-after-restore.md).

**How it shows.** The origin is restored from a backup. Every relay and host that had a later publish starts on an empty or older folder, or is out of reach,
before any of them has reached the origin. The restarted nodes are fed the backup, and serve older versions than before.

**Why nothing can help.** Take a second world, in which the backup is the origin's newest state, and the same nodes have lost the same folders. There they must become ready:
an empty folder may cost only time. Every disk, process and message that they can reach is the same in both worlds, so they do the same in both.
Only a record outside the cluster could tell the two apart. One folder that knows is enough, if its node can reach the origin or the restarted relays in time.

**Test.** `TestNoHostGoesBackwardAfterEveryCopyThatKnewIsGone` is marked as expected to fail. Its control keeps one relay's folder, and passes.
So is `TestNoRelayGoesBackwardWhileTheOnlyHostThatKnowsIsOutOfReach`, in which one host knows, and is paused. A relay that has become ready meanwhile does not stop when that host returns, since a host may lie.

**Found by** the author of the fix for bug 24.

**Outcome.** The argument assumed that the second world must recover with no person. It need not: in both, the origin now waits for `freshet resume` or an override; see [witnessing a cold start](../witnessing-a-cold-start.md). Both tests pass. What is left is relays that go back to folders as old as the backup, and a false resume.
