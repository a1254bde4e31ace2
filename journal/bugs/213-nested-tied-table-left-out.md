# A tied table inside another module is left out

**Fixed.**

**Found by.** A model that tested imports of files as other programs leave them.

**How it showed.** The import exited 0, and the table kept 100 of 100 old rows.

**Cause.** It was not given its table's name, so that `checkTies` would ask about it, but that looks only at tensors which have a table.

**Fix.** It is named like any other, and `checkTies` goes by the operator's own renames.

**Test.** `TestAFolderOfTwoSavesOrHalfOfOneIsRefused`.
