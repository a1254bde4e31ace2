# Compiled code hid the reads of replaced weights

**Fixed.** [The rule's author](../replaced-weights.md) had left both as known issues, and a model that tested the rule closed them.

- **A compiled first call was not traced,** so that it would warm up. But that is the call which fills a cache. Now the first call is always traced, and the second compiles.
  Running both in the first call was rejected, since the model would have its side effects twice.
- **A function that the model compiles by itself** showed the trace no operator. A traced call now runs it as it is written, by a switch that PyTorch keeps for each thread. `set_stance` would do that to the whole process, and `ignore_compile_internals` makes `fullgraph` raise.
  The switch is private. PyTorch 2.14 has it, and a version that lacks it keeps the gap.
- **What remains** is the rest of [195](195-tower-reached-by-a-global.md).
- **Tests.** `test_what_the_first_call_of_a_compiled_ranker_caches_outside_the_model_raises`, `test_a_read_inside_a_function_that_the_model_compiles_raises`. `test_only_the_first_call_of_an_ordinary_model_is_traced` now expects that of compiled rankers too.
