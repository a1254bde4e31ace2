# `merge` and `rebase` undo the rows that an import found right

**Open.** Found by a model that tested the fix of 497, with a script on the real programs.

- **How it showed.** A checkpoint was imported on a resumed backup. Where it had the backup's bytes, the salvage then deleted the rows, or gave them the lost values.
- **Cause.** An import publishes only rows that differ, so the others take no version.
- **To try.** Have `Read` tell up to which version rows need renewing, and renew those as for a `ttl`. After each cold start an import would then send the whole model, so perhaps only after a `resume` or an override. Nothing has been built.
- **Test.** `TestAnImportAfterAColdStartRenewsTheRowsThatItFindsRight` is expected to fail.
