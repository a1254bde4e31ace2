# 1285: An origin node has no stop before its memory limit, and cannot start on a full disk

**Open.** Found by a model that read the journal, where [the capacity](../the-origins-capacity.md) and [bug 740](740-short-checkpoint-hides-a-loss.md) admit it. No fix has been tried.

**How it showed.** With no capacity, which is the default, a node takes rows past its limit. If another program takes the last byte of its disk, and it has no log to give up, it exits at each start.

**Cause.** Only hosts and relays watch their memory. And a start always writes a new segment of the log.

**A likely fix.** Have a group refuse new rows when a member is short of memory, and keep a file of reserved room.

**Test.** `TestAnOriginNodeStopsBeforeItsMemoryLimit` and `TestAnOriginNodeStartsOnADiskThatSomethingElseHasFilled` are expected to fail. The first reads a real node's peak against a made-up limit, and stops publishing as soon as that is passed. Both need root, for their mounts.
