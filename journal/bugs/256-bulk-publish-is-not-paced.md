# `publish(..., bulk=True)` is not paced, and nor is a salvage

**Fixed in part.** A salvage is not paced yet.

**Found by** a model that played the limits which the documents admitted.

**How it showed.** During a load of two bounds of the link, about 45% of another table's lookups failed.

**Cause.** The origin asks for no grant in a live release, and the clients asked for none.

**Fix.** Both clients check and round a bulk batch whole, and then queue each part as the origin grants it room. All of a publisher's bulk batches are one load, so a first load into an empty cluster still goes at once.
The origin still takes `bulk` rows with no grant from other clients, as it takes any plain publish.

**Tests.** `TestABulkPublishFailsNoLookup` and `test_a_bulk_publish_that_outlasts_the_bound_and_the_timeout_fails_no_lookup`.

**Cost.** A bulk batch takes two more round trips, needs group 0 to have a leader, and blocks for as long as the links need.
