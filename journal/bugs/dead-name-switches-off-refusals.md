# One listed name that did not resolve let callers of every site in

**How it showed.** A fourth origin node was listed under a name that did not resolve. An export from Europe was then served, and the link carried 18 times its budget.

**Found by.** A tester of the fix for [bug 68](68-uncounted-traffic.md).

**Cause.** While any name of its own site failed, a node placed no caller by subnet, since the missing node might share one with another site. It kept no earlier answer.

**Fix.** A name that fails keeps its last answer, and one that has never had any is left out. All are looked up at once, so that one which hangs hides no other.

**Tests.** `TestANameThatDoesNotResolveSwitchesOffNoRefusal`.

**Cost.** If two sites share a /24, and this site's only node there has not resolved since the start, callers in it are refused until it does. `networks` settles that.
