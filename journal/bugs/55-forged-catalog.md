# Any relay could switch the bound off for good

**How it showed.** A thief with a relay's folder, even a removed one's, sent a catalog with a huge revision and no bound. Hosts then served stale rows. It spread to regions with no link to the thief, and outlived restarts on empty folders.

**Cause.** A node believed the catalog of any peer upstream, and kept the highest revision for ever. Nobody checked that a relay was still listed.

**Fix.**

- An origin node [signs](../../internal/network/trust/notary.go) the catalog and the cluster id with its certificate's key. Every hop checks that, and passes on the signed bytes. Existing certificates work.
- A forged catalog ends the connection. A saved one fails the same check at a start, so the node returns to the origin's. Under TLS a node takes no rows before it has a catalog.
- The catalog names the relays that have left. Such a relay is not fed, and its rows, offers, reports of health and count of senders are ignored. It still gets the catalog, and still reports its status.
- A host saves its catalog, so that after a restart it cannot be shown an old one.

**Tests.** `TestARemovedRelayCannotSwitchOffAHostsBound`, `TestRestartsOnEmptyFoldersUndoAThiefsCatalog`, `TestAThiefsCatalogReachesNoUnlinkedRegion`, `TestARemovedRelayIsNotFed`, `TestARemovedRelayCannotShrinkTheOriginsShare`, `TestAHostStartsAfterTheAuthorityIsReplaced`,
`TestAForgedCatalogIsTakenInNeitherDirection`, `TestANodeTakesNoRowsBeforeASignedCatalog`, `TestOnlyAnOriginNodeOfTheClusterCanSignItsCatalog`, `TestANewSignatureReachesTheRegionBeforeTheOldAuthorityGoes`.

**Cost.** A certificate and a signature go with each catalog, once for each connection and change. The saved catalog has a new format, and an old file is ignored.
A removed relay that is left running now goes stale, so the simulation no longer waits for one to converge.
If the authority is retired while a region is cut off, hosts that restart there refuse until it is connected again.

**Limits.** Rows and marks are still unsigned, so a listed relay can lie about them to those that it feeds. A host on an empty folder that reaches only a thief can be shown an old catalog. Without TLS nothing is signed.
The catalog names the last 1,024 relays that have left each region, and none that left under an earlier release. Listing such a relay and removing it again records it.

**Tried first.** Feeding only listed relays is simpler. But a relay that only a lost catalog lists could then not show a restored origin that it is behind.

**Found by** the review that made the list of known bugs.
