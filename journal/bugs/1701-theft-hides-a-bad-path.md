# A relay on a bad path was not found sick while both relays were robbed

**Fixed.** No answer was wrong.

**Found by** a model that [read the code](../a-robbed-relay.md#on-a-machine-that-is-robbed-itself) after a test had begun to skip itself.

**How it showed.** In the simulation, both relays lost 30% of their time, and one lost the origin's large packets. It kept its import, and the hosts refused.

**Cause.** Theft from both relays excused all lateness, whether or not either was short of CPU.

**Fix.** Theft is an excuse only while rows have lately waited for a relay's cores, which the relay reports already. Rows that never arrive wait for no core.
We did not take the rule out, as had been suggested: two relays that really are starved would then pass all the work to one of them.

**Test.** `TestARelayOnABadPathIsFoundSickThoughBothRelaysAreRobbed` failed before the fix.

**Tests that were changed.** `TestOfTwoRobbedRelaysTheOneWithWorkIsNotFoundSickForBeingSlow` and `TestTwoRobbedRelaysDoNotTakeLateRowsForACut` had a starved relay that never said that rows were waiting, which is just how a bad path reads.
It now says so for 0.4 s of each second. Their assertions are unchanged, and the second has a new case without that sign.
