# A rollback spreads one member's wrong row

**Fixed.**

**Found by** a model that played the limits which the documents admitted.

**How it showed.** A row was forged in the leader's memory under a good checksum, and training replaced it. The rollback published the forged value, and `verify` passed.

**Cause.** The history was read from the first node that had it.

**Fix.** Each page is read from nodes until two agree on its rows. If those that have it all differ, the rollback is refused. `export --at` reads in the same way. A page that only one node has is refused too, unless the operator gives `--trust-one-copy`.

The first fix still used such a page, since refusing seemed to lose the rows for certain. But that also covered a leader whose followers were merely down, or a few milliseconds behind. A reader now waits up to 5 s for a second.

**Test.** `TestARollbackOutvotesAWrongRowInOneMembersHistory`, `TestAPageNeedsASecondThatAgrees` and `TestARollbackReadsTheHistoryOfAMemberThatHasMovedAndIsRefusedWithoutIt`.
The second was `TestAPageNeedsASecondThatAgreesUnlessItIsTheOnlyOne`. It and the third used to require that one copy is enough.

**Cost.** Each page crosses the training site once. A running rollback that is left with one copy waits or fails, until it is run again with the flag. With one copy and a silent node, each page waits 5 s for that node.
