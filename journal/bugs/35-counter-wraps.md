# A link stopped for good when a count of segments wrapped

**How it showed.** With the kernel's count of received segments taken through 2^32, no connection on an idle link had a turn again. A link of 10 Gbit/s carries that many in 83 minutes.

**Cause.** `kernelCounters` took a count of zero for a sandbox that counts nothing. That one reading was replaced by an estimate, which is higher. The next reading was lower, and the
unsigned difference was charged as 1.8e19 bytes. The window forgot them after 10 s, but the pace kept the debt.

**Fix.** Four things, of which the first removes the cause and the others make any wrong reading harmless.

- A socket decides once whether the kernel counts.
- A total that goes back is charged nothing.
- The pace's debt is at most one window of its rate. The window rule, which keeps the promise, is as it was.
- The balance is added up afresh once a window, since rounding beside a huge charge left it wrong for good.

**Tests.** `TestALinkStillSendsOnceAConnectionsCountOfSegmentsHasWrapped` sends 4.3 billion real segments, and so runs only with `-heavy`.
`TestNoReadingOfACounterStopsALink` is its twin in CI, and takes milliseconds.

**Cost.** None measured. A reading that is far too high still shuts the link for up to two windows, which is the safe way to be wrong.

**Found by** the review that made the list of known bugs.
