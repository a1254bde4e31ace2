# A signal's handler that flushed inside a move to shared memory hung for good

**How it showed.** A trainer called `share_memory_` on its batches, and flushed its mirror in a signal's handler. After 49 signals it hung, past the flush's timeout.

**Found by** a tester of [the fix for such moves](moved-to-shared-memory.md), which caused it.

**Cause.** The signal came while the trainer held PyTorch's lock for moves. The mirror's thread waited for that lock, and the handler for the thread.
The thread would also have waited without end for a move that Ctrl-C had left on PyTorch's list, and failed under a PyTorch that has no such list.

**Fix.** When the thread has to wait, it looks at the threads that are in a move. It reads at once if one of them has called a mirror from there, or if a listed move has no thread.
It takes no lock if PyTorch lacks the names. The same trainer then ended after 548 signals.

**Tests.** `test_a_handler_can_flush_in_the_middle_of_a_move`, `test_a_move_that_ctrl_c_has_left_listed_is_not_waited_for`, `test_a_pytorch_without_that_lock_is_mirrored_too`. `test_a_move_that_is_under_way_is_waited_for` shows that the thread still waits.

**Cost.** Each read of such a flush waits 5 ms. It is not guarded against a move of the same weight that another thread is making just then.

**Tried against the fix.** A trainer with two mirrors shared batches from two threads, and moved a mirrored weight 318 times. It flushed at 607 signals, 241 of them inside a move. It did not hang, and hosts ended with its weights.
A second mirror, which the handler does not wait for, also reads at once, so by the code the move could go on during that read. 194 signals that were placed just before the copy of its weight brought no crash and no wrong row.
