# The members' comparison left out the writers

**How it showed.** With one bit of a writer's epoch or of a receipt flipped, a member's digest was the same as a sound one's. The flip would have stayed, and gone into its checkpoints.
Such a member can answer a retry with a wrong version, or decide otherwise than the others whether a publish takes effect.

**The fix.** The entry that begins a round now has each member digest its writers: name, epoch, fence and receipts. One that differs is outvoted, as for a row.
A member of an earlier release sits such a round out.

**Test.** `TestMembersWhoseWritersDifferHaveDifferentDigests`, which fails without it.

**Cost.** One pass over the receipts in each round: at most 25 MB, by arithmetic.

**What it does not do.** The highest forgotten epoch is not compared, since checkpoints of earlier releases lack it.
[A later fix](flips-in-writers.md) holds that twice, and puts each receipt under a checksum between rounds too: `TestAFlipInTheRecordOfWritersHasALedgerReload` flips each.

**Found by** the review that made the list of known bugs, as a lead without a test.
