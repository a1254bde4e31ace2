# An import kept to `--rate` only with the rows that it counted as changed

**How it showed.** `freshet import --rate 8kbps` of a salvage published 500 tombstones, four seconds' worth, in a tenth of a second. So it did with 100 rows that the lost history had changed back.
The links keep to their budgets whatever the origin takes, but a large salvage could have left regions further behind than the operator had allowed for.

**Found by** a tester of the fixes for rescues, by reading, and shown by another on real processes.

**Cause.** [Both kinds are published](older-salvage-revives-a-row.md) so that an older salvage cannot undo them, but the origin counted them only as unchanged, and the import paced itself by the counts.

**Fix.** The origin says how many there were (`RescueResponse.changed_back`), and the import waits for them too.

**Test.** `TestAnImportKeepsToItsRateWithRowsThatItCountsAsUnchanged`.

**Cost.** One more field in an answer. A leader of an earlier release does not send it, so such rows are not paced until the origin is upgraded.

**Tried against it** by another tester, who read the pacing and ran the test without the fix. Both cases then fail, in a tenth of a second. On overloaded cores they passed, since the import was slow anyway, so load can hide this bug but cannot trip the test's limit.
