# 1957: An import stops halfway when an origin node's memory fills

**Fixed,** unless [the memory is lost to something else](../loads-and-the-origins-memory.md#what-is-left) while the import runs. Found by a model that [tested](../tries-against-a-full-origin.md) the fix of [bug 1285](1285-origin-node-has-no-stop.md). Before that fix nothing stopped the node from passing its limit.

**How it shows.** With no `origin.capacity`, a checkpoint of 300,000 rows of 1 KiB was imported beside a node that had a limit of 300 MiB. The import failed after 149,466 rows, and said to run it again. With a higher limit, a second run added the rest.

**Cause.** An import counted its rows only against the capacity. Nodes said only whether their memory was full, and not how much was left.

**Fix.** [Nodes say what they have to spare](../loads-and-the-origins-memory.md). An import that would not fit is refused before its first row. One that fits holds that memory against trainers, and goes on though a node becomes full.

**Tests.** `TestAnImportFitsTheOriginsMemoryOrChangesNothing` was seen to fail with the programs from before the fix. `TestAnImportHoldsItsMemoryAgainstOthers` and `TestALeaderKnowsTheLeastMemoryThatAMemberHasToSpare` test the new parts.
