# A mirror published FSDP's rounded views of a module's weights

**How it showed.** On two ranks, `FullyShardedDataParallel` had `use_orig_params`, `SHARD_GRAD_OP` and mixed precision. After a forward pass with no backward pass, `attach` and `close` succeeded.
The origin had an embedding's or a tower's weights rounded to bf16. Under `no_grad`, or with `FULL_SHARD`, the module was refused as it should be.

**Found by** a tester of [the fix for summoned embeddings](embedding-summoned-by-fsdp.md).

**Cause.** Until the backward pass the module has plain views of the flat parameter, which lack the mark that FSDP puts on its parameters.

**Fix.** A view of a flat parameter is refused, at `attach` and whenever it is read.

**Test.** `test_the_rounded_views_of_a_forward_pass_are_refused`.

**Cost.** It reads one more of PyTorch's private marks.

**Tried against the fix.** On one rank, modules that FSDP ignores beside mixed precision, and weights that are views of `ZeroRedundancyOptimizer`'s buckets, were still mirrored exactly.
