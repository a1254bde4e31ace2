# `load_dense` took an earlier release's import for another layout

**Found by.** A tester of [the fix for weights that have no layout](layout-over-unknown-weights.md), which left it.

**How it showed.** `load_dense` succeeded, and put the weights of an 8 by 4 matrix into one of 4 by 8.

- The table listed one layout, and an earlier release then imported another with as many weights.
- Weights with no layout were replaced by as many of another shape, and those were given a layout at once. On a slow link the list reached a host that still had the first weights.

**Cause.** An entry of the list spoke for all weights of its size, whoever had written them and when.

**Fix.** A mirror or an import *seals* weights before it publishes them: it adds a hash of their layout and their bytes to a row that keeps the latest such hashes.
`load_dense` loads only bytes whose seal, for its own module's layout, the host has. So a row that is late, lost or written by anyone else can only make it refuse.
It waits up to 5 s for a seal that the weights have overtaken. An export notes the layout of weights that were sealed when it read them, and its import seals those and no others.

**What failed.** The seals first had one id in all tables, and so as a rule another sender than their weights. With a 700 kbit/s link full of rows and a tower of 160 KB,
a small tower's seals waited behind that one, and 20 of 31 calls were refused. Keeping 128 seals did not help: 16 of 26. The row is now in row 0's partition.
In the same setting, with six towers, none of 891 calls was then refused.

**Tests.** `test_load_dense_takes_no_earlier_freshets_import_for_the_listed_layout`, `test_a_new_layout_vouches_for_no_older_weights_that_a_host_has`,
`test_weights_are_tagged_in_each_format`, `test_a_rollback_tags_its_weights_again`, `test_a_rollback_tags_no_weights_that_had_no_tag`,
`test_load_dense_takes_weights_that_are_ahead_of_their_tag_or_behind_it`.

**Cost.**

- `load_dense` refuses weights from `publish`, and those that an earlier release mirrored, imported or exported, until the module is mirrored or imported again. Upgrade trainers and the `freshet` command before rankers.
  It may also refuse after a salvage, or if two writers published one tower at once, until the next publish.
- It may still wait, or refuse for a while, on a full link. A refusal takes 5 s, and leaves the module as it was. Each call makes one more lookup, and hashes the weights.
- Each publish of a tower takes one more read and one more publish. The row of seals crosses with it: an eighth of the size of [its partition's towers](small-tower-behind-large-ones.md), but at least 128 weights and at most 8,192.
