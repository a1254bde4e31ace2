# 1308: A large lookup failed when one of two copies died

**Fixed.** Found by a model that tested real processes.

**How it showed.** With one of a shard's two hosts killed, 11 of 24 lookups of a million rows through C lacked up to three quarters of their rows. Now none of 12 does.

**Cause.** A host gets two of a request's calls at a time. The calls of a failed host were passed on one by one, each as a request of its own. So all reached the other host at once, which refused them as overload.

**Fix.** A lookup [keeps the turns by host](../../client/host_turns.go). A call that waits behind others also gets their time before it counts as slow, or the healthy host would be hedged against. Python sends one wave at a time to each shard, and never had the bug.

**Not changed.** A lookup still asks at most four live hosts for a row.

**Tests.** `TestALookupOfManyCallsMovesToAnotherCopyWithoutOverloadingIt` was seen to fail with turns by request. `test_a_lookup_of_many_calls_moves_to_another_copy` passes without any change.
