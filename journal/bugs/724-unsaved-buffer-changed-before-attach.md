# A ranker serves its own value of a buffer that is not persistent

**Fixed.** Found by a model that checked "What nothing records" in `docs/guarantees.md`. That page said that nothing can refuse it. But the mirror has the trainer's value at `attach`, and could publish a digest, as it does of integer buffers.
The digest would catch a scale that was set before `attach`, and a cache that the ranker has computed from untrained weights.

**Rule.** A buffer that is not persistent, and that both sides have, must have the trainer's values. The mirror already holds it to its value at `attach`. Now the tower's record has a *sketch* of that value, and a load compares before it writes a weight.

**Options.**

- **An exact digest** would refuse sound rankers: a table of sines differs in its last bits between a GPU and a CPU, and after a cast. It is used for integers only.
- **Publishing the values** needs a new layout for such towers, and masks hold infinities.
- **Eight sums under fixed random factors** were chosen. Each may differ by twice the coarser type's epsilon, or by 2⁻¹² if that is more, times the norm of its terms. A buffer of up to eight values is so compared value by value.
  A mask's -1e9 is an infinity in float16, so values are cut off at 60,000. Larger ones get a second set of sums, which counts if both types can hold them.

**Cost.** Calls pay nothing. A `Ranker` compares only when the record's sketches change, and `load_dense` at each load.

**Limits.** A change that is small beside the norm of a large buffer passes for rounding: in 320,000 sines, one value that is off by 0.1 is seen, and one that is off by 0.01 is not. No mirror knows a buffer outside its towers, and no checkpoint has one.

**Tests.** `test_a_ranker_refuses_a_buffer_that_is_not_persistent_and_had_changed_before_attach`, and `test_sketches.py`.
