# Lookups of raw ids raise IndexError

**Fixed.** Found by a model that tested the adapters. 57 of 2,000 calls raised, with arms from different numbers of ranks.

**Cause.** When one table had to be asked again, the others' places were mapped twice.

**Fix.** They are mapped once, at the end, and each call keeps its own count of shared rows.

**Test.** `test_raw_ids_are_found_when_only_one_table_must_be_asked_again`.

**Cost.** None.
