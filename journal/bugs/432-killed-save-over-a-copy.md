# A killed save over a copied checkpoint was imported as a mix

**Fixed in part.** Found by a model that tested the fixes to the adapters and imports. Hosts served half of each step.

**Cause.** A folder whose files were all newer than its list passed for a copy.

**Fix.** Such files must also have come at one pace: a pause of over four times what the earlier ones explain is refused. A save that follows a slow copy sooner than that is not seen. Refusing all such folders would have everyone who copies one give `--ignore-times`.

**Test.** `TestAFolderOfTwoSavesOrHalfOfOneIsRefused`; the expected failure `TestAKilledSaveSoonAfterASlowCopyIsRefused`.

**Cost.** A copy that stalled needs the flag.

A reviewer did not accept that no fix exists: refusing all such folders is one, and its cost is allowed.
