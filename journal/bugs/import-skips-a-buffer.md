# An import left a buffer named `ids` or `versions` out of a module's layout

**Found by.** A tester of that fix: [the list of layouts](weights-without-a-layout.md).

**How it showed.** The import succeeded, and then `load_dense` and every mirror refused the very module that was imported.

**Cause.** An export gives those names to tensors that are no weights, and the import skipped them in a dense table too.

**Fix.** They count in a module that has any other tensor.

**Test.** `test_a_buffer_counts_though_it_is_named_as_a_part_of_an_export`.

**Cost.** A floating-point tensor of such a name is now among the module's weights, as it is for a mirror.

The tester also restored a tower beside the live one with `--rename`, and `load_dense` refused the copy. Its list must be renamed too, which the documents now say:
`test_a_tower_is_restored_beside_the_live_one_with_its_layouts`.
