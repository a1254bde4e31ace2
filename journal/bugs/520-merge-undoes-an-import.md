# `merge` and `rebase` undo the rows that an import found right

**Fixed,** by [the rule that a salvage decides only on proof](../salvage-only-on-proof.md), which replaced the first fix below. Found by a model that tested the fix of 497, with a script on the real programs.

- **How it showed.** A checkpoint was imported on a resumed backup. Where it had the backup's bytes, the salvage then deleted the rows, or gave them the lost values.
- **Cause.** An import publishes only rows that differ, so the others took no version. A mirror's attach did the same.
- **Fix.** A listing says up to which version a group's rows are from before its last cold start or override. An import publishes those in a last pass, so no row that differs waits for them. A mirror takes them for absent.
- **Tests.** `TestAnImportAfterAColdStartRenewsTheRowsThatItFindsRight` and `test_unchanged_rows_are_published_again_only_while_a_relay_may_be_ahead`.
- **Cost.** One more call for each partition. Once after each cold start, an import reads its files again, and is paced as if every row had changed.

**What that fix left.** A mirror has no last pass, so its rows that differ would wait behind the whole model after every loss of power. It therefore passes over a cold start after which every relay has been heard, and none was ahead. That is wrong if only a host is ahead, and is away. The import of a checkpoint does not renew the rows that describe its tower, or a row that an earlier salvage wrote. `TestASalvageReplacesNoRowThatAnImportFoundRight` and `test_a_merge_replaces_no_row_that_a_mirror_found_right_on_a_backup` show the last and the first.
