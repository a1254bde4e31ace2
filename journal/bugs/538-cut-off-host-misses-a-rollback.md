# A switch does not wait for a cut-off host that has missed a rollback

**Fixed.** Found by a model that tested the fixes of releases, with a script on the real programs.

- **Cause.** The fix of 449 went by `Filled`, which neither a rollback nor an import into a canary sets.
- **Fix.** It goes by `Latest`.
- **Test.** `TestAHostThatHasMissedARollbackHoldsASwitchBack`.
- **Cost.** As for 449. A release that was live everywhere when it got the rows still waits for no lost host, so that going back stays quick.
