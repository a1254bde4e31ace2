# 1844: While a load was held back, its publisher kept every id that training published

**Fixed.** Found by a model that [tested real processes](../tries-against-restarts-caches-and-held-loads.md). The fix of [1204](1204-batch-lands-over-a-later-batch.md) had caused it.

**How it showed.** A Python backfill waited for room, while its trainer published 4 million other ids of that table. The trainer grew by 421 MB. It now grows by 8.

**Cause.** A load must leave out the rows that later batches have published, so it kept the version of each, even of ids that it did not have. Go did the same.

**Fix.** Before it asks for room, a load sorts a copy of its ids, and from then on keeps a record only of those. The load sorts them itself, since a later batch that did so would stall training.

**Cost.** The copy takes 8 bytes a row. A load still keeps about 100 bytes in Python for each of its own rows that training publishes. Beside a waiting load, a trainer's row took 439 ns of CPU against 256 alone, on crowded cores. It had taken 744 against 202.

**Tests.** `TestALoadKeepsARecordOnlyOfItsOwnIDs` and `test_a_load_that_waits_for_room_keeps_a_record_only_of_its_own_ids`. Both were seen to fail without the fix.
