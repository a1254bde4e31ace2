# A new cluster takes a first release for whole that was exported in part

**Fixed.** Found by a model that tested the fix of 525, which caused it. After a switch, `promote base` served a mix of two checkpoints.

- **Cause.** A new cluster has `base` live by default, so the import ended its record.
- **Fix.** Another cluster's export stays on record if the model has other releases.
- **Test.** `TestANewClusterGoesBackToNoFirstReleaseThatWasExportedInPart`.
- **Cost.** Such a release needs `complete --force` before it can be rolled back unasked. The refusal says so.
