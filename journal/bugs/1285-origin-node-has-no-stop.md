# 1285: An origin node had no stop before its memory limit, and could not start on a full disk

**Fixed,** but for [the writes that are exempt](1880-full-origin-takes-exempt-writes.md). Found by a model that read the journal, where [the capacity](../the-origins-capacity.md) and [bug 740](740-short-checkpoint-hides-a-loss.md) admit it.

**How it showed.** With no capacity, which is the default, a node took rows past its limit. If another program took the last byte of its disk, and it had no log to give up, it exited at each start.

**Cause.** Only hosts and relays watched their memory. And a start must write a segment and a checkpoint before it can free anything.

**Fix.** A group refuses new ids while any member is short of memory, and a node keeps a file of reserved room. [The design](../an-origin-at-its-limits.md) has what was tried.

**Test.** `TestAnOriginNodeStopsBeforeItsMemoryLimit` and `TestAnOriginNodeStartsOnADiskThatSomethingElseHasFilled` were expected failures. The first now also checks status, and that a full origin writes and deletes the rows that exist.
These test parts that did not exist before, and so were not seen to fail: `TestALeaderKnowsThatAMemberIsFullUntilItHasRoomOrHasLongBeenAway`, `TestEntriesInFlightFitInTheWorkingMemory`, `TestFeedsGiveWayBeforeAWorkingProcessIsFull` and `TestAReserveIsRoomOnlyForTheFolderThatItCovers`.
