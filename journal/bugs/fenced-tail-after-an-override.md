# A fenced trainer's publish came back by an override, or by a salvage

**How it showed.** A member's *tail* is the end of its log that it does not know to be committed. Three ways were left for a fenced trainer's tail to be published unasked:

1. The trainer was fenced [after a loss of power](fenced-tail-after-a-loss-of-power.md), and there was then an override, for any reason. The returning folder's tail was merged.
2. The tail stayed aside, as it should. But an import of its salvage took it, and counted no row as in doubt.
3. A leader was frozen through an override. On waking it logged a publish that the old trainer sent after the override, set that aside, and merged it.

**Found by.** Following up what the earlier fixes had left.

**Cause.** Trainers are restarted after every override, so a fence counted only if there had been none. A salvage did not say which rows came from a tail. And a leader counts its election timeout in ticks, of which a frozen one has none.

**Fix.** A group remembers its last fence before an override. A folder that is set aside says from which version on its rows are from the tail, and a salvage carries that, unless another of its folders knows them to be published.
Those rows are in doubt if a writer was replaced after the fork, and before any override. A leader takes no publish once it has gone unconfirmed for 3 s by its own clock, which is as long as an override waits for it.

**Tests.** `TestAFencedTrainersLastPublishComesBackNeitherByAnOverrideNorByASalvage`, `TestALeaderThatSleptThroughAnOverrideLogsNoPublishOfAFencedWriter`.

**Cost.** A file `PROVENANCE` in each folder that is set aside, and a field in checkpoints, manifests and `RescueRequest`. Folders and origins of an earlier release behave as before. A leader that wakes refuses publishes until its next confirmation.

**What is merged still, and must be,** is [an open bug](tail-that-may-be-acknowledged.md). A tail that was logged before an override, with no fence but that override's, comes back to rows that nobody has written since. Take two runs in which a follower loses its disk
just after the leader has logged a publish. In one it had stored the entry, and the publish was acknowledged. In the other it had not. The leader stops before it records a commit, so every disk that is left is the same in both.
A returning disk must bring back the first, and so it brings back the second. That publish was sent before the fence and had no answer, so its trainer could not count on its absence. An [import](merge-undoes-a-rollback.md) puts it in doubt.
Members that an override has left out also go on taking publishes for as long as they have a leader that they confirm, since they know of no fence.
What they acknowledge is on two of their disks, and is set aside before they rejoin, so it is not lost. And a merged row is published anew, on two disks, before any host has it.

**If a deposed leader's disk is the only survivor,** an override on it publishes its tail, for the same reason: that disk is the same whether or not a follower had stored those entries. They were sent before the override, and had no answer.
Nothing that another copy holds is lost by that. A region that followed the next leader sets its rows aside, and what that leader wrote replaces the tail's rows: `TestWhatADeposedLeaderNeverAcknowledgedPutsNoRowInDoubt`.
A row that only the tail changed keeps that change, even if its trainer was fenced in the part of the log that is lost. A salvage refuses that disk together with such a region's folders, as two histories.
