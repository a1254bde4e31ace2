# Go and Python round to the same bits

**The problem.** A row's step depends on its root mean square (RMS), which is a sum. NumPy adds in pairs, Go in order, and a GPU in
whatever order it likes. If two clients disagree about the step, an import republishes rows that a trainer had already published.

| how the RMS is found | rows whose step differs between two orders of adding |
|---|---|
| a float32 sum; 300,000 rows of 64 normal weights | none |
| the same rows, each scaled to length 1 | 32% |
| weights truncated to 16-bit integers, and summed exactly | none, by construction |

A test with random rows would have passed the float sum. But a model that normalises rows of 16, 64 or 256 weights puts every
RMS right on a power of two, and those are the models that the rule is for.

**The exact sum is too slow for every row,** so both clients first take a float sum with a wide margin, which only proves that a row is large
enough for the table's step. Go stops as soon as it is, usually after a few weights. The short cut cannot change the answer, and a test holds it to that.

CPU nanoseconds to round, check and split a row of 128 weights, as the best of many runs on a busy machine:

| | before | exact | on a grid | on a grid, and every row small |
|---|---|---|---|---|
| Go, fp16, from `Values` | 86 | 85 | 347 | |
| Go, fp16, from `Weights` | | | 254 | |
| Python, fp32 | 182 | 190 | 324 | 1,071 |
| Python, fp16 | 379 | 369 | 536 | 1,639 |
| Python, bf16 | 283 | 303 | 451 | 1,295 |

**The edges.** Each has a vector in `api/testdata`.

- A tiny negative weight can survive the grid and become negative zero in fp16. Holding the step to at least the format's smallest value rules that out, with no second pass.
- 65,504 on a step of 64 would round to infinity. Clamping would also have let through weights that the format cannot hold. So a weight beyond the last multiple is not rounded, and is refused exactly when it was before.

Beyond the committed tests, 6 million random rows of every size and of 1 to 5,000 weights, half of them on an edge between two steps, gave the same bytes in both languages.

**The adapters compare the trainer's weights, not what they round to.** With Adam any row may have moved, so the mirror keeps a copy to find out which did.

| what it compares | what goes wrong |
|---|---|
| the rounded bytes | Each change of grid makes every cold row look new. It also drops a write on its own memory, though another writer may have changed the row. |
| the bytes in the table's format, as before | A weight can cross a midpoint of the grid while its bf16 value stays the same. The test of a creeping row fails. |
| a float32 copy | Twice the memory for fp16 and bf16. |
| the format's bytes, and a 64-bit hash of the float32 row | 8 bytes and about 100 ns a row. Chosen. |

**Snapshots.** Rounding a rounded row again adds errors up, and does not even give the same bytes on the same grid, since rounding can lift a small row's RMS past a power of two.
So an export marks the files of a rounded table, and an import publishes those as they are. We considered never rounding any export, but then moving an exact model into a rounded table would ignore its precision.
