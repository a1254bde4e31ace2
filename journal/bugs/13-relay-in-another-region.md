# A relay's folder was accepted in another region

**How it showed.** A relay kept its name and folder, its file listed it in another region, and it loaded the rows that it had saved in the first.

**Cause.** A relay's `IDENTITY` did not name its region. A host's does.

**Fix.** It does now, and a relay refuses to start on a folder of another region. A folder that has no region yet takes that of its next start.

**Tests.** `TestARelaysFolderIsRefusedInAnotherRegion`, `TestAFolderKeepsTheFirstRegionThatItIsGiven`.

**Cost.** A new field in `IDENTITY`, which earlier releases ignore. A relay that is moved in the very restart that upgrades it is not noticed, nor is one whose `IDENTITY` is damaged too.

**Found by** the review that made the list of known bugs.
