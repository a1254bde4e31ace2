# A lookup that waited until its deadline lost a healthy host's rows

**How it showed.** One shard's hosts were silent, and another's was close to the bound. The `Reader` waited for the first until the caller's deadline. By then the second's answer had expired,
and no time was left to ask again. So the lookup had no rows, where it could have had some. It returned an error, and nothing wrong.

**Found by** the audit, in `tangle` with seed 88217.

**The cause.** Rows were asked for again only once the wait was over.

**The fix.** While a lookup waits for other rows, both clients ask again for an answer that has used up half of its time. The renewal goes to other copies like any request, if it fails or is slow.
The old rows are kept until it comes, and no lookup waits only for a renewal.

**Tests.** `TestALookupThatWaitsUntilItsDeadlineKeepsAHealthyHostsRows`, `TestALookupTakesRenewedRowsWholeAndWaitsForNoRenewal` and `test_a_lookup_that_waits_until_its_deadline_keeps_a_healthy_hosts_rows`.

**A sibling,** which the audit found in `bulk-delete-chaos` with seed 412004 and `tombstones` with seed 412012. An answer lasts only as long as its stalest partition. If it expired on its way,
or a second time, the rows of all its partitions were lost, though time was left. Now the host is asked once more, with a request for each partition:
`TestAPartitionAtTheBoundTakesNoOthersRowsWithIt` and `test_a_partition_at_the_bound_takes_no_others_rows_with_it`.

**Run again.** `tangle` 88217 and `tombstones` 412012 each held once with the new Go client, against nodes from before answers had checksums. A seed does not fix the timing, so that proves little by itself.

**Cost.** A word of memory for each row of a lookup. A host that is close to the bound gets more calls from lookups that are held up elsewhere, at most one for each hedging delay. An expired answer costs a call for each of its partitions.

**Limits.** Rows are still given up if their hosts refuse the renewal, or if an answer is good for less than about two hedging delays.
