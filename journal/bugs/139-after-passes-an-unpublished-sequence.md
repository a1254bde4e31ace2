# `after` passed a sequence that was never published

**Fixed.** Found by two models, which tested the origin and the clients.

**Cause.** The ledger asked only whether a sequence as high had been published.

**Fix.** It needs that very receipt, unless the sequence is older than the 64 that it remembers. A flag in the entry turns the rule on, so that an older log replays as it was first applied.

**Test.** `TestAfterNeedsThatVerySequence`.
