# One stale file promotes a region that is not ready

**Fixed.** Found by a model that tested the operator's tools, with a script on the real programs.

- **Cause.** A region that the leader's file lacked counted as removed, and so as ready.
- **Fix.** Only most files remove a region, and no removed one is promoted.
- **Test.** `TestOneFileRemovesNoRegion`.
- **Cost.** With such a file, `promote` and `retire` refuse.
