# A writer that shared hot rows with another hardly cleared its backlog

**Fixed** before any release. Found by a model that ran the audit's `origin-chaos`, seed 90011, on too few cores.

- **How it showed.** After the faults had ended, two writers got 2 to 5 batches a second through, of the 20 that each offered, and one had no new batch acknowledged for 30 s.
  In a smaller case, a writer 50 ms away sent 200 batches of a row that another wrote every 10 ms. That took 7 and 11 s.
- **Cause.** A leader refuses [an overtaken request](../late-writes.md) as it does an expired one, so the lane took its group for slow, and cut its window to two.
  Second copies land only if they arrive together. So every two batches cost two round trips, where 32 had.
- **Fix.** That refusal leaves the window as it is, in Go and Python. The smaller case now takes 0.84 s, in both of two runs.
- **Tests.** `TestOnlyAnExpiryShrinksTheWindowAndNotAnotherWriter`, and its twin in Python. Both failed first.
