# 1846: Seven more caches outside the model were served stale

**Fixed in part.** They are wrong answers. A model that tested the adapters found them.

| cache | cause | now |
|---|---|---|
| an array of scores for a constant list of ids | Any list counted as an input. | Refused. A list counts so only if the call was given something other than tensors and functions, or has taken numbers from an input. |
| an array of rows | Only weights counted. | Refused. |
| bytes | Only numbers were looked for. | Refused. |
| an array by `from_dlpack` | Only `tolist` and `numpy` were heard. | Refused. |
| a sparse tensor, a quantized layer | A trace follows only plain tensors. | Open, and not tried. |
| numbers from another thread | A trace is for one thread. | Open, and not tried. |

**Tests.** The cases `listed`, `bytes` and `dlpack` of `test_a_cache_of_numbers_raises_until_it_is_emptied`, and `test_an_array_of_rows_outside_the_model_raises`, failed without the fix. `test_a_cache_that_is_no_plain_tensor_or_comes_from_another_thread_raises` is expected to fail. No test has the quantized layer.
