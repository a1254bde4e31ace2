# A second restore of one backup put every differing row in doubt

**How it showed.** After a restore, an override and an import, the same backup was restored again. The next import left 4,078 rows in doubt.

**Found by.** A tester of the operator's tools.

**Cause.** A copy was sent only the terms from its own highest version on. One on a lost log had none of those, and so forgot all that it shared with the backup.

**Fix.** A copy that is below an override is sent 16 terms more.

**Test.** `TestARegionThatFollowsAnOverrideRemembersWhatItSharesWithTheBackup`.

**Cost.** About 300 bytes for each partition, in the messages that carry terms to such a copy. If the backup is more than 16 terms further back, the rows are in doubt as before.
