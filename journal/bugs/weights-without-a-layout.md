# `load_dense` checked only the number of weights that no digest described

**Found by.** The author of the fix for [bug 5](05-load-dense.md). A tester of the clients wrote the test.

**How it showed.** A tower of 4 by 8 weights was imported, and `load_dense` filled one of 8 by 4 with it. The same held for weights from
`publish`, and for a mirror's first weights on a host that they reached before their digest.

**Cause.** The row has only weights. Their description is another row, which only a mirror wrote, so `load_dense` had to do without it.

**Fix.** `load_dense` loads nothing that is not described. Row 2^63 - 1 is now a list of the layouts that the table has had.

- The list only grows, and has one layout for each number of weights. So whichever versions of the two rows a host has, the list says nothing of
  those weights, or what is true. A mirror or an import that would break this is refused before it publishes weights to the table.
- `freshet import` works out the same digest as a mirror. A file does keep its ties: `save_model` notes them in the metadata.
  A rollback merges the exported list into the live one, and never deletes it.
- Each change of a list opens the writer `freshet-layouts`, then reads, then writes. That fences any change that read an older list.
- A mirror reads the list before each publish of its weights, so it mends one that a drop or a restore has lost.

Plain numbers, from `publish` or a tensor `TABLE.0`, have no layout of their own. They are taken to have the table's for their number, and are refused if it has none. They are [now always refused](plain-weights-under-a-layout.md).

Two other ways were weighed. A digest inside row 0 would break every other reader of that row. A hash of the weights in the description would have to
cross with each version of them, and on a full link a host would seldom hold two that belong together.

**Tests.** `test_load_dense_takes_no_imported_weights_of_another_layout`, and `python/tests/torch/test_layouts.py`.

**Cost.**

- Weights that an earlier release imported, or that were only ever published by hand, are refused until the module is imported again or mirrored, [with those same weights](layout-over-unknown-weights.md). Do that before rankers are upgraded.
- A table's first weights of a size cannot be loaded until the list has arrived too. On a full link that can take up to the staleness target.
- A table can never hold two layouts of one size, even with others between them, and an import is now held to that too. An imported module's integer buffers must equal the ranker's.
- One read from the origin for each publish of a tower. An import no longer counts that row, and takes no ordinary layer under its id.
- A list of one layout is the row that the earlier release wrote. A longer one misled that release's rankers, and [now has a row of its own](old-ranker-after-a-resize.md).
