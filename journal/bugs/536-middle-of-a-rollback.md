# The middle of a rollback counts as a whole release

**Fixed.** Found by a model that tested rescues, with a script on the real programs. Going back to an export from then deleted 30,000 of 40,000 rows.

- **Cause.** Only imports were recorded as fillings.
- **Fix.** A rollback that changes rows is one too. An export of a created release is held against the fillings, as one of a first release was.
- **Test.** `TestTheMiddleOfARollbackPassesForNoWholeRelease`.
- **Cost.** Two more entries in every group for each rollback, and two in group 0.
