# `load_dense` succeeded with missing, scrambled or mixed weights

**How it showed, and why.**

- An embedding inside a tower kept its random values. Every embedding was left out of the row, whether or not it had a table.
- An imported tower with a shared layer was scrambled. safetensors keeps the name that sorts first, and `load_dense` kept the
  one that was registered first. Only the total size was checked.
- Half of one checkpoint and half of another was published as one row. Only optimizer steps held the copying back.

**Fix.**

- Only embeddings that are listed under a table are left out. State that a row cannot carry is refused at both ends.
- A tensor with several names comes once, under the least.
- A mirror publishes a digest of its module's names, shapes, ties and integer buffers as row 2^63 - 1 of the table, and
  `load_dense` raises if its module differs.
- A copy counts as whole if the trainer waits in a step's hook or a flush meanwhile. Otherwise no thread may be in
  `load_state_dict`, and the weights must lie still for 0.1 s. `mirror.step()` marks an update that no optimizer makes.

**What is left.** An import of a module wrote no digest, which was [fixed later](weights-without-a-layout.md). An edit by hand,
outside any step, that pauses for over 0.1 s [could be published half done](half-a-hand-edit.md), so towers are now published from snapshots.
The digest is a row of its own, so a change of layout that keeps the size [is now refused](layout-apart-from-weights.md).

**Tests.** `test_an_embedding_inside_a_dense_module_is_published_or_refused`,
`test_an_imported_module_with_a_shared_layer_is_loaded_as_it_was_saved`, `test_a_tower_is_never_published_half_loaded`,
`test_half_an_edit_of_a_tower_is_never_published`, `test_load_dense_refuses_another_module_of_the_same_size`,
`test_load_dense_takes_the_same_module_in_a_wrapper`, `test_a_mirrored_tower_is_exported_and_imported`.

**Cost.** The row's layout has changed for modules with shared tensors or embeddings inside, so upgrade their trainers and
rankers together. A dense table has one more row, of 128 weights, and `load_dense` makes two lookups. A ranker's module must
have stand-ins for the embeddings that have tables. A tower that is edited without pause outside any step is published only
by a flush, and the mirror warns of that after a minute.

**Found by** the review that made the list of known bugs.
