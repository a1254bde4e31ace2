# 1283: A relay that ran within its limit cannot load its own folder

Found by a model that tested real processes.

**How it showed.** Ids came and went at a steady pace. A relay ran with at most 424 of 520 MB, and was killed. A minute later it still had no memory to load its folder, in three runs of three.

**Cause.** A running relay drops old tombstones and uses their slots again. A replay of its log only raised the horizon, so it needed a slot for every id since the checkpoint.

**Fix.** After each batch, a replay drops the tombstones up to the horizon and compacts, as the running relay did.

A load also used to wait at the very line at which a running node stops. A node that had stopped could therefore fail to load its last rows, and a node that is loading hears of no deletes. A load may now use half of the margin.

Giving up the rest of the log was not built. A folder that does not fit a lowered limit may be the last copy of its rows, so the node keeps it and waits.

**Test.** `TestARelayLoadsItsLogInTheMemoryThatItRanWith` was an expected failure, at 8.7 MB against 0.46. `TestANodeThatHasStoppedCanLoadWhatItHeld` has the margin, and cannot be built without the fix.
In the tester's script the relay now runs with 142 MB, and is ready a second after the kill, with 130.
