# Rows that a mirror sent can land after it was left in a long outage

**Open.** `test_a_mirror_that_was_left_writes_over_no_publish_of_another_writer` shows it.

**Found by.** The author of the fix for [bug 2](bug-02-left-mirror-overwrites.md). A tester of the clients wrote the test.

**How it shows.** A mirror is left by an error, or its `close` times out, while it has rows on their way and cannot reach the origin for
10 s. It logs a warning. A writer of another name then publishes the same rows, and the mirror's older weights land after them, under a newer
version. Any publish that timed out can do that. A later publish of the same writer, or a new publisher of the same name, shuts them out.

**Cause.** Only the origin can decide that a request will never land, and it was not reached.

**What was tried.** [Cancelling the parts](bug-paused-node-delivers-withdrawn-rows.md) mends the case in which the origin has a leader within
the 10 s. After them the cancellations go on, but they race with the other writer. Two other ways were not built:

- To wait for the answers without a limit. Then `close(timeout)` would not keep its timeout, and a failed trainer would hang for as long as the origin is away.
- An expiry in each request, which the mirror waits out. That rests on the origin's clock keeping pace with the trainer's, also through a pause or a change of leader.

**Until then.** Give a trainer's successor the same writer name.
