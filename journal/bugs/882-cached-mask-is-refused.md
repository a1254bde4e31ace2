# A Ranker refuses a mask that a function has cached

**Fixed in part.** Found by a model that tested [the rule for caches](../caches-outside-the-model.md). No answer was wrong.

- **How it shows.** A model gets a causal mask or a table of positions from a function under `functools.lru_cache`, by the batch's length. All calls pass until the first refresh.
  After it, every call raises whose length was first seen in an untraced call. A trial with one length does not show that.
- **Cause.** The rule trusts what a traced call has made from nothing. It cannot tell what an untraced call has made a tensor from.
- **Fix.** The rule stays, and [the making of a mask is now watched](../caches-outside-the-model.md#masks): a cached function is run again under a trace, and a call with new shapes is traced if the code has a variable to fill.
  Once a traced call has kept a mask after it took a whole number from an input, all calls are traced.
- **Still refused.** A mask in a variable, if no traced call has shown that its length comes from values and the call that filled it had no new shapes. So is one whose call came after 4,096 shapes, or made it from a list, an array or another tensor. The same goes for a variable that `masks.py` does not recognize, such as an attribute of a global object, and for a global scratch tensor or sum of scores.
  By reading: a call that comes before the refresh's search raises if its entry of an `lru_cache` is evicted during the call while another thread still holds it.
- **What to do then.** The error gives the tensor's type and shape. Keep it in `self`, or under `functools.lru_cache`.
- **Tests.** `test_a_mask_that_a_function_has_cached_for_a_later_length_is_served`, `test_masks_of_later_calls_are_served_and_cost_no_lasting_trace` and `test_a_result_of_weights_that_is_cached_like_a_mask_raises`.
  `test_a_mask_in_a_variable_whose_length_comes_from_the_values_of_an_input_is_served` passes too. `test_a_mask_that_only_an_untraced_call_has_made_is_served` is expected to fail.

**Later.** [1257](1257-sound-models-are-refused.md) has since served the mask of an untraced call. `test_a_mask_is_served_though_a_score_was_logged_before_it` shows what remains.
