# A fork from before the upgrade passed for an ancestor

- **Who found it.** The model that fixed the earlier bug named it, and a model that tested the catalog showed it.
- **How it showed.** A region that served `v2` was away from a restore under `4783cbfe` until 33 loads after the upgrade. Its readers then got `base`. After 3 loads they were refused.
- **Cause.** All catalogs of earlier versions counted as one author's, and so as one line, once the lineage no longer named them.
- **Fix.** A catalog keeps for good the lineage that it had at the upgrade. That adds up to 1.9 kB to each catalog of an upgraded cluster.
- **What is left.** A fork that was 64 catalogs old at the upgrade. The earlier version has kept nothing that tells it from an ancestor. Taking all such catalogs for forks would have any host that was off for 33 loads open tables. `TestAForkThatWasForgottenBeforeTheUpgradeIsNotTakenForAnAncestor` is expected to fail.
- **Test.** `TestAForkThatWasKnownAtTheUpgradeIsNeverTakenForAnAncestor` failed with "the region gives up the lost catalog unread".
