# 1842: A cache that was filled before a Ranker's first call was served for good

**Fixed,** for tensors. A wrong answer. A model that tested the adapters found it.

**How it showed.** A program filled a global cache through `ranker.model`, or made a second `Ranker` after the first had filled it. Scores were off by 6 to 10 after ten refreshes.

**Cause.** A `Ranker` trusted every tensor that the process had at its first call.

**Fix.** It looks as soon as the program calls it or takes its model. And no `Ranker` trusts what a traced call of another has computed. Looking when the `Ranker` is made would refuse every program that loads a global table after that.

**Left.** Python numbers that were computed with `ranker.model`, and what an earlier `Ranker` has cached in a call that was not traced.

**Test.** Both cases of `test_a_cache_that_was_filled_before_the_first_call_raises` failed without the fix. `test_numbers_that_were_computed_outside_any_call_raise` is expected to fail.
