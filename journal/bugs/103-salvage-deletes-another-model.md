# Salvaging one model with an export deletes another model's rows

**Fixed.**

**Found by.** A model that tested backups and restores.

**How it showed.** With set-aside folders that had no catalog, `salvage --model base` listed `items@ads-v2`, and its redelete deleted all 1,000 rows.

**Cause.** Each of the export's tables that no catalog called foreign was given to the chosen model, and judged by that model's horizon.

**Fix.** A salvage reads every model's copies. A release's model comes from a catalog, from the copy that has its rows, or from the export. If none says, and there are several models, the salvage refuses.

**Test.** `TestARescueOfTwoModelsKeepsEachApart`.

**Cost.** A salvage of several models has manifest layout 3, which earlier versions refuse. `--model` no longer saves reading the other models' files once.
