# A collection with only some of the trainer's tables was refused with no remedy

**Fixed.** Found by a model that tested the fix of 186, which caused it.

**Cause.** The record has each table's place, and the error advised only building the trainer's module.

**Fix.** The refusal stays, since a missing table moves the others' columns. It and the changelog now name `any_column_order=True`.

**Test.** `test_a_ranker_that_lists_its_tables_in_another_order_is_refused`.
