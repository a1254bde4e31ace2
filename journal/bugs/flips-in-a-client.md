# A bit that flipped in an acknowledgement, or in an import's memory, was not noticed

**How it showed.** A trainer was told a version other than the one under which its rows were published. No host was affected.
And `freshet import` published a row that flipped after it was read from its file, while the origin was being asked for its own.

**Found by.** The author of [the checks on answers](flips-that-nothing-checks.md).

**Cause.** An acknowledgement had no checksum outside TLS. An import's rows had none from the read until they were published.

**Fix.** `PublishToGroupResponse` and `PublishResponse` have a checksum, which the leader makes as soon as it has applied the entry.
Both clients check it as it arrives, and send the request again if it fails. They check it once more when they have copied the versions out of it.

An import sums each chunk as it reads it, with a salvage's versions. It picks the rows that differ, sums those (`Batch.Summed`), picks them a second time, and checks the chunk.
The publisher checks that sum after it has made its own. The ids that an import deletes are held in the same way to the listing, and to a sum of the files' ids and tombstones.

**Tests.** `TestAVersionThatFlipsInAnAcknowledgementIsNoticed` and `TestAnImportPublishesNoRowThatFlippedInItsMemory` first showed it. New are `TestNoBitOfAnAcknowledgementCanFlipAndChangeAVersion`,
`TestBothKindsOfAcknowledgementHaveAChecksum`, `TestRowsThatChangeAfterTheyWereSummedAreNotSent` and `test_a_version_that_flips_in_an_acknowledgement_is_noticed`.
No test flips a bit in the ids that an import deletes.

**Cost.** 9 bytes for an acknowledgement. Old clients ignore the field, and an answer without it is taken as before.
An import rounds each row twice, hashes it a few more times, and copies the rows that differ, where it used to move them in place. These times were not measured.
