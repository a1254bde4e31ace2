# One flipped bit in a host's bound let it serve past the bound

**How it showed.** Bit 40 of the bound was flipped in a host's catalog, and its relays were paused. Three bounds later it answered with an old row, and the client took that, since an answer's expiry comes from the same number.

**Found by** a tester, by an aimed flip in a running host.

**Cause.** The bound was one unchecked word, which stays in memory until the catalog changes.

**Fix.** A node [keeps it three times](../../internal/feeding/replica/catalog.go), and takes each bit by majority. The value that says that a copy is restored now also lies four bits from the others.

**Test.** `TestAFlippedBitChangesNoBound`. The tester's case was run again.

**Cost.** None that matters.
