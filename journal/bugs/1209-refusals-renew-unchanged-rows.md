# After many refusals, unchanged rows got new versions

- **Found by** a model that read the journal. [Bug 1140](1140-slow-request-renews-unchanged-rows.md) had left it, and the promise had been weakened from a row to its table.
- **How it showed.** Once writers had contended for any row of a rounded table, or a million rows had been refused, a write of a row's own bytes took a new version.
- **Cause.** A second copy yielded by versions, so every write had to leave one while a copy was expected.
- **Fix.** [Ranks](../tickets.md) are kept beside the rows, and count a write that changes nothing. Nothing is rewritten any more, and the guarantee again speaks of the row.
- **Test.** `TestContentionForOneRowGivesNoOtherRowANewVersion`. On `4783cbfe` the untouched row was acknowledged under a new version.
