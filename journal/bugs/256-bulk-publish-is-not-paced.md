# `publish(..., bulk=True)` is not paced, and nor is a salvage

**Open.**

**Found by** a model that played the limits which the documents admitted.

**How it showed.** During a load of two bounds of the link, about 45% of another table's lookups failed.

**Cause.** The origin asks for no grant in a live release, and the clients ask for none.

**What was tried, and what is left.** Nothing was built. Both clients would have to split a bulk batch by grants, and the origin refuse one without.

**Test.** `TestABulkPublishFailsNoLookup` is expected to fail.
