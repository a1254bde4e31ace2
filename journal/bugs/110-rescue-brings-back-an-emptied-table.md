# A rescue brings back the rows of a release's emptied table

**Fixed.**

**Found by.** A model that tested backups and restores.

**How it showed.** Hosts served 100 of 100 deleted rows after a rescue in which every step exited 0.

**Cause.** A salvage left out a release's table that had no rows or tombstones, and so had no deletes for it.

**Fix.** It lists every table that a catalog or a copy names, unless its release has ended.

**Test.** `TestASalvageListsAReleasesTableThatHasNoRows`.
