# Members did not compare their expiry clocks or their record of changes

**Fixed in part.** Found by a model that read the design. Both decide which rows an entry changes.

**Fix.** A round's digest now has the clocks, and the two versions of the last override by which publishes are refused or rewritten.

**Test.** `TestMembersWhoseExpiryClocksOrOverridesDifferHaveDifferentDigests`.

**Open.** The rest of the record, which decides rescues, is guessed when an older checkpoint is loaded. Sound members can differ in it after an upgrade, and would be outvoted. `TestMembersWhoseLastUseDiffersHaveDifferentDigests` is expected to fail.
