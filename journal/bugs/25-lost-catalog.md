# Regions kept a catalog that the origin had lost

**How it showed.** The bound was set to `off`, and the origin was then restored from an older backup and overridden. Every file said 8 s, and a host served a row that had been replaced 16 s before.
With a lost table that the files now gave another shape, a host said that a published row did not exist.

**Cause.** Two catalogs were ordered by revision, and the first shape of a name stood. A restored origin goes back in revisions, so the lost catalog won.

**Fix.** Each change is a whole new catalog, with a [lineage](../../internal/model/catalog/lineage.go) of those that it descends from, and it replaces no other.
A node whose catalog its sender lacks hands it back up. The origin can believe it, since it [bears the origin's signature](55-forged-catalog.md).
The leader of group 0 then records a catalog that descends from both, with the origin's bound and shapes. While two catalogs have forked, a node takes no rows or marks from that sender.

A change of shape hides a region's rows, so it waits while a group knows that it is behind, and for 3 s in which to find out. A table that only the lost catalog had stays recorded.

**Tests.** `TestAfterARestoreHostsGoByTheOriginsBound`, `TestAfterARestoreHostsGoByTheOriginsTables`, `TestALostEditIsUndoneThoughNoOverrideIsNeeded`, `TestARegionKeepsServingALostTableUntilTheOverride`, `TestNeitherOfTwoForksReplacesTheOther`,
`TestALostShapeIsReplacedOnlyOnceItsRowsMayGo`, `TestARelayHandsBackALostCatalogAndTakesNoRowsUnderAFork`.

**Cost.** The catalog carries up to 64 stamps of about 30 bytes, and frames have a new field. A new table now takes a revision. While origin nodes of both releases run, change no table, bound or relay.

**Not taken.** Giving the catalog group 0's era was the first idea. But a restore that loses only an edit needs no override, so no era begins. And a higher era would replace the relays too, which is [bug 31](31-replaced-relays-return.md).

**Limits.** A region that is cut off keeps the lost catalog until it is connected again. A lost catalog that is older than the origin's last 64 is replaced without being read.

**Found by** the review that made the list of known bugs.
