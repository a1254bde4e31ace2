# Leaving `attach` dropped rows, and a second `close` succeeded

**How it showed.** `sys.exit` or Ctrl-C dropped all marked rows without a word. With the origin away for 65 s the block
raised after 60 and dropped them too. After `close` had timed out, a second one returned with 100 of 100 rows unpublished.

**Cause.** `Mirror.__exit__` flushed only without an exception, and with a fixed timeout. `close` returned at once if the
mirror had stopped, for whatever reason.

**Fix.** The end of the block flushes without a time limit, also for `SystemExit`, `KeyboardInterrupt` and whatever else is
not an `Exception`. An error still stops the mirror without a flush, since the model may be bad, and that is now logged.
A `close` that fails stops the mirror too, so that it [overwrites nothing](02-left-mirror-overwrites.md), and every
later `close` raises.

**Tests.** `test_a_trainer_that_is_told_to_stop_publishes_its_last_steps`, `test_leaving_the_block_waits_for_an_origin_that_is_away`,
`test_close_does_not_succeed_after_it_has_dropped_rows`.

**Cost.** A trainer that is told to stop waits for as long as the origin is away. A second Ctrl-C ends the wait. If the
first came in the middle of a step, [dense tables keep their last whole weights](signals-while-leaving.md).

**Found by** the review that made the list of known bugs.
