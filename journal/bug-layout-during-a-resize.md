# `load_dense` can take weights of another layout while a table changes size

**Open.** `test_load_dense_takes_no_weights_of_another_layout_while_the_table_is_resized` shows it.

**Found by.** A tester of the Python client, who attacked [the fix for a change of layout](bug-layout-apart-from-weights.md).

**How it shows.** A table has a tower of 16 by 4, and a ranker that was wrongly built as 4 by 16 is refused. A trainer then mirrors one of 4 by 8.
Between the arrival of its digest and that of its weights, the ranker loads the old weights with no error, and keeps them.

**Cause.** `load_dense` ignores a digest for another number of weights, since an import leaves the old digest behind. It then [checks only the number](bug-weights-without-a-layout.md).

**What was tried.** Refusing under such a digest ends this. But it also refuses every import of another size into a table that was once mirrored,
which `test_a_saved_state_dict_is_imported_as_it_is_and_served` requires to work. A whole fix needs `freshet import` to replace or delete the digest too, which has not been built.

**Until then.** Build trainer and ranker from the same code, and give a new layout a new table.
