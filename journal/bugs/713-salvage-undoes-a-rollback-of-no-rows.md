# A salvage undid, unasked, a rollback that had changed no row

**Fixed.** Found by a model that tested [the rule for salvages](../salvage-only-on-proof.md), on the real programs.

**Cause.** A rollback's stop counted as a comparison, but not as a use of the group. Comparisons matter only to rows in doubt, and only a use puts rows in doubt.
So in a group where the rollback found every row right, as on a backup from before the bad training, a plain `freshet import` of the salvage published the bad rows.

**Fix.** A rollback logs a comparison before its stop, as an import does.

Taking any stop for a use needs no entry. But `rollback --resume-writers` logs a stop too, and the manual has it run before an ordinary salvage, which would then always ask.
Changing what an old stop does would also make members differ that were upgraded at different points of the log.

**Test.** `TestASalvageAsksAfterARollbackThatChangedNoRow`, and the mutant `salvage-undoes-a-rollback-of-no-rows`, which is the code as it was.
