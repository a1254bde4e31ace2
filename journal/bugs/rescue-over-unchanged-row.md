# A rescued row came back over a later publish that had left the row unchanged

**How it showed.** In the audit's `override-intact`, a row of a rounded table had been deleted only on the absent disk. After the override the trainer published the bytes that the survivor had, and was acknowledged.
The disk returned, and its delete was merged over that publish. An import of a salvage could do the same with a value.

**Cause.** A write of a row's own bytes takes no version, so the row did not look written since the fork.

**Fix.** A row's first write after an override always takes a version. Before an override, the group [remembers the rows that it has left alone](every-rescued-row-in-doubt.md).

**Test.** `TestASalvagedRowIsJudgedFromTheFork`, in the cases about a row's own bytes.

**Cost.** After an override each row of a rounded table crosses the links once more when it is next published, even if its bytes are the same. That was not measured.

**Found by** the audit.

**What failed.** At first the doubt passed over rows that an earlier rescue had brought back. A reader of the fix noticed that.
