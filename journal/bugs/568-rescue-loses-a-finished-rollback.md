# A rescue loses a finished rollback of a release that has since been left

**Fixed.** Found by a model that tested the fix of 556, with a script on the real programs. Its rows had not all crossed, and the release was promoted again with most of the bad ones.

- **Cause.** `reopen` asks for no proof of what was written while a release was live everywhere.
- **To try.** Have it prove `Written` for a release that is live nowhere. There was no time.
- **Test.** `TestALostRollbackOfAReleaseThatHasSinceBeenLeftNeedsProof` was expected to fail.

**Since then.** A rollback gives [receipts](../receipts.md), and `reopen` opens a table whose last one it cannot prove. The test passes, as does `TestALostRollbackKeepsAReleaseThatWasLeftFromComingBack` on the real programs.
