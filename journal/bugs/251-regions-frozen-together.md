# Relays of regions that are frozen together have hosts serve past the bound

**Fixed.**

**Found by** a model that read the journal for known faults.

**How it showed.** In the simulation, a mesh of three regions served rows of over twice the bound in each of four cases. One needs no restart: a relay that had found its freeze took young marks again from a neighbour that had not. It has not been played on real machines.

**Cause.** The two rules for a common freeze held only inside a region, and only towards a new process. Lost time is not told to another region unless the origin showed it, yet marks settled jumps there. A running sender's wall clock counted for nothing.

**Fix.** - A relay holds its marks back from any relay's new process, and from any node that has just corrected its proofs, until its own clock has been checked since.
- It tells every receiver up to when, and now also from when, it shows any freeze. A mark settles a jump only once the receiver's proofs are all from within that span.
- The step of a running relay's wall clock counts as a jump, until the origin's next mark.

Passing the origin's clocks down every hop would be exact, and was again not built. A host that restarts with its wall clock behind still takes marks from a frozen relay, so that it can start in a cut. Its callers' clocks guard it, unless another relay settles their jump while the first has heard neither it nor the origin. That case was only read, and has [since been shown and fixed](1264-freeze-that-a-clock-showed.md).

**Test.** `TestRegionsThatWereFrozenTogetherServeNothingPastTheBound` and `TestAHostBelievesNoProofsOnceNTPHasSetItsFrozenRelaysRight`.

**Cost.** Two optional fields on the wire, and 3 to 10 bytes in a Progress between regions. While the origin is out of reach, a restarted relay gets no marks from a neighbour, and a relay's clock that steps ahead ages the proofs of those that it feeds.
