# 1020: A rollback's dry run did not say that the rollback would be refused

**Fixed.** No row was lost and no answer was wrong. A model found it while it followed the manual's steps for an upgrade.

**Symptom.** After an upgrade from `cce6a6c3`, `freshet rollback --dry-run` to a time before the upgrade printed its counts and nothing else. The rollback was then refused, because the table "was still being filled" at that time. The table had been complete for minutes.

**Cause.** Only the rollback itself made the checks that `--force` overrides. And a table whose receipt came later than the chosen time was described as being filled, although nothing is known about it.

**Fix.** The dry run makes the same checks, and prints their refusal below the counts. It still succeeds, since the operator needs the counts to decide on `--force`, and since scripts may rely on that. The refusal now says that nothing shows whether the table was being filled.

**Test.** `TestADryRunSaysWhenTheRollbackNeedsForce` failed first.
