# One flipped bit in a leader's terms can stop a region for good

**Open.** The region refuses, and gives no wrong answer.

**How it shows.** A bit of a version flipped in a group's leader. Its copies mended their terms, and within a second it had logged both relays of a region as witnesses to a loss.
That region was fed no more, through a restart of every node. Only an override removes a witness.

**Found by** the audit, once, in `flipped-versions` with seed 964075.

**Cause.** By the logs, the bit was in a term. The leader judges claims by its own record of its terms, which [the fix for flipped claims](bug-flipped-claim.md) left under no check.

**Test.** `TestABitThatFlipsInALeadersTermsMakesNoWitness` is expected to fail.

**What is left to try.** Keep a checksum of the leader's terms, runs and keys, check it before a witness is recorded, and reload the group if it fails. No fix has been tried.
