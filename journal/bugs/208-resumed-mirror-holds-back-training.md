# A resumed mirror publishes no training while its differing rows are paced

**Fixed in part.** Found by a model that tested the adapters. A ready host served one tower for 65 s, under a bound of 30 s.

**Cause.** The sender waits for the pacer inside a round.

**Fix.** Rows and deletes of a load that find no room wait in `WaitingRows`, and rounds go on beside them. Whatever publishes or evicts a row drops it from there first. A load takes at most three quarters of the capacity. A row that a step has marked counts as training even if the load has not reached it.

**What remains.** A table that is too large to copy at each step, under an optimizer that marks no rows, is read only as the load makes room. So are small tables that together fill the capacity.

**Test.** `test_a_tower_does_not_wait_for_rows_that_are_paced`, whose dense case is an expected failure.

**Cost.** `attach` hands over 48 million weights at once, where it did 64. Each row of a load is sorted and copied once more.

**An option that was not built.** While a load is paced, the mirror could compare [row sums](761-noise-on-untrained-rows.md) once a second, and send the rows that have changed as training. But under Adam or weight decay nearly all rows change, so the whole load would pass the pacer, and could make regions refuse. It needs a limit on those rows, and a measurement.
