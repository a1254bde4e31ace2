# A merge undid an import or a rollback that had noted no comparison

**Fixed in part.** Found by a model that read the journal for bugs that had been left. It was shown in the ledger's tests.

- **How it showed.** After a loss, a model is put back by a program that publishes only the rows that differ. `--doubtful merge` or `rebase` then takes the other rows for untouched, and replaces them with a salvage's.
- **Cause.** A merge [goes by notes of comparisons](../salvage-only-on-proof.md). Imports before `4783cbfe` made none, and a group took the lack of a note for proof.
- **Fix.** A leader's term, and an override, now say in the log that comparisons are noted. Any use of the group before the first of those counts as a comparison of every table.
- **Cost.** An image of `4783cbfe` does not say that it has notes. So if the origin was used between a loss and this upgrade, a merge asks for `--unproven`.
- **Test.** `TestAMergeDecidesNoRowThatAnEarlierVersionsImportMayHaveFoundRight` got the verdict "take" before the fix.

## A program of one's own

This stays open, and `TestAMergeSparesARowThatAProgramFoundRightAndDidNotNote` is expected to fail.

Let one program compare two checkpoints on its own disk, and publish the 100 rows that differ. Let a trainer publish the same 100 rows. The origin gets the same requests from both.
A merge must keep the other rows after the first, and take them after the second. Only the program can say which it was, by `NoteComparison`, or the operator, by `--doubtful keep`.

| option | outcome |
|---|---|
| Count every writer as a comparison | Tried. That test passes, and three others fail, because a merge then takes no row at all. It is only ever needed after some use, so operators would always add `--unproven take`, and would no longer be told of a real import. |
| Count every read of the origin but an export's | It misses the program above, which reads nothing, and a monitor would put every merge in doubt. Not built. |
| Count a batch that is marked `Rollback` | The mark is optional, and reaches only the groups in which some row differs. Not built. |
