# Every host was compared when an import returned after a verdict

**Fixed.** No answer was wrong.

**How it showed.** In [a run of 23 million rows a second](../a-robbed-relay.md#the-second-run-on-96-relays), about a hundred imports left a robbed relay and came back. Hosts began 612 sessions with a comparison just after such a return.
In a shard with four hosts, the relay could not afford that. All 32 of their sessions went over to raw rows, and three of the hosts refused 40 s later.

**Cause.** A relay that stands in takes no rows from its sick sibling, so the hosts get no position in that sibling's log. A relay [waits](../../internal/feeding/importer/takeover.go) with its import until they have one, which takes one comparison with the sibling.

1. That wait ends after three symptom timeouts, in case the sibling never asks. But the time ran during the verdict, when the sibling does not ask. So after a verdict there was no wait at all.
2. Three timeouts were 6 s in that run, and 417 of the 1,005 comparisons between siblings under load took longer. 62 took over 30 s.

The fault is older than the rules about theft, which only made verdicts common.

**Fix.** The time counts from the verdict's end, and a comparison that has begun is given 15 timeouts.

**What it costs.** The sibling does the work of both for that much longer. The wait ends at once if it is found sick itself, or stops delivering.

**Tests.** `TestNoHostComparesWhenAnImportReturnsAfterAVerdict` and `TestAnImportWaitsForASiblingsLongComparisonButNotForEver`, in the simulation. Both failed before the fix.
