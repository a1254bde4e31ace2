# 1181: A `Ranker` served stale numbers that NumPy had read, or that were kept beside a scale

**Fixed in part.** Wrong answers, found by running 16 stale caches and 11 sound models against `4cdef8e7` and against the fix of [1032](1032-metric-taken-for-a-cache.md).

| what is kept outside the model | before 1032's fix | with it | cause |
|---|---|---|---|
| The first of `[each * scale.item() for each in (0.5, x)]` | refused | served | The second round's operator also answered for the first round's number. |
| Scores by user, in a call that also computes `x * scale.item()` | refused | served | The scale had been the only reason to look. |
| `np.sort(torch.arange(4.0) * scale.item())` | refused | served | Nothing heard NumPy read the tensor. |
| `np.linalg.norm(weight)`, `np.dot(a, weight)`, or a tensor of such numbers | served | served | The same: the profile function ran only for code that names `tolist`, `numpy`, `array` or `asarray`. |

**Fix.** An instruction that gets a second number before it has run an operator leaves both at large. A call that takes a scale is excused only if it takes no scores. The profile function also runs for code that names `np`, and in the first call after each refresh.

**What remains.** Under another profiler, `tolist` and NumPy are not heard. Nor is NumPy in a later call, if the code reaches it under none of those names. The flag that `torch.equal` gives is not heard, and a kept flag is a small integer in any case.

Two of the sound models are refused since the fix of [1120](1120-weights-numbers-pass-for-a-mask.md), as its page foresees. One logs a score, and the other asserts that its weights are finite, before making a global mask. `test_a_mask_is_served_though_a_score_was_logged_before_it` is expected to fail.

**Tests.** Three new cases of `test_a_cache_raises_though_each_call_takes_its_number_again_and_runs_an_operator` failed first, and so did both of `test_a_cache_raises_though_numpy_has_read_the_weights_by_itself`.
