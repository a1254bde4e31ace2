# On a GPU, a Ranker on its own stream scores with freed memory

**Fixed.** Found by a model that tested the adapters. On an H200, 6 of 1,154 calls read the next request's features as weights.

**Cause.** A refresh dropped the old copy while its kernels were queued. PyTorch gives freed memory at once to the stream that allocated it.

**Fix.** `Retired` holds a replaced copy's GPU tensors until nothing refers to its modules, and then waits for the device. A refresh also waits before it serves. `record_stream` was the other choice: it misses streams that the model picks itself, and adds work to each call.

**Test.** `test_weights_outlive_the_kernels_that_read_them` and `test_a_call_that_spans_refreshes_keeps_its_weights_and_then_frees_them`, which need a GPU and have not run on one yet. `test_replaced_weights_are_freed_only_after_a_wait_for_their_device` checks the order of waiting and freeing on the CPU.

**Cost.** The refreshing thread waits for the device twice for each new tower, and the old tower stays on the GPU until the next look.
