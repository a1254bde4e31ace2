# Hosts answer from a part of a table's first load

**Fixed.** The manual admitted it. In a paced first publish the tower went first, and a `Ranker` scored the missing rows as zeros.

- **Cause.** A model's first release was complete from the start.
- **Fix.** A table that is empty when a load opens it is refused until its [receipt](../receipts.md) and its rows have reached the host. A salvage says which tables were open, and a load that an override has interrupted gives no receipt.
- **Tests.** `TestHostsRefuseATableUntilEveryRankHasFilledIt`, `TestAHostWaitsForTheRowsBehindAFirstReceipt`, `TestARescueThatLosesTheFirstImportOfBaseServesNoEmptyTable`, `TestASalvageOfAnUnfinishedFirstImportIsNotWholeInANewCluster` and `TestALoadThatAnOverrideHasInterruptedGivesNoReceipt`.
- **Cost.** An empty table that rankers already read fails its lookups during its first load.
