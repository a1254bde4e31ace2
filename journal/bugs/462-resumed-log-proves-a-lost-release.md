# One publish to a resumed backup proves a lost release whole

**Fixed in part.** Found by a model that read the fixes of releases and restores, with a script on the real programs.

- **How it showed.** After `resume`, a publish and an override, `reopen` passed with no salvage, and the live release was served empty.
- **Cause.** A log was taken to have every change up to its last version. But the restored log had jumped over the lost ones.
- **Fix.** A group records which versions it skipped at each of its last 64 restarts, and a completion among those needs a salvage. That fails only if the restored origin's clocks are behind the lost completion.
- **Test.** `TestALogProvesNoVersionThatItSkippedAtARestart`. `TestPublishesToABackupDoNotProveALostRelease` plays a like story on real processes, but passes without the fix too.
- **Cost.** Up to 4 kB in an image.

`TestALogProvesNoLostVersionThoughItsClockWasBehind` is expected to fail for what is left.
