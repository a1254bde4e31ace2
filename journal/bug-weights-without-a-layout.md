# `load_dense` checks only the number of weights that no digest describes

**Open.** `test_load_dense_takes_no_imported_weights_of_another_layout` shows it.

**Found by.** The author of the fix for [bug 5](bug-05-load-dense.md). A tester of the clients wrote the test.

**How it shows.** A tower of 4 by 8 weights is imported, and `load_dense` fills one of 8 by 4 with it. It takes a ranker whose module is
not the trainer's, yet has exactly as many weights. The same holds for weights from `publish`, and for a mirror's first weights of a size
on a host that they reach before their digest.

**Cause.** The row has only weights. Their description is another row, which only a mirror writes.

**What was tried.** A mirror now [refuses to change a layout](bug-layout-apart-from-weights.md), so a ranker that has loaded a table rightly is not
misled by one. For the rest, `load_dense` would have to refuse weights without a digest, and so all imports. `freshet import` cannot write the
same digest, since a safetensors file has lost the ties between tensors. A weaker digest of its own would do, and has not been built.

**Until then.** Build trainer and ranker from the same code.
