# `import EXPORT --model ads` gives ads the rows of base

**Fixed.**

**Found by.** A model that tested the operator's tools.

**How it showed.** 200 of the 300 rows of ads were deleted, and 100 had base's values.

**Cause.** That of [102](102-import-takes-another-releases-table.md), with the target as the empty table.

**Fix.** The same.

**Test.** `TestAnExportsReleaseComesBackInItsOwnModelAndFormat`.
