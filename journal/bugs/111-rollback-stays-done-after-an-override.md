# A rollback stays "done" after an override has lost part of it

**Fixed.**

**Found by** a model that tested restores.

**How it showed.** One member missed the rollback, and its group was overridden from it. Hosts served bad rows, while the same command said that it had restored every row.

**Cause.** Group 0 recorded "done" once, apart from the other groups' rows.

**Fix.** While a rollback is done and its writers are stopped, the leader of group 0 asks each group once a second whether it still has its part. If not, the rollback becomes failed, with the reason. A repeated command asks too. Once the writers are resumed, nothing claims that it is done.

**Test.** `TestARollbackThatAnOverrideHasLostPartOfIsNoLongerDone`.

**Cost.** One small call a second for each group, until the writers are resumed. Status may say "done" for about 10 s after the override.
