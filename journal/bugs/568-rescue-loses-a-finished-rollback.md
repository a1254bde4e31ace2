# A rescue loses a finished rollback of a release that has since been left

**Open.** Found by a model that tested the fix of 556, with a script on the real programs. Its rows had not all crossed, and the release was promoted again with most of the bad ones.

- **Cause.** `reopen` asks for no proof of what was written while a release was live everywhere.
- **To try.** Have it prove `Written` for a release that is live nowhere. There was no time.
- **Test.** `TestALostRollbackOfAReleaseThatHasSinceBeenLeftNeedsProof` is expected to fail.
