# A signal's handler that joined a worker thread made that thread's publish time out

- **Found by** a model that tested [the order of a publisher's batches](../the-order-of-a-publishers-batches.md). `4783cbfe` does not have it.
- **How it showed.** A Python trainer's SIGTERM handler told a worker thread to stop, and joined it. The worker's last publish raised `TimeoutError` in four tries of four, though it shared no row with the main thread. With `timeout=None` it would never return.
- **Cause.** The worker's batch waited for the main thread's earlier one of its table, which the signal had interrupted. That one gave way only if the handler itself published.
- **Fix.** A batch that has waited half a second for one that needs the main thread has that one give way, as a load does. The order is kept either way, so waiting only spares a caller the versions of another batch. While its parts are being queued a batch needs no main thread, so an overloaded origin makes none give way.
- **What lost.** Rounding on a sheltered thread, on paper: a tensor's CUDA stream belongs to the caller's thread.
- **Cost.** If the main thread rounds a batch for over half a second, and another thread publishes some of its rows meanwhile, it gets that thread's versions for those.
- **Test.** `test_a_handler_may_wait_for_another_threads_batch`, whose two cases raised `TimeoutError` before the fix.
