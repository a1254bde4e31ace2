# A host that starts while its relays are silent keeps callers of another site

**Open.** It is a gap in the fix of [bug 68](bug-68-uncounted-traffic.md).

**How it shows.** A host started while both its relays were paused for 2 s. A client in the training site called it directly, and was served from then on: the link carried 34 times its budget, in 3 runs of 3.

**Found by** a tester of that fix.

**Cause.** A host learns the sites from its relays, and a caller is placed only when it connects.

**Test.** `TestACallerThatCameBeforeTheSitesWereKnownIsRefusedAfterwards` is marked as expected to fail.

**What is left to try.** When the map of sites changes, close the connections that it places elsewhere. No fix has been tried.
