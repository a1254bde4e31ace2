# Under the chart, a pod could read its neighbours' keys

**Fixed in part.** The chart is fixed. Two relays' keys can still halt a group whose leader has published nothing since its start.

**Found by** a model that read the journal.

**How it showed.** Each rendered origin pod mounted three keys, and each relay two. Two relays that claim to be ahead halted every group.

**Cause.** The pods of a StatefulSet share one template, and so one Secret. And [two seals that the group could not check](stolen-relay-makes-a-witness.md) counted as a proof at any time.

**Fix.** Each listed node has [a ReplicaSet, a claim and a Secret of its own](../a-set-for-each-node.md). A group that has a key, is past its cold start and has published again halts only for a good seal.

**What remains.** Until that publish the word of two relays still counts. Their folders may be from before there were seals, and the origin on a backup: see `TestStoredMarksWithoutSealsHaltARestoredGroup`. Thieves send the same bytes, so we chose to keep the rows and lose the time. `TestNoNumberOfRelaysHaltsAnIdleGroupWithoutASeal` is expected to fail. Its relays show good seals first, so it does not contradict that test. But remembering that they did would be no fix, since thieves can lie from their first message.

**Cost.** Two honest relays that have lost their seals, and come back after an operator has resumed a backup, now stop only their regions.

**Tests.** `TestAPodCanReadOnlyItsOwnKey`, `TestNoNumberOfRelaysHaltsAGroupInServiceWithoutASeal`. The second half was shown on the ledger, and not on separate processes.
