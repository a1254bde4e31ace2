# An override brought back relays that had been replaced

**How it showed.** One origin node was down while a region's relays were replaced, and was later the only survivor of an override. The running relays stopped importing, and the region was not fed.

**Cause.** The survivor's catalog had the old list. It began the change again under a revision from the wall clock, which outranked the regions' record, and waited for dead relays to confirm.

**Fix.** That catalog no longer replaces the regions', since it does not descend from it ([bug 25](25-lost-catalog.md)). The relays hand theirs back, and the origin goes on from the lost record's relays, stage and floors
([`reconcile.go`](../../internal/model/placement/reconcile.go)). That record was reached by the usual rules, so nobody need be assumed dead. An unfinished stage is repeated, since its evidence may come from either line.
If the origin has meanwhile let other relays take over, those stay, and the lost ones leave in the usual way.

**Tests.** `TestAnOverrideDoesNotBringBackRelaysThatWereReplaced`, `TestARestoredOriginKeepsTheRelaysThatTheRegionHas`, `TestALostCatalogThatTurnsUpLateBringsBackNoRelay`.

**Cost.** One more field in the catalog.

**Limits.** If no node of the region has the lost catalog any more, the origin cannot know of the change, and makes it again as [for relays that are all lost](../../docs/relays.md#replace-a-relay).

**Found by** the review that made the list of known bugs.
