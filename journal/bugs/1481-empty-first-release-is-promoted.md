# After a restore, the retired and empty first release could be promoted

**Fixed.** A model that tested restores saw it listed as "complete, ready", and another tried the promotion.

**How it showed.** A new cluster was restored from one that had left `base`. `freshet release promote base` then succeeded, though that release had no rows.

**Cause.** A created release is checked for rows when it is completed. A model's first release is complete from the start.

**Fix.** A promotion of a first release that has no rows, in place of one that has, needs `--force`. Going back must work during faults, so it is refused only if every partition has answered.

**Test.** `TestASalvageOfTwoModelsNamesBothReleasesAndServesNeitherFirstOne`. Without the fix its last command succeeded.
