# 1880: Some writes still take an origin node past its memory limit

**Fixed,** but for [a node that joins a group](2080-a-node-joins-groups-that-do-not-fit.md). Found by the model that built [the stop](../an-origin-at-its-limits.md).

**How it shows.** A full group refuses only the new ids of embedding tables. A delete of an id that has no row leaves a tombstone of about 35 bytes for two bounds. New dense layers, rollbacks and salvages are exempt, as from the capacity. A node that joins a group loads all of it. Enough of any of these gets the node killed. So does the import of an export: one of 100 MB killed a full node that had a limit of 300 MiB.

**Why it stayed open at first.** Passing over such a delete is easy, but a salvage relies on the tombstone to leave out a lost publish of that id, so that would trade a crash for a wrong answer. Refusing it needs clients that can be told of a refused delete. Having a full follower take no entries at all would keep from it the deletes that make room.
A leader could hold back requests with deletes while its group's rows and tombstones together have grown by some allowance. That was not built. A trainer at a full origin ordinarily deletes ids that were refused, and its writes would wait behind those deletes.

**Fix.** [Those writes may take a full node's working memory](../loads-and-the-origins-memory.md). Past that, the leader holds back any request that would add to the memory, and takes any other. Exports and rollbacks that would not fit are refused before their first row.

**Tests.** `TestDeletesOfAbsentIDsTakeNoOriginNodePastItsMemoryLimit`, `TestNewLayersTakeNoOriginNodePastItsMemoryLimit`, `TestASalvageTakesNoOriginNodePastItsMemoryLimit`, `TestAFullOriginTakesOnlyTheExportsThatFit` and `TestAFullOriginTakesOnlyTheRollbacksThatFit` were each seen to fail with the programs from before the fix. `TestOnlyWritesThatAddTooMuchWaitForMemory` tests the rule.
