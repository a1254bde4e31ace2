# Rows with chosen ids are one long step for digests and for a refill's checks

**Open.** It is mended in part. It costs time under a partition's lock, in proportion to the crowded rows, and no right answer.

**Found by.** The author of the fix for [bug 58](bug-58-chosen-ids.md), who listed it as a limit.

**Cause.** Long tasks take one range of keys at a time, and size the ranges as if keys were spread evenly. A trainer can choose ids whose keys all lie in one.

**What is mended.** The sweep of tombstones, and a relay's report of what is read, share a cursor. It now narrows a range that has over four times the wanted rows:
`TestACursorCoversEveryKeyOnceInShortStepsThoughKeysAreChosen`. That costs one more scan of each range.

**What is left.** In `TestChosenIDsMakeNoLongStepOfADigest`, one step of a digest covers all 16 MiB of the rows, and should cover 4. The group applies no publish meanwhile.
In `TestChosenIDsMakeNoLongCheck`, a receiver sums all 50,000 rows for one check, and should sum 4,096. The sender's side of a check has a limit already.

**To try next.** Members must digest the same range at the same place in the log, even if their rows differ. So the leader would have to put each range in its entry, which changes the log's format.
A checker could push the halves of a crowded range onto its stack of narrower ones, without asking about it.
