# No room is left for a moved relay's old process that is refused in its greeting

**Fixed:** [every refused caller of another site is now counted](../budgets-by-default.md). What follows is from before that.

**How it showed.** A tester of [the fix for a moved relay's old process](moved-relays-floor.md) started the old process with another number of partitions.
The two listed relays kept 99.5% of the budget, and the old process had its floor of 0.5% besides. On a thin link a floor is more than the slack. No window was measured there.

**Cause.** A second process of one name is counted only once its greeting has been accepted. By reading, the same goes for one with another protocol or cluster id, an expired certificate, or no catalog while the origin withholds it.

**Test.** `TestRelaysLeaveRoomForAnOldProcessThatIsRefusedInItsGreeting`, which is expected to fail.

**A fix to try.** Count a refused caller whose certificate vouches for a name that is connected from another address. That would still miss one whose certificate is refused.

**Until it is fixed,** stop the old process, or keep it from reaching other sites.
