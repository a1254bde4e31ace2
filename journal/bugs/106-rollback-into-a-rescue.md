# A rollback to a minute inside a rescue serves the backup

**Fixed.**

**Found by.** Two models, which tested restores and the record of requests.

**How it showed.** A rollback to a time between the override and the salvage's import deleted all 1,000 rows of the live release.

**Cause.** Only restore points up to the override were refused, though no host ever served the closed origin's rows.

**Fix.** A group records its last version when it reopens, and refuses every restore point up to that, and any while it is closed.

**Test.** `TestNoRestorePointLiesInsideARescue`.

**Cost.** A wrong salvage cannot be rolled back.
