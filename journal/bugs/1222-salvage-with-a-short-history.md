# A salvage that had forgotten a load's term, or lacked a partition, passed for whole

**Fixed.** The first was what [766](766-fork-that-the-log-never-saw.md) had left. A model that tested restores read the second in the code. Neither was shown on real nodes.

**Cause.** Where a salvage's history did not reach back to a receipt's point, the salvage went by versions alone. And the receipts of an upgrade name no point, so a `--partial` salvage proved them with no rows at all.

**Fix.** A forgotten term proves nothing. Refusing every such table would make a table that was loaded once, months ago, unrestorable without `--force`. So a later point in the same catalog proves it, if the history has that point's own term: the origin took the later point on top of the earlier one.
Every load leaves a point, so only 4,096 elections with no load at all reach the refusal. A partition of which no folder has a whole copy makes a table with an upgrade's receipt unfinished.
We first did that for every receipt. A host saves no file of an empty partition, so the salvage of a lone tower was then refused, in two tests of layouts.

**Tests.** `TestASalvageOfAnotherFutureIsNotWholeThoughItsHistoryIsShort`, which was expected to fail, `TestALaterPointProvesAReceiptThatASalvagesHistoryHasForgotten` and `TestASalvageThatLacksAPartitionIsNotWholeByAnUpgradesReceipt`. Each called the salvage whole without the fix.
