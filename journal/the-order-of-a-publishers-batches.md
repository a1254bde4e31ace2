# The order of a publisher's batches

**The problem.** A lane keeps its parts in order, but a batch that is large, or paced, enters its lanes over seconds or hours. A later batch of the same publisher went in between, and [the rest of the earlier one landed over it](bugs/1204-batch-lands-over-a-later-batch.md).

**The rule.** A batch takes a place among those of its table on the first line of its call, before it is checked or rounded. It queues nothing until the earlier ones are wholly queued, unless they are loads. A load leaves out the rows that later batches have published.

| option | why it lost or won |
|---|---|
| Take the place when queueing begins, under one lock | Rounding 200 MB takes seconds. A batch that began and was acknowledged in that time would still be overwritten. |
| Every batch waits for all earlier ones | Training would wait hours for a backfill. |
| Stop the earlier batch with an error, as Python did for a signal's handler | A backfill beside training could never end. |
| Every earlier batch leaves rows out, and none waits | One rule, but two threads with small batches would often get versions that name the other's bytes. Waiting costs them microseconds. |
| Leave out whatever a later batch *names* | If a guard refuses the later batch, neither value is published, and the load has succeeded. |
| **Wait for ordinary batches; a load leaves out what later ones have *published*** | Chosen. |

These were weighed by argument, and only the last was built.

**What a load waits for.** Before a part enters its lane, it waits for the outcome of each later part that shares a row with it and is still in flight. That check and the entry are under the lane's one lock, so no later part can slip between. A row that some later batch has published blocks nothing, so a hot row cannot starve the load.
Only loads wait for later batches, and nothing waits for an earlier load, so there is no cycle.

**Signals.** In Python a handler may publish while its own thread is rounding an earlier batch. It cannot wait for that one, nor for a third thread's batch which waits for it. So the interrupted batch gives way from then on, as a load does, and its waiters are let go.

**Costs.**

- The version that a load returns for such a row is the later batch's. Hosts never serve the load's value for it.
- While a load is being queued, it keeps the id and version of each row that its publisher writes to that table. It now keeps [only its own](bugs/1844-held-load-keeps-every-id.md).
- If an ordinary batch is blocked because 64 MiB wait for a slow node, later batches of its table wait too, even if they have no row for that node.
