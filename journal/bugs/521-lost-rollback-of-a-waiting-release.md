# A lost rollback of a waiting release is believed after `reopen`

**Fixed.** Found by a model that tested the fix of 504, with a script on the real programs. The release went live with the import that had been rolled back.

- **Cause.** That fix went by `Filled`, and a rollback sets only `Latest`.
- **Fix.** It goes by `Latest`, as `reopen` does.
- **Test.** `TestALostRollbackVoidsAWaitingRelease`.
- **Cost.** As for [504](504-late-second-completion.md).
