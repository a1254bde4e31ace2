# A parametrized embedding was published with autocast's rounding

**Found by.** A tester of that fix: [the one for swapped tensors](swapped-tensors.md).

**How it showed.** An fp32 embedding had a LoRA parametrization, and `close` was called inside `torch.autocast`. It succeeded, and hosts kept rows that were off by up to 0.04.

**Cause.** That fix moved the computing of such a weight to the trainer's thread, where autocast may be on.

**Fix.** Autocast is turned off while it is computed.

**Test.** `test_a_weight_that_is_computed_is_not_rounded_by_autocast`.

**Cost.** None.
