# 1957: An import stops halfway when an origin node's memory fills

**Open.** Found by a model that [tested](../tries-against-a-full-origin.md) the fix of [bug 1285](1285-origin-node-has-no-stop.md). Before that fix nothing stopped the node from passing its limit.

**How it shows.** With no `origin.capacity`, a checkpoint of 300,000 rows of 1 KiB was imported beside a node that had a limit of 300 MiB. The import failed after 149,466 rows, and said to run it again. With a higher limit, a second run added the rest.

**Cause.** An import counts its rows against the capacity before it begins, and holds that room. Nodes say only whether their memory is full, and not how many rows it has room for.

**Why it is not fixed.** It needs each node's room in `PrepareImport`, and an estimate of what rows cost in memory. A wrong estimate would refuse imports that fit. No test shows it.
