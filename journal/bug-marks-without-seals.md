# A restored origin acknowledges publishes although relays are ahead of it, if they have no seal for that

**Open.**

**How it showed.** The release was rolled back on the origin alone, and it published. Its disks were then rolled back beneath their file systems, and started on this release.
Status named every relay as ahead, and publishes were acknowledged all the same. A snapshot that is younger than the rest between two seals does likewise.

**Found by.** A tester of the [seals](bug-stolen-relay-makes-a-witness.md).

**Cause.** Against a log that has a key, a claim with no seal is hearsay, or a stolen relay could halt the origin through its sibling. A leader of the earlier release makes no seals.

**Not built.** A relay could record that it had a mark straight from an origin node that makes none, and its claim would then have weight 1. Counting all hearsay again would bring back the thief.

**Meanwhile.** Those regions are not fed, and status tells the operator to stop the trainers. A backup that was copied as files, or marked as [the recovery guide](../docs/recovery.md#the-origin-is-behind) says, is not affected.

**Test.** `TestMarksThatAnEarlierReleaseDidNotSealHaltARestoredGroup`, which is expected to fail.
