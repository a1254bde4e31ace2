# A sender's message could excuse the silence of another session

**How it showed.** Only in a unit test. On a thin link a receiver does not end a silent session while one of its own messages waits to leave. A message that the same node had posted as a sender counted too, if the two sessions had one number.
That could put off a new session for as long as the message waited. It could lose no row: the answer is used for nothing else.

**Found by** a tester, who read the code.

**Cause.** Each end numbers the sessions in which it receives, and `HoldsPosted` went by the number alone.

**Fix.** It counts only a receiver's messages ([`mux/parts.go`](../../internal/feeding/mux/parts.go)).

**Test.** `TestAMessageOfTheRemotesSessionIsNotHeldForOursOfTheSameNumber`.

**Cost.** None.

**Tried against the fix,** by a tester who did not write it: a reading, and one run of the audit's `thin`, which held. It was not aimed at two sessions of one number.
