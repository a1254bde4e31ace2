# A salvage that followed an export into a new cluster was passed over in silence

**How it showed.** A new cluster was loaded from the last export, and then from a region, which was newer. 518 rows counted as `NEWER AT THE ORIGIN`, even with `--doubtful take`, and the import exited 0.

**Found by.** A tester of the operator's tools.

**Cause.** The origin went by the times in the versions. In a new cluster those say when a row was loaded, and not how new it is.

**Fix.** A row of another cluster's salvage is never superseded. If the origin has written it, it is in doubt, and the operator chooses.

**Test.** `TestANewClustersRowsSupersedeNoSalvageOfTheOldOne`.

**Cost.** If a trainer has already published to the new cluster, the import needs `--doubtful keep`.
