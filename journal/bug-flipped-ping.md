# A ping that flips on its way can make a mark look newer

**Open.**

**How it showed.** A bit flips in a ping or its echo while the frame is in a buffer, outside TLS. Marks then look newer by up to as long as the two were under way, and a host can serve past the bound by that much.

**Found by.** The author of [the other checks](bug-flips-that-nothing-checks.md).

**Cause.** Any echo of a time that has passed is believed.

**Tried.** Peers only echo the number, so its sender can give it a parity and check that. Rounding pings down to an odd parity moved the times in the scenarios.
Adding a lowest bit in `PingAt` passes the test and the feeding packages. It changes the sizes of frames, and has not been through all of the simulation, so it is not in yet.

**Test.** `TestAPingThatFlipsOnItsWayDatesNothing`, which is expected to fail.
