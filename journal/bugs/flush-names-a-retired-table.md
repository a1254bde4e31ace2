# Retiring a table that no longer changed ended its mirror

**How it showed.** A mirror's first table was frozen, and an operator retired it. The next flush failed, and the mirror published its other tables no more.

**Found by** a tester of [the fix that has each flush ask for a fence](idle-mirror-misses-a-fence.md), which caused it.

**Cause.** That publish of no rows named the first table, and a retired table refuses even such a publish.

**Fix.** After any refusal but a fence it names the next table.

**Test.** `test_a_retired_table_that_does_not_change_fails_no_flush_and_hides_no_fence`.

**Cost.** Each flush is refused once by each group for each retired table that comes first. If all of a mirror's tables are retired, its flush still fails.

**Tried against the fix.** A review, with no run, of groups that disagree on a table or on a fence. It found nothing.
