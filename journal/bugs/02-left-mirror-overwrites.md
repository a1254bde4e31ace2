# A mirror that was left wrote old weights over later rows

**How it showed.** An exception left `with freshet.torch.attach(...)`. The trainer then published good rows, and moments
later hosts served the mirror's older weights under a newer version. No fault was needed.

**Cause.** Leaving only set a flag. The mirror's thread had copied its rows already, and went on to queue them, behind
the caller's.

**Fix.** Each of a mirror's batches carries that flag (`Batch.withdrawn`), and a lane reads it under the lock with which
it gives out sequences. So a part of the mirror's either has a lower sequence than any later publish, or is never queued.
Parts that are queued but not on a stream are dropped. Joining the thread would not have been enough alone: in an outage it
can wait without end. Another writer's publishes are not ordered with these, so leaving also waits up to 10 s for the parts
that are on a stream.

**What was left.** If the origin was away for longer, a part that was sent could still land after a publish of
*another* writer. [Parts now expire](sent-row-lands-late.md).

**Tests.** `test_a_mirror_that_was_left_writes_nothing_over_a_later_publish`,
`test_a_mirror_that_was_left_in_an_outage_writes_over_no_later_publish`, `test_a_close_that_timed_out_writes_over_no_later_publish`.

**Cost.** Leaving by an error can take 10 s in an outage, and a `close` that times out up to twice its timeout.

**Found by** the review that made the list of known bugs.
