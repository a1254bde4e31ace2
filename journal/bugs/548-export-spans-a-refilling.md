# An export that spans the refilling of a release counts as whole

**Fixed.** Found by a model that tested rescues, with a script on the real programs. The export had been interrupted, and was run again after another checkpoint's import.

- **Cause.** A file kept the state that its release had when its run began.
- **Fix.** An export writes again each file since whose first row a filling has run. It looks for those at its start, and once more at its end.
- **Test.** `TestAnExportGoesOnFromNoFileOfAReleasesEarlierCheckpoint`, for the start only.
- **Cost.** Such a release is read twice. A filling that begins during the second reading is seen only by an import into the same cluster.

**Since then.** Each file records which of its table's [receipts](../receipts.md) it was read under. An export reads a table again until that is the same before and after, and fails after three readings. `TestAnExportFailsRatherThanMixTwoCheckpoints` covers the end.
