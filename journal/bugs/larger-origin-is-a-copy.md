# The folders of an origin of four or more nodes counted as copies for ever

**How it showed.** After a loss of power with one relay down, such an origin published nothing, and status offered an override. One that had been upgraded never saw a copy at all.

**Found by.** A tester of [the wait on copied folders](only-witness-out-of-reach.md), which caused it.

**Cause.** A node marked its folder as the original once all groups were checked. But it never checks a group in which it has no seat.

**Fix.** Only groups in which the node has a seat count.

**Test.** `TestALossOfPowerDoesNotMakeCopiesOfALargerOriginsFolders`.

**Cost.** None.
