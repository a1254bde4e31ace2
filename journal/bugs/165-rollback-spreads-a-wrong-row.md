# A rollback spreads one member's wrong row

**Fixed.**

**Found by** a model that played the limits which the documents admitted.

**How it showed.** A row was forged in the leader's memory under a good checksum, and training replaced it. The rollback published the forged value, and `verify` passed.

**Cause.** The history was read from the first node that had it.

**Fix.** Each page is read from nodes until two agree on its rows. If those that have it all differ, the rollback is refused. `export --at` reads in the same way. A page that only one answering node has is still used: refusing would lose the rows for certain, against a fault that needs a checksum to be fooled.

**Test.** `TestARollbackOutvotesAWrongRowInOneMembersHistory` and `TestAPageNeedsASecondThatAgreesUnlessItIsTheOnlyOne`.

**Cost.** Each page crosses the training site once. With one copy and a silent node, each page waits 5 s for that node.
