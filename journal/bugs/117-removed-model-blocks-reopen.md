# A model that was removed blocks every `reopen`

**Fixed.**

**Found by.** A model that tested backups and restores.

**How it showed.** `reopen` asked for a salvage that could not exist.

**Cause.** It wanted a row in each table of every complete release but base.

**Fix.** That guess is gone. A first release has no completion to prove. See [proving-releases-after-an-override.md](../proving-releases-after-an-override.md).

**Test.** `TestARescueOfTwoModelsKeepsEachApart`.
