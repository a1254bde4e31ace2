# A rollback into an overwriting import goes live as a mix

**Fixed.** Found by a model that tested releases and rollbacks, with a script on the real programs.

- **How it showed.** A waiting release was rolled back to the middle of its second import, and promoted. Rankers got half of each checkpoint.
- **Cause.** The rollback was refused only if it would delete rows, and that import added none.
- **Fix.** The record of [494](494-export-of-a-moment-in-the-first-import.md) also has each import into a release that is live nowhere.
- **Test.** `TestAWaitingReleaseIsNotRolledBackToAMixOfTwoCheckpoints`.
- **Cost.** Such an import takes two more versions in each group.

An import over a live table is left out: rankers were served each of its moments, and one that was killed would stand in the way of every later rollback.
