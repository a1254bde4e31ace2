# An earlier release took an origin's folder, and skipped its override

**How it showed.** After an override, the origin nodes were restarted one by one on a173961. Versions fell by an era, and a fenced trainer's refused publish replaced 100 acknowledged rows. What was acknowledged there was gone after the next upgrade.

**Found by** a tester of upgrades, on real processes.

**Cause.** The override's entry had grown, and the folder's format had kept its number. That release skips an entry that it cannot read.

**Fix.** An origin node raises its folder to format 2 before it opens its log (`RaiseFormat` in [`disk/identity.go`](../../internal/storage/disk/identity.go)). Every earlier release refuses that.
That was not enough: started on empty folders, one by one, a173961 took snapshots and then acknowledged the fenced trainer. So a group that has been overridden gives no seat to an earlier release ([`group/seats.go`](../../internal/publishing/group/seats.go)).

**Tests.** `TestAnOriginsFolderIsClosedToEarlierSoftware`, `TestAnEarlierReleaseGetsNoSeatInAGroupThatWasOverridden`. Both cases were run again: the first node refused to start, or never became ready.

**Cost.** An origin node cannot go back to any earlier release on its folder, even one that could have read it, and nor can that release's `salvage` read it. The first start needs room for two small files. Relays' and hosts' folders are as they were.
A claim for a seat has one more field. Half way through the upgrade of a cluster that was ever overridden, a node that loses its folder must be started on the new release.

**What we decided against.** Raising the format only at an override. Other entries are new too, and a follower would have to look into each before logging it.
