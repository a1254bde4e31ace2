# 1247: Caches outside the model outlive a refresh

**Fixed in part.** Wrong answers. Models that wrote and read the journal had listed them as expected failures.

**How it showed.** A call kept numbers of weights in a global variable, and the `Ranker` went on scoring with them after a refresh.

**Cause.** Most calls are not traced, and a traced one missed small integers, numbers that came by way of `self`, objects that looked like logs, and all numbers in code that uses `globals()` or ran under `cProfile`.

**Fix.** [Calls are traced while a variable is empty, and the other gaps are closed one by one](../capture-or-trace.md). That entry also has the real attempt at all that remains, by capture, which refuses each of the sound programs below.

| still served | the sound program with the same evidence |
|---|---|
| Numbers that depend on an input too | A ranker that [remembers what it has shown](../no-rule-by-behaviour.md). No fix is possible while that must work. |
| A flag, as in `KEPT.append(bool(bias > 0))` | One that logs that flag once, and appends `True` to note that it has. Both take one flag and leave one `True`. |
| Numbers that an untraced call stores through another name, or in a variable that is not empty | One whose settings the program changes. Only tracing all its calls tells them apart, at three to five times the cost. |
| A cache in a library's variables or in an argument, which only untraced calls touch | The same, for any model. |
| Lists taken under another profile function than `cProfile`'s | None, but a profiler in C cannot be put back, and a `TorchFunctionMode` changes a transformer's results. |

**Tests.** Four expected failures in `test_kept_numbers.py` pass now. `test_a_cache_that_another_function_fills_raises` and `test_a_cache_that_is_reached_by_a_computed_name_raises` are new, and their passing cases failed before. The first has three expected failures, and `test_a_cache_that_no_search_reaches_raises` has two.
`test_a_search_ends_at_the_first_code_that_computes_names` went, since the search goes on now. `test_a_search_does_not_go_through_a_framework` bounds it instead.
