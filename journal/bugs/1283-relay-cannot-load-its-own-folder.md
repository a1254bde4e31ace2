# 1283: A relay that ran within its limit cannot load its own folder

**Open.** Found by a model that tested real processes. No fix has been tried.

**How it showed.** Ids came and went at a steady pace. A relay ran with at most 424 of 520 MB, and was killed. A minute later it still had no memory to load its folder, in three runs of three.

**Cause.** A running relay drops old tombstones and uses their slots again. A replay of its log only raises the horizon, so it needs a slot for every id since the checkpoint.

**A likely fix.** Drop the tombstones up to each batch's horizon. If memory is still short, give up the rest of the log.

**Test.** `TestARelayLoadsItsLogInTheMemoryThatItRanWith` is expected to fail. It counts the store's bytes, which are 0.46 MB while the relay runs and 8.7 MB after its restart.
