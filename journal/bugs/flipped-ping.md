# A ping that flipped on its way made a mark look newer

**How it showed.** A bit flipped in a ping or its echo while the frame was in a buffer, outside TLS. Marks then looked newer by up to as long as the two were under way, and a host could serve past the bound by that much.

**Found by.** The author of [the other checks](flips-that-nothing-checks.md).

**Cause.** Any echo of a time that had passed was believed.

**Fix.** Each ping has a parity bit, and an echo without it ends the connection. Peers only echo the number, so this works with an earlier release.

**Test.** `TestAPingThatFlipsOnItsWayDatesNothing`.

**Cost.** One bit in each ping and echo.

**Tried first.** Rounding pings down to an odd parity cost nothing, but moved the times in the scenarios.
