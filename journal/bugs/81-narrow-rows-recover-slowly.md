# A region with narrow rows took over 40 minutes to recover from a cut of 30

**Found by.** The review that made the list of known bugs.

**How it showed.** In the lab's `storm`, with rows of 32 weights and without the default's floor of 8 GiB, the region was not ready when the run ended. With the floor it took 25 minutes.

**Cause.** The default of `feeds.memory` was twice the rows' bytes. But a waiting row takes 132 bytes for each region beside its base, however narrow it is, and these rows took 94.
So nearly half of them were spilled, and crossed raw. Raw rows left the link no room to gain on the trainer, and the backlog that remained had more rows spilled.

**Fix.** The default counts each row as at least 256 bytes, which is about the width that it was chosen for. It is unchanged for wider rows.

**Test.** `TestARegionWithNarrowRowsRecoversFromACutWithinTheDefaultMemory` plays the storm on one partition in simulated time. With 20,000 rows the same play gave these minutes until the region stayed ready. For 32 weights the default is now 5.4.

| limit ÷ rows | 2, as before | 3 | 4 | 6 | none |
|---|---|---|---|---|---|
| 32 weights | 80 | 30 | 23 | 22 | 22 |
| 128 weights | 20 | 20 | 20 | 20 | 20 |

**Cost.** In a cut, a node with over 16 million narrow rows may take more memory than before: up to 512 bytes a row. **If its machine was sized for twice the rows, set `feeds.memory`.**
A limit that is set that low still gives the slow recovery. To keep the bases of spilled rows might avoid it within the old limit, and was not tried.
