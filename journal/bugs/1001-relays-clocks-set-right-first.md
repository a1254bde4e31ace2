# 1001: A host served past the bound after a freeze, though NTP had set its relays' clocks and the origin's right

**Fixed.** A wrong answer, found by a model that checked the argument of [bug 912](912-clocks-set-right-after-a-freeze.md).

**Symptom.** Every machine is frozen for longer than the bound, callers included, while the region is behind. NTP then corrects the origin and the relays, and has yet to reach a host. The relays refused, and the host went on serving its old rows.
So did a relay whose sibling had been corrected first.

**Cause.** The argument said that such a host hears only what it would if one site's clocks were wrong. But its relays' pings carry their wall clocks, so it hears steps at two sites. The rule looked only at its own clock and the origin's.

**Fix.** The second clock [may be that of any relay that the node hears](../../internal/feeding/freeze/shared_step.go).

**What it costs.** If most of the origin's clocks and one relay's are wrongly stepped forward at about the same time, then the nodes that hear that relay refuse until they have caught up with the steps. Before, only the relay did. A region that keeps up still waits for only one mark.

**What is left.** Until a ping has brought it those clocks, the node hears nothing that shows the freeze. The rest of 912's argument holds: it is an impossibility with no clock stepped, and a choice with the clocks of only one site.

**Test.** `TestANodeWhoseClockIsSetRightAfterAFreezeServesAFrozenCallerNoOldRows` has two new forms, and both failed first. They begin to check one second after the thaw, since a cut lasts for 0.3 s of that, and a ping must then arrive.
