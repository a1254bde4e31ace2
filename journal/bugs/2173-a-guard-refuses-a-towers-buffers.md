# 2173: A guard took the bytes of a tower's buffers for weights

**Fixed.** An outage of the trainer. A model that [tested the changes to the adapters](../tries-against-samples-names-and-generators.md) found it.

**How it showed.** A tower with a non-persistent buffer of 3,000 numbers went to a table with `max_norm: 100`. The mirror stopped with a `GuardError` for row 9223372032559808462. Its norm was 15,664 at 102c2244, and 6e8 once a weight held three bytes, so that no useful limit let even one number pass.

**Cause.** Guards and the watch on scale skip the top 2^32 ids below 2^63 of a dense table. The row of the buffers lies just under those.

**Fix.** They skip the top 2^33. Moving the row would have hidden the ones that are already stored.

**Test.** `test_a_guard_does_not_take_the_bytes_of_a_buffer_for_weights` failed without the fix.
