# Shared rows of ranks that were no more stayed in a table of raw ids

**Fixed.** Found by a model that tested the fixes to the adapters and imports. After an import from fewer ranks, half of the unknown ids read a row that the trainer lacked.

**Cause.** Rankers count ranks by shared rows, and those were kept like any others.

**Fix.** An import of slots, and a mirror with `extra_rows="keep"`, delete them.

**Test.** `test_managed_collisions_are_imported_under_their_raw_ids`.

**Cost.** Such a mirror lists the whole table.
