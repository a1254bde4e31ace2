# A salvage of another restore of the same backup proves a lost release

**Fixed.** Found by a model that tested rescues, with a script on the real programs. `reopen` passed, and the live release had none of its rows.

- **Cause.** Beyond the fork, nothing says that a salvage and a completion are of one history.
- **To try.** Record each group's term id with a completion, and take as proof only a salvage that has that term. There was no time.
- **Test.** `TestASalvageOfAnotherRestoreProvesNoLostCompletion` was expected to fail.

**Since then.** The point of each of the [receipts](../receipts.md) has every group's term, and only a history with that term proves it. The test passes.
