# A release that `reopen` has taken back can be completed without its rows

**Fixed.** The rest is [564](564-any-import-ends-a-void.md). Found by a model that tested the fix of 539, with a script on the real programs.

- **Cause.** Only a release that was loading got the record of a lost import.
- **Fix.** One whose completion is taken back gets a record too, which its next import ends.
- **Test.** `TestAReleaseThatWasMadeVoidIsNotCompletedAsItIs`.
- **Cost.** If a trainer fills it again, `complete` needs `--force`.

**Since then.** With [receipts](../receipts.md), each table that a rescue cannot prove is open by itself, and a trainer that fills it closes it.
