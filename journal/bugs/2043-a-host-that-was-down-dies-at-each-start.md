# 2043: A host that was down while deleted rows came back is killed at every start

**Fixed.** Found by a model that tested the operator's tools.

**How it showed.** A host held 200,000 rows in 260 MB, under a limit of 340 that the kernel enforced. Nine tenths were deleted, the host was stopped, and they were published again. The kernel then killed the host within seconds of each of three starts. A killed host saves nothing, so only emptying its folder ended that. With new ids in place of the old it became ready.

**Cause.** That of [bug 2042](2042-revived-rows-take-their-memory-twice.md). A checkpoint's tombstones load into narrow slots, and no row may change its slot during a catch-up. So all 180,000 values gathered on the heap. Compaction then copied them to the wide slab, while the heap still held their memory.

**Fix.** The values of revived rows lie in a slab of their own (`store/revived.go`). Compaction moves them from that slab's end, and cuts it short after each step. So at most one step, of 1 MB, is in memory twice, however many rows have gathered. The change is in the store, so it holds for every role, and for saves, sweeps, comparisons and replays alike. No format or protocol changed.

| option | verdict |
|---|---|
| Move no revived row unless as many bytes are spare | Not built. A node near its limit would keep them on the heap for good, and the origin would need a rule of its own. |
| Move rows during a catch-up | Not built. Surveys name rows by slot, and saves would still let them gather. |
| Collect between the steps | The tester tried it for 2042, and three nodes were still killed. |
| Lend a revived row a record of the wide slab | Not built. Nothing would be copied, but every walk of that slab would have to know such a record from a row and from a free one. |
| A slab of their own, emptied from its end | Chosen. |

The first fix of 2042, which looks for compaction whenever the rows have grown, stays. It no longer guards against a kill, but a revived row is still slower to read and takes some 40 bytes more.

**Cost.** Reading a revived row checks one more array, so that a flipped bit cannot give it another row's value. That was not timed. The value of a revived row is no longer readable once the row has been deleted. `Table.Row` never promised that, and each caller that writes was read for it.

**Checked.** These ran once each on real processes, under the tester's limits of 450 MB for an origin node, 380 for a relay and 340 for a host.

| run | before | after |
|---|---|---|
| The tester's script | 3 kills in 3 starts | no kill |
| The script of 2042: publishes, an import, a rollback | not run again | no kill in any |
| An origin node, a relay and the host are all down meanwhile (twice after) | The host was killed. The relay was then full, and lacked 19,000 rows. | No kill. Their peaks were at most 397, 317 and 271 MB. |

The last run went on to kill and restart another origin node and relay. Its second try then looked up every row, and none was wrong. The first try's check was faulty: it compared bytes with weights.

**Tests.** `TestRevivedRowsDoNotTakeTheirMemoryTwiceWhileTheyMove` and `TestRowsThatAreRevivedDuringASaveWaitOutsideTheHeap` were seen to fail without the fix: the first took 67 MB more to move 66 MB. `TestRevivedRowsThatAreDeletedOnceMoreGiveTheirMemoryBack` and `TestARevivedRowNeverGetsTheValueOfAnother` guard the new slab. A [tester](../tries-against-revived-rows.md) later saw each fail without its guard.

The second replaces the expected failure `TestFewRevivedRowsGatherDuringASave`. That one took a narrow slot to mean a value on the heap, and so demanded that rows move during a save, which none may. The new one has the same writes, measures the heap, and makes the old check once the save has ended. `TestARevivedRowThatLosesItsValueIsNoTombstone` follows a renamed field.
