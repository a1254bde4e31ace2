# Python's `NotReadyError` named only one of the partitions that a host refused

**Fixed.** The audit's `python` [failed `partial`](../testing-the-queues-and-epochs.md) on seed 90012. No answer was wrong, and the reader had left out nothing that it could have had.

**Cause.** A host's refusal lists the partitions that it can answer for, and gives the reason for one that it cannot. The reader used the list, but its error had only the reason. So a caller could not tell why the rows of a second partition were missing, and nor could the audit.

**Fix.** The error has `ready_partitions`. The audit takes a Python reader's refusals from that, as it takes a Go reader's from the calls that it overhears. The checker is unchanged.

**Test.** `test_a_lookup_gets_every_row_that_some_host_can_answer_for` checks the list.
The audit's `python` then held on that seed, in one run.
