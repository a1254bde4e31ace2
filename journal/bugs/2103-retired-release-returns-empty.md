# 2103: A restore into a new cluster brings back a retired first release, empty

**Fixed.** A model that [tested imports](../tries-against-imports-and-releases.md#leads) noted it as a lead. We repeated it on two real clusters.

**How it shows.** `base` was retired, and an export was restored into a new cluster. There `base` was complete and ready, and a reader that was pinned to it got "not found". Our first test passed, since hosts refuse `base` for a moment after the switch.

**Cause.** A new cluster has `base` from its file, and the import does not retire it.

**Fix.** An export or a salvage records the first releases that were retired. A restore already keeps the release that it leaves open until after the switch, so hosts refuse it. It now retires that release before it would have closed it, unless it has rows. There is no moment at which hosts answer from it.

An export by 102c2244 or earlier has no such record, and one made with `--release v2` gave the same "not found". If an export has read nothing of the first release, that now stays open, and the import says to import or retire it. Retiring it unasked was rejected, since that is for good, and its rows may be in another export. Leaving it open in every case was rejected too, since status would warn of a stalled load after each ordinary restore.

An import whose `--table` leaves out rows of `base` that the export has still closes it, empty. That is the operator's choice, and `TestARestoreThatIsKilledBeforeItsSwitchServesNoOtherRelease` requires it.

**Test.** `test_a_retired_first_release_is_refused_after_a_restore` failed before the fix and passed after it. It started two clusters, so it was then replaced by a check in `TestARestoreIntoANewClusterServesTheReleaseThatWasLive`, which makes that restore anyway. That requires the same refusal, fails on any "not found" before it, and also restores an export of `v2` alone. It fails without the fix. No test covers a salvage of a cluster that has retired `base`.
