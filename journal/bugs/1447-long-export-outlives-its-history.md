# An `export --at` that took longer than `origin.history` failed for good

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** With 24 groups and a history of 30 s, an export that was held back for 45 s failed with "the history has a gap".

**Cause.** The export read a group's history only when it listed one of that group's partitions, six at a time.

**Fix.** It reads every group's history before its first row, and again every five seconds. An export whose whole process is paused for longer than the history still fails if rows changed meanwhile.
Having the origin keep the history for an export was not built, since a stuck export would then fill the origin's disks.

**Test.** `TestAnExportOfOneMomentKeepsUpWithEveryGroupsHistory`.
