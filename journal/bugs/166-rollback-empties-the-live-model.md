# A rollback to before the first import empties the live model unasked

**Fixed.**

**Found by** a model that played the limits which the documents admitted.

**How it showed.** None of 5,000 rows was left, with exit 0.

**Cause.** A first release has no record of when it was complete.

**Fix.** Each group says whether the release had any row at the restore point. If none had and it is live, the rollback needs `--force`. We did not judge each table, since a table that bad training first filled should go. A time in the middle of the first import is still accepted.

**Test.** `TestARollbackEmptiesALiveReleaseOnlyIfForced` and `TestAReleaseHadRowsAtAPointIfOneIsThatOldOrInTheHistory`.

**Cost.** If every row has changed since, the check scans the release's versions.
