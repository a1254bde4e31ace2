# One publish to a resumed backup proves a lost release whole

**Fixed.** Found by a model that read the fixes of releases and restores, with a script on the real programs.

- **How it showed.** After `resume`, a publish and an override, `reopen` passed with no salvage, and the live release was served empty.
- **Cause.** A log was taken to have every change up to its last version. But the restored log had jumped over the lost ones.
- **Fix.** A group records which versions it skipped at each of its last 64 restarts, and a completion among those needs a salvage. That failed if the restored origin's clocks were behind the lost completion. So as a group logs a completion, it also notes whether that is among the last 256 versions that it took for no row.
- **Test.** `TestALogProvesNoVersionThatItSkippedAtARestart`. `TestPublishesToABackupDoNotProveALostRelease` plays a like story on real processes, but passes without the fix too. For the clocks, `TestALogProvesNoLostVersionThoughItsClockWasBehind`.
- **Cost.** Up to 9 kB in an image. If over 256 writers open between a completion's version and its record, a later rescue needs `reopen --force` and a new completion.
