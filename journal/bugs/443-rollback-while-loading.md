# A loading release is rolled back into its import, and goes live in part

**Fixed.** Found by a model that tried to break the fixes of releases and rollbacks, with a script on the real programs.

- **How it showed.** The release went live without 25,200 of 60,000 rows.
- **Cause.** The check went through the versions of the completion, and a loading release has none.
- **Fix.** Its rollback deletes rows only with `--force`, as in [434](434-going-back-between-two-completions.md).
- **Test.** `TestGoingBackToBetweenTwoCompletionsDeletesNothingUnasked`.
- **Cost.** None.
