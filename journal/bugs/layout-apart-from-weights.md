# A ranker loaded the weights of a new layout under the digest of the old

**Found by.** The author of the fix for [bug 5](05-load-dense.md), by reading. A tester of the clients showed it.

**How it showed.** A trainer's tower changed its shapes, but not its number of weights. A host that had the new weights and still the old
digest let `load_dense` fill the old module with them. The other order gave a new module the old weights.

**Cause.** The digest and the weights are two rows, and nothing orders rows on their way to a host.

**Fix.** Before a mirror first publishes to a dense table, it reads the digest from the origin. If that is of another layout with as many
weights, it publishes neither row and raises `ValueError`. The README had only advised a new table. With another number of weights the change is
safe for a ranker of the old or the new layout, since `load_dense` checks the number in the weights themselves. For one of a third that [took another fix](layout-during-a-resize.md).

To put the digest in the weights' own row would need no rule, but every other reader of row 0 takes it for the weights and nothing else.

**Tests.** `test_a_mirror_refuses_a_table_that_has_another_layout_of_its_size`. The function `load` of `test_unusual_models.py`, which puts many
layouts in one table, now deletes the digest first.

**Cost.** One read from the origin for each dense table of a mirror. Such a change of layout needs a new table, and so does a change to an integer buffer.
