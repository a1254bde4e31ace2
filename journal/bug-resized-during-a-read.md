# A mirror can crash a trainer that calls `resize_` on a weight outside a step

**Open.** No fix has been built. `test_a_weight_that_is_resized_outside_a_step_is_not_freed_while_it_is_read` shows it.

**How it shows.** A trainer grew an embedding of 200,000 rows with `weight.resize_` while the mirror was comparing them. In the second try the process died of a segmentation fault in the mirror's thread.
Inside `with mirror.step():`, 40 tries passed. Freed memory that stays mapped could be published instead, though no run showed that.

**Found by** the author of [the fix for moves to shared memory](bug-moved-to-shared-memory.md), as what that left. A tester of that fix ran it.

**Cause.** `resize_` frees the old memory, whoever refers to the tensor. It takes no lock, and calls no hook.

**What was considered.**

| idea | why not |
|---|---|
| Make the storage unresizable, as `numpy()` does | That is for good, so `resize_` would fail inside a step too. |
| Read from a copy-on-write clone | A write by the trainer during the read would copy the whole table, and move it away from whatever else points at it. |
| Replace `resize_` with one that waits | It would miss `out=` arguments and calls from C++. |
| Read only while the trainer waits in a call | An idle trainer's last rows would [never be published](bug-half-a-row-by-hand.md). |

**Until then.** Resize inside `with mirror.step():`, or give the module a new weight.
