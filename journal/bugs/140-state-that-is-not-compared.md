# Members did not compare their expiry clocks or their record of changes

**Fixed.** Found by a model that read the design. Both decide which rows an entry changes.

**Fix.** A round's digest now has the clocks, and the two versions of the last override by which publishes are refused or rewritten.

**Test.** `TestMembersWhoseExpiryClocksOrOverridesDifferHaveDifferentDigests`.

**The rest of the record,** which decides rescues, is guessed when an older checkpoint is loaded. Compared as it is, sound members would differ after an upgrade, and be outvoted. So the first round records the group's version, and the digest takes all versions up to that for the same. Of a salvaged span only the end is compared. Having the leader log its own record was considered, but under load it would be out of date before it was applied.

**Tests.** `TestMembersWhoseLastUseDiffersHaveDifferentDigests` and `TestMembersThatGuessedTheirChangesAgreeWithOnesThatKnow`.
