# 1581: One host that was behind made Go and C rankers refuse

**Fixed.** A model that tested [the fix of 1302](1302-towers-keep-a-lowered-bound.md) found it. That fix had caused it, and had named it as a cost.

**How it showed.** One of three copies was cut off from the other nodes, but not from rankers. As it neared the bound, 8 of 20 C rankers failed all their lookups for up to 2 s, 329 in all, although two healthy copies answered. With `4783cbfe` none failed.

**Cause.** A refresh took the validity of whichever host it had asked, even if that ended before the next refresh.

**Fix.** One answer cannot tell a lower bound from a host that is behind, but two can. If an answer would shorten the validity, the refresh asks one other host, and takes the answer that lasts longer. Under a lowered bound both are short.
Comparing the bound in the relays' description was the other option. But that changes at another moment than a host's own, so an answer could be filed under the wrong bound, and be kept.

**Cost.** One more lookup in such a refresh. If the only other host is stalled, the refresh waits for half of its timeout, and at most 5 s. Two hosts that are both behind can still be the two that are asked.

A Python `Ranker` refreshes early by itself. Under the same fault, none of its 5,290 calls failed.

**Test.** `TestAHostThatIsBehindDoesNotShortenTheTowersValidityWhileAnotherIsNot` got a minute for an hour before the fix.
