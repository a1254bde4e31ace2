# A paced load makes hosts refuse behind a very narrow way back

**Fixed.**

**Found by** a model that tested the pacer.

**How it showed.** The link had 20 Mbit/s, and its way back 200 kbit/s. A bulk publish was granted 43 MB in 10 s, and hosts grew 116 s stale under a bound of 60.

**Cause.** A link carries at most twelve times its way back. The pacer went by its budget until rows had waited long enough for the rate to be measured.

**Fix.** `Config.CapacitiesTo` gives what each link can carry. The pacer goes by that, and so do the plan of routes, the warning `bound_ahead` and a rollback's estimate.
In the same run the hosts were then at most 15 s stale, and refused nothing.

**Test.** `TestALoadIsPacedByWhatTheWayBackLetsALinkCarry`. The other three uses have no test of their own.

**Cost.** None where the way back has at least a twelfth.
