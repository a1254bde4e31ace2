# The audit rolled back into a rollback without `--force`

**Fixed.** Found by a model that ran the whole audit: `together` failed on seed 171625. The audit was wrong.

- **Cause.** It may choose a point within an earlier rollback. Since the fix of bug 536, the manual asks for `--force` there, and the command was refused for two minutes.
- **Fix.** It adds `--force` only for a point between the start and the end of one of its own rollbacks. The rows are checked as before, and another model has checked the change.
- **Test.** The scenarios `together` and `rollbacks`. Which points they choose depends on the wall clock, so a seed does not repeat the case.
- **Cost.** None. The product is unchanged.
