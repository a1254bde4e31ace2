# An export's release is converted to another format in silence

**Fixed.**

**Found by.** A model that tested the operator's tools.

**How it showed.** `import --exact` exited 0, and 1,000 of 1,000 rows differed from the export.

**Cause.** A release that is created again takes the live one's formats, and an export was converted like any checkpoint.

**Fix.** The advice has the formats. Another format is refused in a created release, and under `--exact`, unless the tensor is named with `--rename`.

**Test.** `TestAnExportsReleaseComesBackInItsOwnModelAndFormat`.
