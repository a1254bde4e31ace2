# `publish(..., bulk=True)` is not paced, and nor is a salvage

**Fixed.**

**Found by** a model that played the limits which the documents admitted.

**How it showed.** During a load of two bounds of the link, about 45% of another table's lookups failed.

**Cause.** The origin asks for no grant in a live release, and the clients asked for none.

**Fix.** Both clients check and round a bulk batch whole, and then queue each part as the origin grants it room. Since 489, each bulk batch is a load of its own.
A salvage has each chunk counted first, and waits for room only for the rows that the origin lacks. While a group is closed or awaits an override it does not wait, since no room would come.
The origin still takes `bulk` rows with no grant from other clients, as it takes any plain publish.

**Tests.** `TestABulkPublishFailsNoLookup`, `TestASalvageIntoAServingClusterFailsNoLookup` and `test_a_bulk_publish_that_outlasts_the_bound_and_the_timeout_fails_no_lookup`.

**Cost.** A bulk batch takes two more round trips, needs group 0 to have a leader, and blocks for as long as the links need. A paced salvage sends each chunk to the origin twice. Its deletes, a few bytes each, are not paced.

`TestKeepingARegionsRowsDeletesNoneThatTheBackupHas` then timed out, since its salvage rightly waited behind an overfilled link. It gives `--unpaced`, which is the workload that it had.
