# A resumed mirror publishes no training while its differing rows are paced

**Open.** Found by a model that tested the adapters. A ready host served one tower for 65 s, under a bound of 30 s.

**Cause.** The sender waits for the pacer inside a round.

**Fix.** None was tried. The rest of the load must go back in the queue without filling it, and must never land over a later value or a delete.

**Test.** The expected failure `test_a_tower_does_not_wait_for_rows_that_are_paced`.
