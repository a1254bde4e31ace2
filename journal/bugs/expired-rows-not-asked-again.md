# A lookup dropped a healthy host's rows while it waited for a paused one

**Found by.** The audit, in `elections --seed 77201`. The fix for [bug 10](10-late-answers.md) had brought it about.

**How it showed.** Two lookups waited nearly 2 s for a paused relay, and returned 0 of 57 rows and 3 of 59, though a host that was near the bound had answered for most of them.

**Cause.** Rows that expired during the wait were given up at the end, and nobody was asked for them again.

**Fix.** Both clients ask for them once more, if the lookup has time left.

**Tests.** `TestALookupAsksAgainForRowsThatExpiredWhileItWaitedForOthers`, `test_rows_that_expire_while_others_are_awaited_are_asked_for_again`.

**Cost.** One more round trip for such a lookup. One that waits until its deadline still returns without the rows that have expired.
