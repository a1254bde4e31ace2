# A rescue brings back a retired release, which crosses unpaced

**Fixed.**

**Found by.** A model that tested backups and restores.

**How it showed.** A host went from 200 rows to 20,200, and refused the live release for about 20 s.

**Cause.** The regions handed back the retirement, and nothing dropped the backup's rows.

**Fix.** A group drops the tables of ended releases before it reopens. If only a region that returns later knows of the retirement, the release is listed as retiring, and `release retire` drops it.

**Test.** `TestARescueBringsBackNoRetiredRelease`.

**Cost.** The drop is a use of the group, so a salvage that follows it asks for `--doubtful`.
