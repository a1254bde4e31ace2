# A mirror could crash a trainer that moved its model to shared memory

**How it showed.** A trainer called `share_memory` on an embedding of 200,000 rows while the mirror was comparing them. In the 11th try the process died of a segmentation fault in the mirror's thread.
Sending a model to another process makes the same move. Freed memory that stays mapped could be published instead, though no run showed that.

**Found by** a tester of the clients.

**Cause.** The move frees the old memory, though the mirror's thread holds the tensor and is reading it.

**Fix.** The thread reads weights under PyTorch's lock for such moves, and only while theirs is not under way. A forked child gets a new lock. 150 tries then passed.

**Tests.** `test_weights_are_not_moved_to_shared_memory_while_they_are_read`, `test_a_worker_that_is_forked_during_a_read_can_share_its_batches`.

**Cost.** It uses more of PyTorch's private state. On the CPU, sharing any tensor waits for one read, of at most about four million weights or one tensor of a tower. Two mirrors of one process take turns to read.

**Left.** `resize_` on a mirrored weight or its storage frees memory too, and has no such lock. That is [an open bug](resized-during-a-read.md).

**Tried against the fix.** Forked `DataLoader` workers and a shared model, also under PyTorch 2.1.2, which has the lock: hosts ended with the weights. A flush in a signal's handler [could hang](handler-inside-a-move.md).
