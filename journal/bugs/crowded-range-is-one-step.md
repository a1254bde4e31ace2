# Rows with chosen ids were one long step for digests

**How it showed.** It cost time under a partition's lock, in proportion to the crowded rows, and no right answer.

**Found by.** The author of the fix for [bug 58](58-chosen-ids.md), who listed it as a limit.

**Cause.** Long tasks take one range of keys at a time, and size the ranges as if keys were spread evenly. A trainer can choose ids whose keys all lie in one.

**Fix for other tasks.** The sweep of tombstones, and a relay's report of what is read, share a cursor. It now narrows a range that has over four times the wanted rows:
`TestACursorCoversEveryKeyOnceInShortStepsThoughKeysAreChosen`. That costs one more scan of each range.
A refill's checks narrow such a range in the same way, and ask about it alone: `TestChosenIDsMakeNoLongCheck`, in which one check summed all 50,000 rows,
and `TestChecksAcceptEachRowOnceHoweverKeysAreCrowded`. If a crowded range does not match, its rows may all be fetched.

**Fix for digests.** One step covered all 16 MiB of a test's rows, and the group applied no publish meanwhile. But members must digest the same range at the same place in the log, even if their rows differ.
So the log's steps stand for the same ranges as before. A member reads at most 8 MiB of each table in a step, or one row, and [owes the rest](../../internal/publishing/ledger/digest.go) until later steps or ticks.
A digest is a sum over rows. So when a publish replaces a row that is owed, the member adds the old row and takes off the new.
The result is the number that an earlier release gets, and no entry has changed, so members of both releases can be compared.

**Tests.** `TestChosenIDsMakeNoLongStepOfADigest` and `TestADigestThatIsReadInPiecesIsThatOfAnEarlierFreshet`.
At first a piece was sized by its table's width, which is zero for dense layers, so any number of those were still one step. A tester found that by reading.
Each layer now counts for its own bytes: `TestLayersWithChosenIDsMakeNoLongStepOfADigest`, in which one step read all 28 MiB.

**Cost.** A second pass over each range's index. A round takes one more step for each further piece, and a write to an owed row hashes it twice.

**Left.** A member reads all that it owes at once before it applies an override or a table's drop, or if the next round begins before it has finished. That takes a new leader, or one that is 2 s ahead of it.

**What we decided against.** To put each range in its entry changes the log's format. If each member narrowed the ranges by its own rows, one that differed could need more steps than its leader proposes, and would sit the round out where it should be outvoted.
