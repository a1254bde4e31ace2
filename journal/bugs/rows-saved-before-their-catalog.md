# A relay's rows could be newer than its saved catalog

**How it showed.** Found by reading. A relay saved its catalog every 250 ms, apart from its rows. After a crash and cut off from the origin, it could feed rows to a leaving relay of another region without the news that it was leaving.
That relay would import rows above its floor, and a restarted host could then go backward. The test shows the first step, the rows on disk without their catalog. The rest was not run.

**Fix.** Nothing is written to a relay's or host's folder until the catalog has been saved ([`catalog.go`](../../internal/node/regional/catalog.go)).

**Test.** `TestRowsOnDiskAreNeverNewerThanTheSavedCatalog`.

**Cost.** After a change of the catalog, the next write waits for one small file to be synced.

**Limits.** If that file is damaged, the relay has no catalog. It then feeds no other region until some mark has reached it, which comes with its sender's catalog.

**Found by** a developer who was reading the code of the catalog.
