# Rows that a mirror sent landed after it was left in a long outage

**Found by.** The author of the fix for [bug 2](02-left-mirror-overwrites.md). A tester of the clients wrote the test.

**How it showed.** A mirror was left by an error, or its `close` timed out, while it had rows on their way and could not reach the origin for
10 s. A writer of another name then published the same rows, and the mirror's older weights landed after them, under a newer version.

**Cause.** Only the origin can decide that a request will never land. [Cancelling the parts](paused-node-delivers-withdrawn-rows.md) needs it to be reached.

**Fix.** It is told in advance. Each of a mirror's requests has an expiry on the leader's own monotonic clock, which the client knows from the last answer.
The leader [checks it](../../internal/node/intake/deadline.go) under the lock with which entries join the log, and any other process refuses the request. A mirror that cannot
cancel its requests waits until they have expired. By then each is in a log or never will be, so it may still be committed, but only ahead of any later publish.

A request lives for as long as its lane would wait for an answer: 10 s, or longer once the path has proved slow. One that is refused goes again with a new expiry.
This rests on the leader's clock running at least 99% as fast as the trainer's, so it shares the exception of [a frozen clock](frozen-clock.md). No wall clock counts, and the log's format is as it was.

**Tests.** `test_a_mirror_that_was_left_writes_over_no_publish_of_another_writer`, `test_a_close_that_times_out_waits_until_its_rows_have_expired`,
`test_a_row_that_is_refused_as_expired_goes_again`.

**Cost.** In an outage, `close` can outlast its timeout by a request's life. After a change of leader a mirror's first requests are sent twice. `PublishToGroup` has two more fields.
A leader of an earlier release ignores the expiry, so the bug lasts until the origin is upgraded.

**What it does not cover.** A plain `publish` that timed out, and the last requests of a process that was killed, were never said to be over. They are ordered only with their
own writer, so give a trainer's successor the same name.

**Outcome.** Now [every publish expires](../every-publish-expires.md), from any client, so one that timed out is covered too.
