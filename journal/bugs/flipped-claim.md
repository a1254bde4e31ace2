# One flipped bit in a relay's highest mark stopped its region for good

**How it showed.** A bit flipped in the highest mark that one relay remembered. The origin logged it as a witness to a loss, and fed its region no more, through a restart of every node.
Status said that publishes were lost, and only an override helped. No answer was wrong.

**Found by** the audit, in `flipped-versions` with seed 853105, and then by an aimed flip in a running relay.

**Cause.** The origin takes a mark or a seal that its log lacks as proof of a loss, since neither comes from a row. But they waited in memory, and travelled, under no check.

**Fix.**

- A copy's highest mark, a relay's seals, a leader's newest seal, and the claims that an origin node has heard are [kept three times](../../internal/model/history/thrice.go).
- A copy keeps two spares of its terms, and [mends](../../internal/feeding/replica/history.go) them on each tick.
- A frame's claims and seals have a checksum, and one that fails it ends the connection. An earlier release ignores the field, and claims without it are taken as before.

**Tests.** `TestABitThatFlipsInAKeptClaimMakesNoWitness` and `TestAClaimThatFlipsOnItsWayEndsTheConnection`. The aimed flip was run again.

**Cost.** 5 bytes in each frame that has a claim or a seal. For each copy, 32 bytes of memory for each term, and two comparisons of its terms on each tick.

**Left** under no check were a leader's own record of its terms, its runs of versions and its keys. [A later fix](flipped-term-in-a-leader.md) covers those, and lists what remains.
