# 1257: A `Ranker` refused sound models

**Fixed in part.** A model that tested the adapters found these.

| model | cause | now |
|---|---|---|
| The old `weight_norm` | PyTorch copies no tensor that has a graph. | Served. The `Ranker` detaches the weight that the hook computes again for each call. |
| A lock that is not in `fixed` | It cannot be copied. | The error says to list it. |
| A global mask that an untraced call made first, or in an attribute of a global object | No trace saw it being made. | [Served](../capture-or-trace.md). |
| A global mask or metric that follows a number taken from weights or scores | A stale cache has the same trace. | Still refused, and expected to fail. |

**Tests.** `test_a_tower_under_the_old_weight_norm_is_served` and `test_a_mask_that_only_an_untraced_call_has_made_is_served` were expected failures. `test_a_mask_in_an_attribute_of_a_global_object_is_served` and `test_a_lock_that_is_not_listed_gets_an_error_that_names_the_step` failed before.
`test_a_mask_is_served_though_a_score_was_logged_before_it` and `test_a_metric_that_is_read_back_after_a_weight_was_taken_is_served` are the expected failures.
