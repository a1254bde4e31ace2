# A late salvage can undo what was published after an override, or leave lost rows out

**Open.** It is fixed for a group that has written at most 524,288 different rows since the override, deleted at most as many, and rescued at most a million. Past that, rows are in doubt, and neither choice may be right for all of them.

**How it showed.** A region was cut off through a restore, an override and the other region's salvage. The trainer went on. When the region returned, the guide said to import its rows with `--doubtful take`.

1. If the trainer's tombstones had been dropped by then, 72 deleted rows came back.
2. If there had been a second override, 596 rows went back to older values. A newer origin disk that came back did the same to 2,742 of 7,170.
3. An older origin disk was merged before the regions' salvage. The guide then said `keep`, which left 3,040 of 7,170 rows older than hosts had served them.

**Found by.** A tester of the operator's tools.

**Cause.** Only a row's version said that it had changed since the fork. A dropped tombstone has none, and an override gives all rows the same. The third is the [second salvage](bug-second-salvage.md).

**Fix.** From an override on, a group remembers when it last wrote each row, and when it last deleted each ([`ledger/touched.go`](../internal/publishing/ledger/touched.go)). None of those rows is in doubt any more, and the guide names no choice in advance.

**Tests.** `TestADeleteAfterAnOverrideOutlastsItsTombstone`, `TestLaterOverridesHideNoChangeSinceTheFirst`, `TestADropAfterAnOverrideLetsNoRowBack`, `TestRowsAreInDoubtOnceTheGroupHasForgottenWhichItWrote`.
The tester's cases were run again on real clusters, and every row was right. `TestASecondOverrideHidesNoChangeHoweverManyRowsWereWritten` is expected to fail.

**Cost.** After an override, and until a record is full and is dropped: an entry in a map for each row that changes, and up to 11 MB in the group's image for each of the two records. Each checkpoint copies them. The time was not measured.
An earlier release ignores them, and a group that it has overridden has none.

**What is left to try.** The records are in the image's summary, and so are bounded. Without a bound, the store would have to keep each row's earlier version through an override, and the origin its tombstones until the operator says that nothing will come back.
