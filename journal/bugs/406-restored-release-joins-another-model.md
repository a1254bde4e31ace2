# A restored release joins the wrong model

**Fixed.**

**Found by.** A model that tested the operator's tools.

**How it showed.** After the commands that the import printed, base's rankers got the rows of `ads-v2`.

**Cause.** The advice had no `--model`, and nothing checked it.

**Fix.** The import prints the whole command, and refuses a release that is of another model here. Exports of `172943cd` and before do not record the model, so for them neither is possible.

**Test.** `TestAnExportsReleaseComesBackInItsOwnModelAndFormat`.
