# A Ranker refuses a mask that a function has cached

**Open.** Found by a model that tested [the rule for caches](../caches-outside-the-model.md). No answer is wrong.

- **How it shows.** A model gets a causal mask or a table of positions from a function under `functools.lru_cache`, by the batch's length. All calls pass until the first refresh.
  After it, every call raises whose length was first seen in an untraced call. A trial with one length does not show that.
- **Cause.** The rule trusts what a traced call has made from nothing. It cannot tell what an untraced call has made a tensor from.
- **Refused likewise,** by the documented rule: a global scratch tensor, a global sum of scores, and a cached result of a global constant.
- **What to do.** Keep the mask in `self`, or call the function for each length before the `Ranker`'s first call.
- **Next.** A refresh could empty each `lru_cache` in which the search finds an untrusted tensor, since that changes no result. It was not built.
- **Test.** `test_a_mask_that_a_function_has_cached_for_a_later_length_is_served` is expected to fail.
