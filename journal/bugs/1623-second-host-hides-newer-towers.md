# 1623: A second host's longer validity hid newer towers

**Fixed.** A model that tested [the fix of 1581](1581-lagging-host-ends-the-towers.md) found it. That fix had caused it.

**How it showed.** One of two serving relays was cut off from the other nodes, and missed that the bound went from 15 minutes to 4 s. The tower was then replaced. After 30 refreshes in 12 s, a C ranker still had the old weights. With `4783cbfe` it had the new ones.

**Cause.** Each answer of the healthy relay was short, so the refresh asked the other. That one's answer lasted longer, and won although its weights were older.

**Fix.** The second answer counts only if its weights are at least as new as the first's.

**Test.** `TestAHostWithOlderWeightsDoesNotWinByALongerValidity` never got the new weights before the fix.
