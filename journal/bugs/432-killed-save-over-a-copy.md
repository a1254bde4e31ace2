# A killed save over a copied checkpoint was imported as a mix

**Fixed.** Found by a model that tested the fixes to the adapters and imports. Hosts served half of each step.

**Cause.** A folder whose files were all newer than its list passed for a copy.

**Fix.** Any file that is over a second newer than its list is refused.

**What failed.** At first such files passed if they had come at one pace. But a save that is killed soon after a slow copy leaves the same times as the copy alone.

**Tests.** `TestAFolderOfTwoSavesOrHalfOfOneIsRefused` and `TestAKilledSaveSoonAfterASlowCopyIsRefused`.

**Cost.** A copy, upload or download that writes the list first, and keeps no times, needs `--ignore-times`.
