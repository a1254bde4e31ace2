# Tries against narrow tombstones and full nodes

A model that had not written them tested the fixes of bugs 1282 to 1284, 1287, 1542 and 1602, which [A delete frees memory](a-delete-frees-memory.md) describes. It looked for a deleted row that comes back, a live row that goes missing, and a damaged checkpoint.

It found no wrong answer. It found two bugs, which are fixed: [a checkpoint whose layer was taken back removed the relay's log](bugs/1970-taken-back-checkpoint-removes-the-log.md), and [a full node freed nothing while it was being sent deletes](bugs/1971-deletes-hold-up-their-own-compaction.md).

## The tests that the author changed

| change | judgement |
|---|---|
| Five marks of known bugs are gone. | Stricter: the same checks must now pass. |
| The test of bug 1542 calls `pinned.TakeBack` itself. | It also opens the torn log now. But no kept test shows that a node makes that call. The real relay of bug 1970 did. |
| A loaded table's tombstones are expected in the narrow slab. | As strict: every slot is still named. |
| The store's map and compaction tests insert narrow tombstones. | As strict, since a deleted row still gives them wide ones. The first now checks each checksum too. |
| Renamed fields, and a new argument | The same checks. `Ample` is the old threshold of an eighth. |

The author had not seen seven new tests fail. Each failed here with a part of the change taken away:

| test | what was taken away |
|---|---|
| `TestATombstoneHoldsNoRoomForAValue` | narrow slots for new tombstones |
| `TestRowsAreDeletedAndRevivedWhileBothSlabsAreCompacted` | moving deleted rows |
| `TestNoFlippedBitOfANarrowSlotPassesUnnoticed` | comparing a revived row's two records |
| `TestARevivedRowThatLosesItsValueIsNoTombstone` | the checksum that is wrong on purpose |
| `TestOnlyBytesThatLingerAndThatNobodyElseHasAreLost` | letting go, and then waiting for a second call |
| `TestEachLimitCountsAllThatItsGroupHoldsButItsPageCache` | counting the group's other processes |
| `TestANodeThatHasStoppedCanLoadWhatItHeld` | the dip for loads |
