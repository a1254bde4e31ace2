# A withdrawn Python batch's wait raised while it could still land

**Fixed.** It was a lead from a model that read the clients. The model that fixed it showed it on a lane, and not on a cluster.

**Cause.** A withdrawn part fails at once, and is cancelled later. Only `withdraw` waited for that.

**Fix.** `Receipt.wait` waits for it too.

**Test.** `test_the_wait_for_a_withdrawn_batch_outlasts_the_copies_that_were_sent`.
