# A release goes live while it is being rolled back

**Fixed.** Found by a model that tested releases, with a script on the real programs.

- **Cause.** The release commands never looked at rollbacks.
- **Fix.** `complete` and `promote` refuse, and `--when-ready` waits, while one runs or has failed. The check is not in the log, so a rollback that begins in the same instant is one of a live release.
- **Test.** `TestAReleaseIsHeldWhileItIsRolledBack`.
- **Cost.** None.
