# 1781: Counters and windows of latencies were refused as caches

**Fixed, unless the call reads the metric's numbers.** New in `f0ae429d`. A model that tested that commit measured it.

**How it showed.** A model took numbers from its weights, as in `math.exp(scale.item())`. If it used einops or such a library too, and kept a window of latencies or its slowest call in a global variable, each call raised after a refresh. So did a model that scored in NumPy and counted calls by size. `bbf1eae2` served them.

**Cause.** `len(WINDOW) > 100`, `COUNTS[size] += 1` and `STATS[key] = max(STATS[key], x)` counted as reads. That was so before, but a library had switched off all judgment of numbers, and small integers were ignored.

**Fix.** Those are no reads, since no number can leave the variable that way. Neither is `with TIMER.time():`, if it is given no variable. So these programs are served without a library too, which they were not before.
The old rule also took `scores[KEPT] += 1` for a write to `KEPT`. It is a read now.

**Still open.** A metric whose numbers the call does read, as for a mean, is refused with a library as it always was without one. That is [1257](1257-sound-models-are-refused.md). Switching the judgment off again would serve real caches of numbers stale, as `bbf1eae2` did with einops.

**Tests.** Eight cases of `test_a_metric_that_is_read_back_after_a_weight_was_taken_is_served` failed before. `test_a_cache_of_ids_that_only_say_where_to_add_raises` and `test_a_cache_in_an_object_that_hands_its_number_to_the_model_raises` bound the new rule.
