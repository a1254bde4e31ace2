# Deleted rows keep their memory on relays and origin nodes

**How it showed.** Nine in ten of a table's rows were deleted to make room for another table. Every node grew as if they had stayed.

**Cause.** A table's slab reuses its free slots, but never returns them.

**Fixed.** Every node [moves rows into the free slots](../a-node-stops-before-its-memory.md#the-memory-of-deleted-rows), and gives the end of the slab back.
At first only plain hosts did, since backlogs and the shared log name rows by slot. Now the shared log goes into the backlogs before each step, and [each entry moves with its row](../../internal/feeding/feed/compact.go), base and all.
A relay's log names rows by key, and needs nothing. No row moves while the copy is being saved, or a session is comparing.

We had meant to move only the rows that no feed has pending. But on a full link a busy row is always pending for some region, and one such row at the slab's end would keep all of it.

**What it costs.** While an origin node compacts a partition, its regions are fed from their own backlogs and not from shared blocks. A moved row's rates of reads and writes are learnt again. Neither was measured.

**Tests.** `TestARelayGivesBackTheMemoryOfDeletedRows` was an expected failure. `TestAnOriginNodeGivesBackTheMemoryOfDeletedRows` and `TestRowsThatAreMovedWhilePendingStillArrive` are new.
The simulation's tables are too small to be compacted. So we ran its tests of faults once with the threshold set to one free slot, and steps of eight.
Seven such tests moved over 40,000 rows, and no row was lost or wrong. `TestFaultsWhileRegionsShareBlocks` then failed on two seeds, since too few rows went in shared blocks, which is the cost above. It passes with the real threshold.
