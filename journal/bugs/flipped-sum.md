# A flipped bit in a sum kept a member out until an override

**How it showed.** A bit flipped in the sum of a member's last entry. The member took the others for [another future of its term](two-futures-of-one-term.md), and stayed out.
Its next checkpoint kept that sum, so a restart did not help, if the term had begun before the log's first entry. No row was lost. It was seen only in the group's simulation.

**Cause.** Nothing could tell a damaged sum from another log's.

**Fix.** Every sum has even parity, since it is an exclusive or of even words ([`group/sums.go`](../../internal/publishing/group/sums.go)).
A damaged one is odd, and so is every sum that is made from it. An odd sum is unknown, and contradicts nothing.

**Test.** `TestAFlippedBitInASumKeepsNoMemberOut`, for a leader and for a follower.

**Cost.** A sum has 63 bits. After a flip, that member is not checked for another future until the next term. No release had the earlier sums.

**Left.** Two flipped bits in one sum, or one in the term that is noted beside the newest, would still keep a member out. That is from reading the code.

**Found by** a tester of the fix for two futures of one term, from the code. Another showed it.

**Tried against it.** Another tester ran the audit's `flipped-versions` once (seed 726871, 361 flips, none aimed at a sum), and the group's four seeded simulations on 90 new seeds each. All held.
The test fails without the fix, and passed five times with `-race` on loaded cores.
