# An override destroyed the last copies in a region

This is one half of bug 21. The other is an intact origin disk that returns.

**How it showed.** Two origin disks were lost while the region had every publish. The override replaced those rows on every node of the region.

**Cause.** An override stamps the origin's rows above all others, and nothing looked at the regions first.

**Fix.** A relay or host takes nothing from a sender whose override has lost some of its rows until it has written that partition to a folder `set-aside-N`.
`salvage` reads that like any data folder, and status names it. This needs no word from the origin, so it holds for a region that was cut off, and for a host.
The override also asks first. Relays tell every origin node how far they have got, and it refuses while a connected one is ahead and has not set its rows aside.
For a group with no leader the first run always refuses then, since the operator may prefer to wait for the absent members.

**Tests.** `TestAnOverrideKeepsWhatAConnectedRegionHolds`, `TestAfterAnOverrideHostsGoForwardToWhatTheOriginHasLeft`, `TestAnOriginFromAnOldBackupWaitsForTheOperatorsWord`,
`TestFaultsWhileTheOriginIsRestoredFromBackups`.

**Cost.** After an override that lost anything, every relay and host writes the affected partitions whole before it goes on, and needs the disk for that. One that cannot goes stale, and says why.
The operator must delete the folders.

Importing a salvage brings back writes, but not deletes. [`freshet redelete`](lost-delete-is-not-made-again.md) was added for those.

**Found by** the review that made the list of known bugs.
