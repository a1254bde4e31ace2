# One model's salvage puts the next one's in doubt

**Fixed.**

**Found by.** A model that tested backups and restores.

**How it showed.** The second import left 1,000 of 1,000 rows in doubt, and `reopen` then lost them.

**Cause.** Each model's salvage had an id of its own, and a group counts any other salvage as use.

**Fix.** One salvage covers all models. With `--model` it describes them all too, so that parts from the same folders have one id.

**Test.** `TestARescueOfTwoModelsKeepsEachApart`. `TestARestoreFromBeforeAModelLosesNoneOfItsRows` expected a salvage with no `--model` to be refused, and now expects it to have the second model's rows.

`reopen` still does not notice that the salvage of a model's first release was never imported. `salvage --model` names the models that it leaves out.
