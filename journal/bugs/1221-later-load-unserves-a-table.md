# A later load made hosts refuse a table that they served

- **Who found it.** A model that reviewed the design, and one that tested loads and releases.
- **How it showed.** After 64 tables had been filled one by one, a ready host refused the last of them for 17 s, until the rows of a 65th had crossed the link.
- **Cause.** The catalog kept 64 points, and merged the closest two into the later. That moved the point which a host must have reached before it answers.
- **Fix.** A first load's point gives way only to one that is older than the bound. A host that lacks that one refuses anyway. Up to 1,024 younger points are kept, or 32,768 versions in all, and beyond those the oldest goes first.
- **Rejected on paper.** Hosts could remember arrival by table. But a host notes it only at a lookup, so one that had not been asked yet would still refuse.
- **Tests.** `TestALaterLoadGivesAHostNothingMoreToWaitFor` failed with "now wait for the rows of a later load". `TestPointsAreBoundedThoughNoneIsOld` covers the limit. `TestTablesThatAreLoadedOneByOneKeepTheCatalogSmall` now lets the bound pass before it counts the points.
