# Under the chart, a pod could read its neighbours' keys

**Fixed.**

**Found by** a model that read the journal.

**How it showed.** Each rendered origin pod mounted three keys, and each relay two. Two relays that claim to be ahead halted every group.

**Cause.** The pods of a StatefulSet share one template, and so one Secret. And [two seals that the group could not check](stolen-relay-makes-a-witness.md) counted as a proof at any time.

**Fix.** Each listed node has [a ReplicaSet, a claim and a Secret of its own](../a-set-for-each-node.md). A group that has a key, is past its cold start and has published again halts only for a good seal.

**The idle group.** At first the word of two relays still counted until that publish, for the sake of folders from before there were seals. But any restore is a cold start, and those folders' word holds that up.
So now only a seal halts a group that is witnessed, and a log with no key gets one as soon as it is: `TestNoNumberOfRelaysHaltsAnIdleGroupWithoutASeal`, `TestAGroupFromBeforeSealsGetsAKeyOnceItIsWitnessed`.
Thieves can still hold up a cold start, or have it end in a halt.

**Cost.** Two honest relays that have lost their seals, and come back after an operator has resumed a backup, now stop only their regions.

**Tests.** `TestAPodCanReadOnlyItsOwnKey`, `TestNoNumberOfRelaysHaltsAGroupInServiceWithoutASeal`. The second half was shown on the ledger, and not on separate processes.
