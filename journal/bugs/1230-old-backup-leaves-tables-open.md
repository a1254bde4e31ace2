# A backup that was 33 loads old left every table open

- **Who found it.** A model that tested restores.
- **How it showed.** After a rescue that brought back every row, all four tables "may lack rows", though three had not been touched. `promote base --when-ready` never happened.
- **Cause.** The backup's catalog and the regions' had none of their last 64 ancestors in common, so every table counted as loaded in both histories.
  Behind that lay a second bound. A load began two terms, and after 1,024 terms only one point an hour got one, so no salvage proved the 513th load.
- **Fix.** The last shared revision now follows from the catalogs' [authors](../bounds-of-memory.md). A load's beginning takes no term, 2,048 may begin in a row, and a point that gets none is proved by the next that does.
- **Tests.** Without the fix, `TestABackupFromAThousandLoadsAgoLeavesNoTableOpen` found a shared revision of 0, and `TestAPointWithNoTermOfItsOwnIsProvedByTheNextThatHasOne` found only the point's own moment.
- **On real nodes.** A backup from 1,000 imports ago restored with no table open. In a first run the origin was killed 0.4 s after the last import, and that one table stayed open.
  I take that for [the known moment](../receipts.md#what-went-wrong-on-the-way) before a receipt's version reaches the regions, since the second run differed by a wait of 3 s.
