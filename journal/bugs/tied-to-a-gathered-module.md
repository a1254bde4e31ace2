# A module that was tied to a gathered one passed for a whole one

**How it showed.** An embedding shared its weight with an earlier layer, in a model that `fully_shard` had gathered with mixed precision.
`close` succeeded, and the origin had the weights rounded to bf16.

**Found by** a tester of [the fix for gathered modules](gathered-by-fsdp.md).

**Cause.** That fix goes by a hook, which FSDP puts only on the first module that has a parameter.

**Fix.** A module is also refused if FSDP's records list it as sharing a parameter. FSDP's mark on it would not do, since ignored modules with buffers have that too.

**Tests.** `test_a_module_that_is_tied_to_a_gathered_one_is_refused`, `test_an_ignored_embedding_that_fsdp_marks_for_its_buffer_is_mirrored`.

**Cost.** It reads more of PyTorch's private state. For a module that is marked and yet whole, each check goes through all sharded parameters.

**Tried against the fix.** Two ranks, with tied weights in a list of modules, without resharding and beside `checkpoint`: all were refused. Ignored weights, `replicate` and `DistributedDataParallel` were mirrored exactly.
