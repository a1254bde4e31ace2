# A mirror can crash a trainer that calls `resize_` on a weight outside a step

**Fixed** by [copying only at safe moments](../copying-at-safe-moments.md). The mirror's thread no longer reads the model. The old test paused that thread inside a read, so `test_no_other_thread_touches_the_model` and `test_a_weight_may_be_resized_or_shared_at_any_time` replace it.

**While it was open.** Two fixes were built, and both failed. `test_a_weight_that_is_resized_outside_a_step_is_not_freed_while_it_is_read` shows it.

**How it shows.** A trainer grew an embedding of 200,000 rows with `weight.resize_` while the mirror was comparing them. In the second try the process died of a segmentation fault in the mirror's thread.
Inside `with mirror.step():`, 40 tries passed. Freed memory that stays mapped could be published instead, though no run showed that.

**Found by** the author of [the fix for moves to shared memory](moved-to-shared-memory.md), as what that left. A tester of that fix ran it.

**Cause.** `resize_` frees the old memory, whoever refers to the tensor. It takes no lock, and calls no hook.

**What was built.** Each replaced `Matrix.read`, under PyTorch 2.14.1 on the CPU. One thread read 65,536 of 200,000 rows of 64 in a loop, with no cluster, while another grew the weight or wrote to it for 5 seconds.
With the code as it is, growing it ended in a segmentation fault.

1. *Read from a copy-on-write clone*, `torch._lazy_clone(weight).index_select(...)`, which owns the old memory until the read ends. Two runs that grew the weight did not crash, but it is worse than the bug:
   - A `resize_` while a clone lives breaks the weight. With one thread and no race, the next `add_` and the next clone each failed an internal assertion of PyTorch's (`ctx != nullptr`, `a materializer is already active`).
   - In those two runs 265 of 267 reads, and 681 of 726, had a wrong value. In the one that was looked at, a weight of 1 had become 0.99999994.
   - It harms a trainer that never resizes. A write during a read moves the whole table: 119 of 574 writes did, against none of 2,227 without the clone. In another such run all but 15 reads raised.
     After a move, a NumPy view of the weight missed the write, and reading it once the clone had gone was a segmentation fault.
   - `test_weights_are_not_moved_to_shared_memory_while_they_are_read` failed with it: the mirror stopped on `Expected storage != nullptr`.
2. *Copy without releasing the interpreter's lock*, by `memmove` from the storage's address, so that no `resize_` can begin during the copy. The first run ended in a segmentation fault inside the copy.
   `resize_` does its work without that lock, so one that has already begun still frees the memory.

A fix needs the trainer's thread to wait, or PyTorch to let a reader own a storage's memory.
The test asks that the weight not move during a read, so it also failed with the clone. A fix that keeps the old memory alive would need a test of the values read.

**What was only considered.**

| idea | why not |
|---|---|
| Make the storage unresizable, as `numpy()` does | That is for good, so `resize_` would fail inside a step too. |
| Replace `resize_` with one that waits | It would miss `out=` arguments and calls from C++. |
| Read only while the trainer waits in a call | An idle trainer's last rows would [never be published](half-a-row-by-hand.md). |

**Until then.** Resize inside `with mirror.step():`, or give the module a new weight.
