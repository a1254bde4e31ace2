# A few places are still under no checksum

**Open.** This is what the fixes of [bug 63](bug-63-flips-on-the-way.md) and [bug 66](bug-66-flipped-frontier.md) left.

**How it shows.** A bit that flips in an answer, after the host has checked the row and outside TLS, reaches the ranker as a published value.
The same goes for a batch before the client has split it, a publish's stamp, a rescue's rows inside the leader, and parts of a feed's belief.
None showed in 6,800 random flips. In 5 of those 68 rounds a node stayed unavailable, and once a whole region refused one partition, for a reason that was not found.

**Found by** the author of those fixes.

**Test.** `TestABitThatFlipsInAnAnswerIsNoticed` is marked as expected to fail. The other places have no test yet.

**What is left to try.** A checksum in each answer, made while the rows are checked, which both clients verify. No fix has been tried.
