# A load lands over a later batch whose answer was lost

- **Who found it.** One model named it as a lead, and another showed it while it tested Go's loads with cancellations.
- **How it showed.** A paced load was under way. A later batch of the same publisher landed, but its answer was lost. It timed out, and its connection broke. The origin had the later batch's value, and then the load's, in two runs of two. With no lost answer, the later value stayed. No acknowledged write was lost, since the later batch had returned an error.
- **Cause.** [A load sends the rows for which a later batch has failed](../the-order-of-a-publishers-batches.md), and takes every error for a failure. A part that was sent and then given up may have landed. Python has the same rule, also for a batch of the main thread that [has given way](1530-handler-that-joins-a-worker.md). That was read, and not run.
- **It is open.** No fix has been built yet. These were weighed by argument:

| option | what speaks against it |
|---|---|
| Leave out the rows that are in doubt | If the later batch has not landed, neither value is published, and the load has succeeded |
| Send the later batch's value for them | A batch that has failed could then land over another writer's later publish |
| Fail the load | One timeout of training would end a backfill of hours |
| Read the rows, and compare them | It cannot tell once another writer has written them |
| Once a later sequence has been acknowledged, send the part again under its old stamp | This is the one to build. The origin answers with the first versions, or with `OUT_OF_RANGE`, and publishes nothing. But it remembers only 64 sequences, so the part must keep its place in the window, in both clients' lanes |

- **Test.** `TestALoadLeavesOutALaterBatchWhoseAnswerWasLost` is expected to fail. It did so in eight runs of eight.
