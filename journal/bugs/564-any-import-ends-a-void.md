# Any import ends the record of a release that was taken back

**Fixed.** Found by a model that tested the fix of 555, with a script on the real programs. A file of another table was enough.

- **Cause.** The origin does not know which files make up the release.
- **To try.** Have only `complete --force` end it, as for 553, or end it table by table. There was no time.
- **Test.** `TestAnImportOfAnotherTableDoesNotMakeUpForAVoidRelease` was expected to fail.

**Since then.** With [receipts](../receipts.md), the record is for each table, and only the same ids or a load of the whole table end it. The test passes.
