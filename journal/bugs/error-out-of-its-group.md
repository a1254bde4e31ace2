# An error that was raised out of its group left a mirror running

**How it showed.** A task of an `asyncio.TaskGroup` failed with PyTorch's `RuntimeError`, and the trainer raised that in place of the group.
The mirror's block ended with `RecursionError`, and its thread ran on. Hosts then served what was done to the model after the block.

**Found by** a tester of [the fix for Ctrl-C in a group](ctrl-c-in-a-group.md), which caused it.

**Cause.** The error's context was the group that held it. The search for a request to stop followed both links, without end.

**Fix.** An error that leads back to itself is no request to stop.

**Test.** `test_an_error_that_is_raised_out_of_its_group_stops_the_mirror`.

**Cost.** None.

**Tried against the fix.** Errors, Ctrl-C and `sys.exit` out of nested groups, and `except*` on a `TaskGroup`: each ended its mirror rightly. A chain of 2,000 `RuntimeError`s, made by hand, [still ended in `RecursionError`](long-chain-of-errors.md).
