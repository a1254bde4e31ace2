# Importing an older export emptied a table, without the promised question

**Fixed.** Found by a model that tested restores.

**How it showed.** `cce6a6c3` took the export that the upgrade's steps ask for, while one table was empty. After the upgrade that table was filled. The import of the export then exited 0, and deleted all 1,000 rows.

**Cause.** The import trusted the word "complete" in each file. Before there were receipts, an export wrote that for every table of a live release. It also took the files of still older exports, which say nothing, for all of a first release.

**Fix.** Files delete rows unasked only if they show a receipt. An export now writes `by_receipt`, and one by `4783cbfe` shows a receipt by its revision.
The upgrade to `4783cbfe` gave receipts to empty tables, so files with no rows of a table empty it unasked only if the operator had completed its release by then. At first we asked about every empty table, which stopped a correct program in `TestAnExportLeavesNoGapWhereAFileWasRemoved`.

**Cost.** Exports by `4783cbfe` with `--at`, or of a table that no load had touched since an upgrade, have no revision and look like older ones. They now need `--others delete`, if there is anything to delete.

**Test.** `TestWhichExportsMayDeleteRowsUnasked`. Under the old rule it let the exports of `cce6a6c3` and `172943cd`, and the empty table, delete rows.
