# A new cluster forgot that a salvage's last delete was another cluster's

**How it showed.** In a unit test, a row that a first salvage may have deleted was added from a second, with no doubt, if an override had raised its version.
That took a checkpoint that an earlier release had written in between, or eight later salvages of the cluster's own lost histories.

**Found by** a tester, who read the code.

**Cause.** An earlier release drops [`Forgotten.Foreign`](second-salvage-into-a-new-cluster.md), and so did the joining of old records. What was left put only lower versions in doubt, and not those of another era.

**Fix.** A foreign record is never joined. And any record without a history counts as a foreign one too (`ledger/forgotten.go`).

**Test.** `TestTheLastDeleteOfAnotherClusterOutlastsJoinsAndEarlierReleases`. It was not run with an earlier release's processes.

**Cost.** After more than eight salvages of one partition, more rows of another cluster's may be in doubt. No format has changed.

**Tried against it.** A tester imported older salvages of another cluster after newer ones, with kills of origin nodes between, on real processes. No deleted row was added unasked. Joins and earlier releases were only read.

**Since then.** That record is gone. A salvage now [asks whenever the origin has been used](../no-guess-between-histories.md).
