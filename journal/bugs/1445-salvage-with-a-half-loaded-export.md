# A salvage ignored its export's word that a table was half loaded

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** A region was away when a table's first import began, and an export was taken during it. The salvage of that region's folders and the export gave a new cluster 65,536 of 300,000 rows, with a receipt.

**Cause.** The salvage took the export's rows, but judged each table only by the folders' catalog.

**Fix.** Where a file of the export is newer than the folders' frontier, the salvage takes its word that the table was open, and its options. If such an export has another release as live than the folders, the salvage names none, and the import asks.

**Test.** `TestASalvageTakesTheWordOfAnExportThatIsNewerThanItsFolders`.
