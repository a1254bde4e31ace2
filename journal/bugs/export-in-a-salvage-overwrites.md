# A salvage that had merged an export overwrote newer rows

**How it showed.** A region's folders and a later export were salvaged together, and imported into their own cluster after an override. The export's values replaced 461 and 579 rows that had been acknowledged since, and `redelete` took a few more.

**Found by.** A tester of [the merge of exports](salvage-over-a-newer-export.md), which caused it.

**Cause.** The salvage gives the folders' history, so the origin put the fork where the region had stopped. It took the export's rows for another leader's, and its own later writes for a deposed leader's tail.

**Fix.** A salvaged row from beyond that history's end is in doubt, if the origin may have changed it since the fork.

**Test.** `TestAnExportsRowOverwritesNothingThatTheGroupWroteLater`.

**Cost.** Such an import now fails, and asks for `--doubtful keep` or `take`.
