# A flush left out rows that had moved a little, and a mirror spoiled PyTorch's cache of weights

**Found by.** A tester of the clients.

**How it showed, and why.**

- Rows of a bf16 table were deleted, and then trained by less than the format shows. `flush` succeeded, and they stayed deleted. The mirror spared an exact table the bytes
  that it had sent before, though the origin no longer had them.
- A trainer that used `parametrize.cached()` crashed in its backward pass. The mirror's thread read `module.weight`, which goes through a cache that all threads share.

**Fix.** A flush sends every row whose weights have moved since it was last sent. A computed weight is read from its parametrization, past the cache.

**Tests.** `test_a_flush_publishes_a_deleted_row_that_has_moved_a_little`, `test_a_mirror_keeps_out_of_the_trainers_cache_of_weights`.

**Cost.** A flush of an exact table in a narrow format sends more rows. Between flushes, such a row still waits until its bytes change.
