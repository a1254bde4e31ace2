# A salvage of another restore of the same backup proves a lost release

**Open.** Found by a model that tested rescues, with a script on the real programs. `reopen` passed, and the live release had none of its rows.

- **Cause.** Beyond the fork, nothing says that a salvage and a completion are of one history.
- **To try.** Record each group's term id with a completion, and take as proof only a salvage that has that term. There was no time.
- **Test.** `TestASalvageOfAnotherRestoreProvesNoLostCompletion` is expected to fail.
