# Small layers kept a large one out of memory until its relay refused

**Fixed.** Found by a model that tested [the fix of 1281](1281-layers-pass-the-memory-limit.md). Before that fix, such a node passed its limit.

**How it showed.** A relay had room for its layers and for a second copy of the largest, as the manual asks. One layer had 40 MB, five or eight had about 10, and all kept changing on a full link.
The large one waited for over a minute, under a bound of 45 s, and status said that it did not fit. Whether it does depends on how the transfers overlap: some runs passed.

**Cause.** Room was kept only for a claim that would fit at once, and some small layer was always under way. When the large one did get its turn, a small one could still dip into the margin and so take it away.

**Fix.** The node tells its room how many bytes its sessions are filling. A claim that would fit once those have arrived holds up all later ones, and nothing dips behind a large claim. A sibling's part of a layer gives way to every claim that waits.
A part that has outlived its session does not count, so a group with no leader holds up no other.

| option | verdict |
|---|---|
| A strict line | Not built. A layer that never fits would stop every model. |
| A strict line for a fixed time | Not built. A transfer takes from milliseconds to half the bound. |
| Count what is under way, and let small claims dip as before | The large layer still reached an age of 37 s, where the others had 12. |

**Cost.** While a large layer is next, the node's other layers wait, and each that is refused costs a session. In runs of 80 s the two relays began about 100 again, where they had begun 10 to 50. The oldest frontier was 31 s old.

**Tests.** With no claim ever next, `TestSmallClaimsThatOverlapDoNotKeepALargeOneOut` still waited after 11 small claims. `TestAClaimThatWillNotFitAfterTheTransfersUnderWayHoldsUpNobody` fails with a strict line.
