# A ranker scores as its trainer does, or something raises

Three rankers had the right rows, scored wrongly, and got no error.

## A tower in int8

All of a module's tensors share one scale. BatchNorm over a feature with a deviation of 30 has a variance of 900, so the step is 3.5 and no weight survives.
The same kind of harm comes from a grid, from a mean of 2000.5 in 16 bits, and from the small weights of an unscaled input.

| option | why not, or its cost |
|---|---|
| a scale for each tensor | a new stored format, and it helps neither the mean nor the unscaled input |
| refuse every lossy table for a module | breaks plain towers in fp16 and int8, which score within 5% of their deviation in the tests |
| compare true and rounded weights at each publish | can stop a trainer days in, and misses towers that are stored already |
| **bound the error from the rounded weights, in `load_dense`** | covers every writer; `attach` and the import apply it too, to fail early |

A limit on each tensor's relative error was the first idea. It refuses every bias that starts at zero, which does no harm. So biases are exempt, and a matrix is judged by columns, one for each input.
The limits, 5% and 10%, are a judgement, and were tried only on the seven towers of `test_lossy_towers.py`. They bound weights, and not scores.
They also refuse some harmless towers: a matrix that starts at zero in int8, or a persistent constant in fp16.

The check of 4.2 million weights takes 4 µs in fp32, 0.08 ms in fp16 with no buffers, and 8.5 ms in int8 (CPU time, median of nine).

## Columns in another order

A sharded `EmbeddingBagCollection` groups its output by kind of sharding. A ranker's follows the configuration.

| option | why not, or its cost |
|---|---|
| reorder the trainer's output | ruins a tower that is trained already |
| publish the order, and apply it in the ranker | `load_dense` is given the tower, and never sees the collection |
| watch whether the model calls `.values()` | `regroup` calls it and is right; a copy of the output escapes the watch and is wrong |
| **`attach` refuses, and prints both orders** | a model that reads by key needs `any_column_order=True` |

TorchRec's own DLRM is known to read by key, and passes. `torchrec_rank.py` and `torchrec_reshard.py` now give the keyword, since they compare weights and never scores. Neither lost an assertion.
The second showed that `reshard` reorders the columns too.

## Options of an embedding

`padding_idx=-1` counts from the end in PyTorch, and was an id in the stand-in, so padding went into each mean. It now needs `num_embeddings`.
`Embedding` did not take `padding_idx` at all. The stand-ins now take every option that is not a weight, and a test compares them with PyTorch in 45 combinations for each mode.

An option that the ranker's author leaves out is still not noticed. Recording the options would take a reserved id in each sparse table, where every id is the user's.
`stand_in` copies them from the ranker's own module instead.

Reading a stand-in's `.weight` raises an error that is both a `FreshetError` and an `AttributeError`. Any other type would break `hasattr` in code that walks a model.
