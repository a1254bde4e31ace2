# A load lands over a later batch whose answer was lost

- **Who found it.** One model named it as a lead, and another showed it while it tested Go's loads with cancellations.
- **How it showed.** A paced load was under way. A later batch of the same publisher landed, but its answer was lost. It timed out, and its connection broke. The origin had the later batch's value, and then the load's, in two runs of two. With no lost answer, the later value stayed. No acknowledged write was lost, since the later batch had returned an error.
- **Cause.** [A load sends the rows for which a later batch has failed](../the-order-of-a-publishers-batches.md), and takes every error for a failure. A part that was sent and then given up may have landed. Python has the same rule, also for a batch of the main thread that [has given way](1530-handler-that-joins-a-worker.md). That was read, and not run.
- **Fix.** When a part that an open load is watching fails in doubt, an *inquiry* takes over its sequence and its place in the lane's window. It goes with no rows. If the origin takes it, or says `OUT_OF_RANGE`, the part has not landed and now never can, so the load sends those rows. If it says `ALREADY_EXISTS`, the part has landed. The inquiry then goes again with the part's rows, as a repeat that changes nothing, and the answer has the versions that the load returns. After any other refusal, a load that shares a row with the part fails. The origin needed no change.
- **Cost.** Nothing without a load, or without a failure. Otherwise the failed part's rows stay in memory, and the load's pieces that share one of them wait for one or two round trips.
- **Options.** These were weighed by argument:

| option | what speaks against it |
|---|---|
| Leave out the rows that are in doubt | If the later batch has not landed, neither value is published, and the load has succeeded |
| Send the later batch's value for them | A batch that has failed could then land over another writer's later publish |
| Fail the load | One timeout of training would end a backfill of hours |
| Read the rows, and compare them | It cannot tell once another writer has written them |
| Once a later sequence has been acknowledged, send the part again under its old stamp | This was the first plan. The origin answers with the first versions, or with `OUT_OF_RANGE`, and publishes nothing. But it remembers only 64 sequences, so the part must keep its place in the window, in both clients' lanes. Nothing behind it may then be sent, unless it is sent ahead of its turn |
| Ask under the part's own sequence, with no rows | Chosen. It keeps the lane in order, and needs no later sequence |

- **Test.** `TestALoadLeavesOutALaterBatchWhoseAnswerWasLost` failed in eight runs of eight before the fix. It now has 1,000 rows where it had one, and also checks the versions. `test_the_origin_is_asked_whether_a_later_batch_that_timed_out_has_landed` has a load and a slow main thread, and both failed without the fix when the answer was lost. Its cases with a lost request, and `TestALoadSendsTheRowsOfALaterBatchThatWasLostOnItsWay`, pass without the fix too. They guard against leaving out rows that never landed.
