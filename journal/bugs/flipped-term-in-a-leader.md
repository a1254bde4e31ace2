# One flipped bit in a leader's terms stopped a region for good

**How it showed.** A bit of a version flipped in a group's leader. Its copies mended their terms, and within a second it had logged both relays of a region as witnesses to a loss.
That region was fed no more, through a restart of every node. Only an override removes a witness. No answer was wrong.

**Found by** the audit, once, in `flipped-versions` with seed 964075.

**Cause.** The leader judges claims by its own record of its terms, which [the fix for flipped claims](flipped-claim.md) left under no check.
That record shares its memory with the copies' terms. A copy mends itself by moving to a spare, and leaves the shared slice damaged. So it did on a relay, where the session that had brought a term then put the damaged one back.

**Fix.**

- A member's terms, its last override, its keys and each run of versions are [under checksums](../../internal/publishing/lineage/damage.go). They are checked before an entry is applied or a mark is made, and after they were read for a witness, a refusal, a seal or a checkpoint.
  If one fails, what rested on it is dropped, and the member loads the group from its disk again.
- A copy makes the spares of its terms as it takes them, and not on the next tick. What it announces and claims comes from the spares.
- A session keeps what its sender announced under a checksum, and begins again if that fails.

**Tests.** `TestABitThatFlipsInALeadersTermsMakesNoWitness`, `TestALeaderWhosePastHasFlippedRecordsNothingAndReloads`, `TestAnImageWhosePastFlipsWhileItWaitsIsNotSaved`,
`TestATermThatFlipsBetweenTwoTicksReachesNoOtherCopy` and `TestARepairedTermIsNotDamagedAgainByTheSessionThatBroughtIt`.

**Cost.** 8 bytes for each run, or at most 512 KiB for each group. About eight passes over the group's terms for each publish, and one over a session's for each message. There is one term for each election, up to 4,096. No format has changed.

**What we decided against.** Mending the shared slice in place: others read it under other locks, and one could judge by the damage and then find its checksum good.
And one checksum over all runs, which would read 1 MiB for each mark. So a flip in an old run is found only when a claim or a checkpoint needs it.

**Checks that came later** are for [a position or a subscription's mark on its way](flipped-position.md), and for [a relay's term that flips as its folder is written](flipped-term-saved.md).
