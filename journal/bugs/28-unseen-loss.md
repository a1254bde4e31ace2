# A loss went unseen after 256 terms, or with no new term

**How it showed.** A relay with rows that the origin had lost was fed again, served them as fresh, and went backward at the next audit.

**Cause.** A history kept 256 terms, and a copy that was older than those passed unjudged. And machines that are rolled back while they run go on in the same term, whose id then says nothing.

**Fix.** A history keeps 4,096 terms, and a full one feeds no copy that it cannot judge. For the second case, a group remembers the runs of versions that it has issued:
the last 65,536, which is 18 hours of a busy group. A version begins with its second, so the restored log has a gap where the lost one had versions. A relay with a mark in a gap is ahead.

**Tests.** `TestALossIsSeenHoweverManyTermsHavePassed`, `TestACopyThatIsOlderThanAFullHistoryIsNotFed`.

**Cost.** Up to 64 KB of terms for each copy, and 1 MB of runs for each group, in memory and in images. An honest region that misses 4,096 terms needs an override, or empty folders.
A node of an earlier release ignores a history of over 256 terms.

**Left.** If the rolled-back machines' clocks go through the lost seconds again, the loss can still go unseen. That is [an open bug](rolled-back-while-running.md).

**Found by** the review that made the list of known bugs.
