# Rows with chosen ids are one long step for digests

**Open.** It is mended in part. It costs time under a partition's lock, in proportion to the crowded rows, and no right answer.

**Found by.** The author of the fix for [bug 58](bug-58-chosen-ids.md), who listed it as a limit.

**Cause.** Long tasks take one range of keys at a time, and size the ranges as if keys were spread evenly. A trainer can choose ids whose keys all lie in one.

**What is mended.** The sweep of tombstones, and a relay's report of what is read, share a cursor. It now narrows a range that has over four times the wanted rows:
`TestACursorCoversEveryKeyOnceInShortStepsThoughKeysAreChosen`. That costs one more scan of each range.
A refill's checks narrow such a range in the same way, and ask about it alone: `TestChosenIDsMakeNoLongCheck`, in which one check summed all 50,000 rows,
and `TestChecksAcceptEachRowOnceHoweverKeysAreCrowded`. If a crowded range does not match, its rows may all be fetched.

**What is left.** In `TestChosenIDsMakeNoLongStepOfADigest`, one step of a digest covers all 16 MiB of the rows, and should cover 4. The group applies no publish meanwhile.

**To try next.** Members must digest the same range at the same place in the log, even if their rows differ. So the leader would have to put each range in its entry, which changes the log's format.
If each member narrowed by its own rows, one that differed could need more steps than its leader proposes, and would sit the round out where it should be outvoted. Neither has been built.
