# A lookup that waits until its deadline loses a healthy host's rows

**Open.** It returns an error, and nothing wrong.

**How it shows.** One shard's hosts are silent, and another's is close to the bound. The `Reader` waits for the first until the caller's deadline. By then the second's answer has expired,
and no time is left to ask again. So the lookup has no rows, where it could have had some.

**Found by** the audit, in `tangle` with seed 88217.

**Test.** `TestALookupThatWaitsUntilItsDeadlineKeepsAHealthyHostsRows` is marked as expected to fail.

**What is left to try.** Ask a host again as soon as its answer is about to expire, in both clients. No fix has been tried.
