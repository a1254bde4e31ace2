# A module that `fully_shard` had gathered passed for a whole one

**How it showed.** A model was sharded after `attach`, and then evaluated. `close` succeeded, though with mixed precision the modules had only bf16 copies of their weights.
`attach` took such an embedding too, and after the next backward pass the mirror failed on freed memory. An embedding that was sharded and not gathered failed with PyTorch's own error, which named no table.

**Found by** a review of [the fix for towers inside FSDP](tower-inside-fsdp.md).

**Cause.** After a forward pass, the outermost FSDP module keeps plain copies of its weights. The checks went by a tensor's type, and for an embedding only at `attach`.

**Fix.** A module is refused if `fully_shard` has hooked its state dict, which it does for those with a parameter that it shards, [unless it is tied](tied-to-a-gathered-module.md). An embedding's type is checked whenever it is read.

**Tests.** `test_a_sharded_module_is_refused`, `test_a_module_that_is_sharded_after_attach_fails_the_next_flush`, `test_an_embedding_that_fsdp_ignores_is_mirrored`.

**Cost.** A module that was gathered by hand, with `unshard`, is refused too.
