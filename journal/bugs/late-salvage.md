# A late salvage can undo what was published after an override, or leave lost rows out

**Closed: see the end.** It is fixed for writes, however many. It is left for deletes: once a group has deleted over 524,288 rows since the override, and a partition over a sixteenth of its own,
the salvaged rows which that partition lacks are in doubt. `--doubtful take` then brings deleted rows back, and `keep` leaves out rows that only the lost history had added.

**How it showed.** A region was cut off through a restore, an override and the other region's salvage. The trainer went on. When the region returned, the guide said to import its rows with `--doubtful take`.

1. If the trainer's tombstones had been dropped by then, 72 deleted rows came back.
2. If there had been a second override, 596 rows went back to older values. A newer origin disk that came back did the same to 2,742 of 7,170.
3. An older origin disk was merged before the regions' salvage. The guide then said `keep`, which left 3,040 of 7,170 rows older than hosts had served them.

**Found by.** A tester of the operator's tools.

**Cause.** Only a row's version said that it had changed since the fork. A dropped tombstone has none, and an override gives all rows the same. The third is the [second salvage](second-salvage.md).

**The first fix** had a group remember, from an override on, when it last wrote each row and when it last deleted each (`ledger/touched.go`). The guide names no choice in advance any more.
But each record holds half a million rows, which a real model passes in seconds. With 1.8 million rows written between two overrides, `take` still put 30 of 100 rows back to older values.

**The second fix** needs no record of rows (`exporter/past.go`).

1. An override never did visit the rows: the store raises their versions as they are read. Only a saved image lost the versions beneath. It now carries them, and a rescue goes by those.
   An image that is saved while an override is applied leaves that override to the log.
2. After an override, the origin keeps a partition's tombstones until they take a sixteenth as much memory as its rows. It also remembers the newest that it has really dropped, which a second override used to hide.
3. Of a rescue whose rows it has forgotten, a group still remembers how far the copy had got (`ledger/rescued.go`). A row from beyond there is taken.
   So after an origin disk, which had every change up to there, `keep` is right for the rest. After a region, salvage its folders together with the later ones.

**The third fix** is for a disk whose log ended in entries that were never committed. No later history leads through those, so part 3 took no row at all after such a disk.
A group now remembers how new each rescue's own rows were, and keeps those of the tail one by one. A row of the tail that another history has changed is in doubt, as after a small rescue: [taking the other's was wrong](backup-taken-for-an-election.md).

The small records stay, for a small model that deletes most of its rows.

**Tests.** For the first, `TestADeleteAfterAnOverrideOutlastsItsTombstone`, `TestLaterOverridesHideNoChangeSinceTheFirst`, `TestADropAfterAnOverrideLetsNoRowBack` and `TestRowsAreInDoubtOnceTheGroupHasForgottenWhichItWrote`.
For the second, `TestASecondOverrideHidesNoChangeHoweverManyRowsWereWritten`, `TestImagesThatAreSavedAmidOverridesHideNoChange`, `TestAfterAnOverrideTheOriginKeepsTombstonesThatTakeLittleRoom`,
`TestATombstoneThatIsDroppedAfterASecondOverrideLetsNoRowBack`, `TestAnOverrideThatAnEarlierReleaseAppliedCountsAsTheFirst`, and the cases "too many" of `TestARescuedRowIsComparedByTheVersionThatItHadWhenItWasLost`.
For the third, `TestALargeRescueFromADiskWithAnUncommittedTailLeavesNoNewerRowInDoubt` and `TestALargeRescueFromADiskIsJudgedAsASmallOneIs`. It was not run on real processes.
The case of 1.8 million rows was run again on real processes, from checkpoints, and all 100 rows were right. The releases 294155b and a173961 then started on those folders. Parts 2 and 3 were tested at that size on no real cluster.
`TestADeleteOutlastsItsTombstoneHoweverManyRowsWereDeleted` is expected to fail.

**Cost.**

- After an override, and until a record is full and is dropped: an entry in a map for each row that changes, and up to 11 MB in the group's image for each of the two records.
- After an override, an origin node takes up to a sixteenth more memory for its rows, for as long as they have seen so few deletes. A new relay's first load has those tombstones too.
- After an override, each checkpoint scans the rows twice, and has 16 bytes more for each row not written since. For two million rows of 4 bytes, the worst case,
  an image grew from 48 to 80 MB, its saving from 0.2 to 0.4 s, and its loading from 0.9 to 1.1 s.
- After a rescue of over a million rows, a group's image has up to about 20 MB more.
- An earlier release passes over all of this, and saves none of it. What a member has loaded from such an image may be in doubt as before.

**What is left, and why no fix is possible in bounded room.** Let the lost history have added n ids that the restored origin never had. After the override, a trainer deletes some of them, having added them or not.
Whichever it chose, the origin ends with the same rows, and the salvage is the same. A right import adds exactly the others, so the origin must be in a different state for each of the 2^n choices: it needs n bits, in memory or on disk.
It does not know those ids until the salvage comes, nor whether one ever will, and ids may churn for ever. So for any fixed room there is an n that defeats it. What it can do is know when it has forgotten, and it does: the rows are in doubt, and the import fails.

- A Bloom filter of deleted keys only moves the limit. It can show that a row was not deleted, but never that it was, so a deleted row stays in doubt. Once it is full, all do. It was not built.
- The origin could keep every tombstone until the operator says that nothing will come back, and refuse deletes when its room is full. That stops a trainer for the sake of a region that may never return. It was not built either.

**Since then.** That record is gone. A salvage now [asks whenever the origin has been used](../no-guess-between-histories.md).

**Outcome.** The records are gone. A late salvage changes nothing until the operator chooses, and the argument above stands as a limit of `--doubtful merge`. [The design](../no-guess-between-histories.md).
