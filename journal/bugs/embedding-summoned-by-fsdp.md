# A mirror published uninitialised memory for an embedding that FSDP had summoned

**How it showed.** On two ranks, an embedding was attached inside `summon_full_params`. While the next forward pass waited for the slower rank, the origin got weights such as 2.9e13.

**Found by** a tester of [the fix for gathered modules](gathered-by-fsdp.md).

**Cause.** There the weight is a plain view of FSDP's flat parameter, and the mirror kept it. FSDP frees that memory, and allocates it again before it gathers into it.
Only [towers](tower-inside-fsdp.md) were checked for that wrapper.

**Fix.** An embedding is refused if FSDP has flattened its weight. Without `use_orig_params` FSDP marks ignored modules too, so the mirror looks for FSDP's record of the parameter among the objects that refer to the module.

**Tests.** `test_an_embedding_is_refused_inside_summon_full_params`, `test_an_embedding_that_is_wrapped_after_attach_fails_a_flush_inside_summon_full_params`.

**Cost.** A mirror that is attached and closed inside one `summon_full_params` is refused too: `publish` the rows there instead.
So is a whole embedding under `NO_SHARD` with `use_orig_params`, which has the same mark: list it in `ignored_modules`, or use `DistributedDataParallel`.
An ignored embedding costs a pass over the heap at `attach`, and when its weight is replaced. That proves nothing if `gc.freeze` has frozen the module, so one in `ignored_states` is then refused.

**Tried against the fix.** Two ranks, with and without `use_orig_params`, tied or ignored, attached before and after wrapping. It [broke other threads](heap-search-breaks-tuples.md), and [missed the views of a forward pass](views-left-by-fsdp.md). It also refuses a whole embedding under `NO_SHARD` with `use_orig_params`.
