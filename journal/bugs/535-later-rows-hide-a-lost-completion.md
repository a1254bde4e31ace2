# A rollback or an import after `reopen` hides a lost completion

**Fixed.** Found by a model that tested the fixes of releases, with a script on the real programs.

- **Cause.** The two records were compared by version, and those of a new era are always higher.
- **Fix.** A lost filling counts if it changed the record after the last catalog that both sides share.
- **Test.** `TestARollbackAfterTheRescueHidesNoLostCompletion`.
- **Cost.** A waiting release that was rightly filled anew meanwhile needs `complete --force`.
