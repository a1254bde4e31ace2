# A flipped frontier dropped rows, under a valid proof of freshness

**How it showed.** One bit of a relay's frontier flipped upward, and stayed below the ceiling. The relay ignored the rows that it took itself to have.
Its host then said "not found" for 256 rows that had been published five minutes before, and could prove that it was 91 s old.

**Found by.** The review that made the list of known bugs.

**The cause.** A frontier was held only to the ceiling, which on a full link is ten minutes higher. The other numbers of the proof were held to nothing.

**The fix** gives each a check, and the cheapest safe reaction.

| number | check | after a flip |
|---|---|---|
| a copy's frontier, horizon and last override | one parity word, changed by the difference, so that moving on hides no flip | the copy is damaged, and is repaired as for a row |
| a table's drop | kept twice | the same |
| a mark | kept twice | it proves nothing, is not passed on, and goes when the next is added |
| a floor in the heap, in a spilled batch or of a logged block | kept twice | the lower counts |
| the count of rows at a floor; a waiting row's floor and counter | kept twice; a parity bit | the feed promises nothing until the next tick has counted its floors again |
| the frontier that a receiver claimed | kept twice | the lower counts |
| a session's record of its sender's horizon and last override | one parity word | the session ends |
| `Start`, `Progress` and `Gone` on their way | 32 bits of checksum | the session ends |

**Tests.** `TestABitThatFlipsInAFrontierLosesNoRow`, which failed before. `TestAFlippedMarkProvesNothing`, `TestAFlippedFloorLetsNoFrontierPassARow`,
`TestAProgressThatFlipsOnItsWayMovesNoFrontier`, `TestAFlippedWatermarkOfACopyIsNoticedEvenOnceItHasMovedOn`, `TestAFlippedFrontierOfAReceiverLosesNoChange`, `TestASessionWhoseSendersHorizonHasFlippedEnds` and `TestABacklogWithAFlippedEntryHoldsTheFrontierBackAndRecovers`.

**Cost,** by arithmetic. 5 bytes for each of those messages, and none for a row. 16 bytes of memory for each mark, about 20 for each distinct floor, and 8 for each 256 spilled slots.
Counting floors again is one pass over a backlog under the copy's lock, and happens only after a flip.

**What it left** was the rest of a feed's belief, and the times of pings. Those [have checks now](flips-that-nothing-checks.md).
