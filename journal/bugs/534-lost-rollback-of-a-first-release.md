# A lost rollback of a model's first release is believed after `reopen`

**Fixed.** Found by a model that tested the fixes of releases, with a script on the real programs.

- **Cause.** The fix of 521 passed over a release that had no first completion.
- **Fix.** A first release goes back to loading as any other does.
- **Test.** `TestALostRollbackVoidsAWaitingFirstRelease`.
- **Cost.** As for [504](504-late-second-completion.md).
