# A position that flipped on its way was believed

**How it showed.** Only in the tests below. A bit of a sender's position flipped in a buffer, outside TLS, and the relay took on a term that never was.
A bit of a subscription's frontier, mark or position flipped, and the origin took the relay to be ahead of it, or on another log.

**Found by** the author of [the fix for a leader's terms](flipped-term-in-a-leader.md), as what that left.

**Cause.** `Start`, `Progress` and a frame's claims had checksums. A message's position and a `Subscribe` had none.

**Fix.** `Message.position_checksum` covers the position, and a subscription's frontier and marks. It is checked under the copy's lock, just before they are used.
If it fails, the session ends, and the receiver asks again. It lies outside the position, so a position that a flipped tag has hidden fails it too.

**Tests.** `TestAPositionThatFlipsOnItsWayPutsNoCopyOnAnotherLog` and `TestASubscriptionThatFlipsOnItsWayClaimsNothing`. No such flip was aimed at a running process.

**Cost.** 6 bytes for each subscription and each announced position. An earlier release ignores the field, and its own messages are taken unchecked, as before.

**Tried against the fix,** by a tester who did not write it: the audit's `upgrade` from a173961 and from b3ea31e7, once each. All held, and no node logged damaged terms. No message is changed between its sum and its sending, as far as a reading showed.
