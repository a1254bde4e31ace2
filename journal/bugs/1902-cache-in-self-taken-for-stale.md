# 1902: A cache in `self` that another thread replaced was taken for a stale one

**Fixed.** A model that ran ordinary programs [saw it once](../tries-against-the-search-for-caches.md#leads), with a growing table of rotary positions.

**How it showed.** A call raised the `ValueError` for a cache outside the model.

**Cause.** A traced call is judged at its end, and trusts what the model holds then. It had read a table that the model no longer held, and that another running call kept alive.

**Fix.** There were three ways for such a table to come about.

| made by | now |
|---|---|
| the copy of the model | It counts as that copy's own. |
| another traced call that is still running | The reader answers for what that call has read. Trusting the result outright would let an old cache through. |
| a later call that was not traced | Once a copy has had such a call, the traced ones that are still running are not judged either. |

**Tests.** `test_a_call_may_read_a_cache_in_self_that_another_call_replaces` and `test_a_traced_call_may_replace_a_cache_that_a_later_untraced_call_has_made` failed without the fix. `test_a_call_answers_for_the_old_cache_behind_a_result_of_a_running_call` guards what worked before.
