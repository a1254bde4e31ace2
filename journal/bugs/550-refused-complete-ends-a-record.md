# A refused `complete --force` ends the record of a killed import

**Fixed.** Found by a model that tested rescues, with a script on the real programs.

- **Cause.** It ended the record before its checks.
- **Fix.** It does so last.
- **Test.** `TestTheMiddleOfARollbackPassesForNoWholeRelease`.
