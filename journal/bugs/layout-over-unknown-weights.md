# A new layout vouched for the weights that an earlier release had imported

**Found by.** A tester of that fix: [the list of layouts](weights-without-a-layout.md).

**How it showed.** An earlier release imported a tower of 2000 by 500 weights, which left no list. A mirror then published one of 500 by 2000.
On a slow link its list came seconds before its weights, and `load_dense` put the old weights into the new module in 37 of 38 calls.

**Cause.** An entry speaks for all weights of its size, but was added without a look at those that the table had.

**Fix.** A mirror or an import reads row 0 before it adds an entry. If that has as many weights, they must be the module's own: as it was attached, or as the file has it.
Otherwise it is refused, and the error gives the ways out. A mirror that mends a list which it has seen its layout in is not held to this.

**Test.** `test_a_new_layout_vouches_for_no_other_weights_that_the_table_has`.

**Cost.** That refusal, also for a module of the right layout that has other weights. One more read of row 0, and a copy of the tower until its layout is listed.

Only the origin's row is compared. So let hosts catch up after weights with no layout were written, before giving them one. And what an earlier release imports over a
listed layout is plain numbers, which are taken to have that layout: upgrade the `freshet` command with the rankers.
[Seals](plain-weights-under-a-layout.md) have since closed both gaps.
