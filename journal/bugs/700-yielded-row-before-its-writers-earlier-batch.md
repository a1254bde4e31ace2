# A yielded row was ordered before its writer's earlier batch

**Fixed.** Found by a model that tested the rule for [late writes](../late-writes.md), in a record of real clients: 117 of 71,015 writes.

- **How it showed.** A writer pipelined two batches with one row. The first got version 230, and the second 224. A program that waits for a host to reach 224 takes the first batch's row for the second's.
- **Cause.** A yielded row gets the version of its request's refusal. Both batches were refused, the first one's copy then wrote the row, another writer wrote it, and the second yielded.
- **Fix.** A copy yields to no write that came after an earlier request of its writer was last judged. It is refused again, and so gets a later version.
- **Test.** `TestAYieldedRowIsNeverOrderedBeforeItsWritersEarlierBatch`. `TestAWholePipelineGetsPastAHotRowWithItsSecondCopies` bounds the cost.
- **Cost.** A writer 50 ms away with 16 batches in flight, on 40 shared rows, landed 590 batches in 8 s, against 639. That is one run of each, on busy cores.

Answering with a version just below the other writer's was rejected on paper: no free version may lie between that and the writer's own earlier one.

**A mistake in the fix.** It also refused the repeat of a copy that had landed. A plain `Publish` repeats its parts for all groups until all pass at once, so a far one landed 6 batches in 12 s, against 53.
The leader now remembers that a refused request has landed, and lets its repeats pass. That gave 39. `TestARepeatOfASecondCopyThatHasLandedIsNotRefused` failed first.
