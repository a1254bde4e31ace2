# Trained rows were never published, while `flush` succeeded

**How it showed.** Hosts kept old rows with TorchRec's managed collisions, a fused optimizer in a wrapper, a table that
grew, a hook that cleared gradients, and any edit through `weight.data`.

**Cause.** The mirror published only the rows that its hooks had marked, and PyTorch has many ways to change a weight
that no hook sees.

**Fix.** Nothing rests on marks any more. The mirror keeps a 64-bit fingerprint of each row as it was published.
`flush`, `close` and the end of the block compare every row, and a sweep does so in the background, every 20 s for up to
335 million weights. Marks only make publishing prompt, and are now also set by optimizers that are wrapped or not listed,
and after a gradient was cleared. A table that grows is followed, and one that shrinks is an error.

`attach` refuses what it cannot follow: managed collisions, whose rows are slots; an embedding whose weight is only
computed in a forward pass, or that trains more than its weight; and lazy, sharded or quantized tensors. It starts its
thread last, so one that fails leaves nothing running.

**Tests.** `test_trained_rows_are_published_or_the_model_is_refused`, `test_a_fused_optimizer_in_torchrecs_wrapper_hides_no_change`,
`test_rows_that_a_table_gains_are_published`, `test_a_hook_that_clears_gradients_hides_no_change`,
`test_a_flush_publishes_edits_that_no_hook_sees`, `test_the_sweep_publishes_them_without_a_flush`,
`test_a_fused_step_is_published_without_a_flush_or_a_sweep`, `test_a_table_that_grows_is_followed_and_one_that_shrinks_is_refused`,
`test_a_model_that_cannot_be_followed_is_refused_at_attach`, `test_an_attach_that_fails_leaves_nothing_running`.

**Cost.** For a million fp16 rows of 64 weights, on a busy machine, with three flushes after a step of 1,000 rows each:

| | before | after |
|---|---|---|
| memory, sparse SGD | 4 MB | 18 MB |
| memory, dense gradients | 126 MB | 18 MB |
| a flush, sparse SGD | 0.014 to 0.020 s | 0.31 to 0.64 s |
| a flush, dense gradients | 0.50 to 0.66 s | 0.35 to 0.45 s |
| CPU while training is idle | 2% of a core | 3% |
| `attach` with `initial=False` | 0.01 s | 0.22 s |

A flush's time grows with the model, and does not count toward its timeout. A change to a row is missed if its fingerprint
stays the same. By arithmetic that chance is 2^-63 as a rule, and 2^-47 at worst. Nothing was run on a GPU, where the
sweep copies up to 64 MiB a second to the CPU.

**Found by** the review that made the list of known bugs.
