# `load_dense` took weights of another layout while a table changed size

**Found by.** A tester of the Python client, who attacked [the fix for a change of layout](layout-apart-from-weights.md).

**How it showed.** A table had a tower of 16 by 4, and a ranker that was wrongly built as 4 by 16 was refused. A trainer then mirrored one of 4 by 8.
Between the arrival of its digest and that of its weights, the ranker loaded the old weights with no error, and kept them.

**Cause.** `load_dense` ignored a digest for another number of weights, since an import left the old digest behind. It then checked only the number.

**Fix.** That of [weights without a layout](weights-without-a-layout.md), which also has the cost. A new size is added to the table's list of layouts and replaces
nothing, so a ranker that is built rightly goes on loading the old weights until the new ones come. Refusing under such a digest had been tried alone, and refused imports too.

**Tests.** `test_load_dense_takes_no_weights_of_another_layout_while_the_table_is_resized`, `test_a_size_keeps_its_layout_through_other_sizes`.
