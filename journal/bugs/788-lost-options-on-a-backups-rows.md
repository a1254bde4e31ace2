# A rescue served a backup's rows under a lost model's options

**Fixed.** Found by a model that tested the fix of [723](723-rollback-keeps-later-options.md) on the real programs.

- **How it showed.** A model with no tower was replaced by one with `mode="mean"`. The origin was restored from before that, overridden and reopened. The regions had handed the later receipt back, so stand-ins with `mean` scored the backup's rows, and the right ones raised.
- **Fix.** A load or a rollback that gives a table other options is one without which the table must not be served, like its first load. `freshet reopen` refuses until a salvage proves it, and after `--force` hosts refuse the table until it is filled again.
- **Rejected.** Going back to the backup's options would be wrong after a partial salvage, which leaves rows of both models.
- **A first version** took any change of the bytes for other options, so a larger vocabulary counted too. It now compares them as an import does.
- **Test.** `TestATableNeedsTheLoadThatGaveItOtherOptions`, and the mutant `rescue-keeps-lost-options`. The refusal was also seen on the real programs.
