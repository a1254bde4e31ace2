# A missing last row kept a Ranker on the old release

**Fixed.** Found by a model that tested the fixes to the adapters and imports. It warned that the table ended elsewhere.

**Cause.** One row's absence was taken for another size.

**Fix.** Where a mirror has recorded the size, that decides. So a Ranker also moves to a release whose vocabulary has grown under its mirror. An imported table is still judged by its rows.

**Test.** `test_a_ranker_moves_to_a_release_whose_last_row_is_deleted`.

**Cost.** None.
