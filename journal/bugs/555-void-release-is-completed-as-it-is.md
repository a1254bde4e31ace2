# A release that `reopen` has taken back can be completed without its rows

**Open.** Found by a model that tested the fix of 539, with a script on the real programs.

- **Cause.** Only a release that was loading gets the record of a lost import.
- **To try.** Give it to one that was complete too. Filling that anew would then need `complete --force`. There was no time.
- **Test.** `TestAReleaseThatWasMadeVoidIsNotCompletedAsItIs` is expected to fail.
