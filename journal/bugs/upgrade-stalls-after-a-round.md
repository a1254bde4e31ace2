# An upgrade stalled at a member that had been filled from the first to be upgraded

**How it showed.** One member's disk was replaced under a173961. In the guide's upgrade that member, the second, did not pass `/readyz`, in 4 runs of 4. No answer was wrong.

**Found by** a tester of upgrades, on real processes.

**Cause.** The two upgraded members ended a round which the old one sat out, and the lead then passed to the old one. A member that has its rows from another needs the third's word, and waited for it.
It had ended a round, so [it asked for none](upgrade-stalls-in-a-round.md).

**Fix.** A member whose rows are still withheld also asks if its leader has not ended the same round ([`group/compare.go`](../../internal/publishing/group/compare.go)).

**Test.** `TestAMemberThatEndedARoundWhichItsLeaderSatOutAsksForAnother`. The tester's two cases were run again.

**Cost.** A member that has just loaded its rows may cause one more round. No format has changed.

**Tried against the fix,** by a tester who did not write it: one upgrade from a173961 after the second member's disk was emptied, with an origin node paused for 3 s after each step. Each was ready within 5 s.
