# `sys.exit` in `on_published` ended a mirror in silence

**How it showed.** After a callback's `sys.exit`, nothing more was published or logged. Steps went on succeeding, and the end of the block waited for ever.

**Found by** a tester of the clients.

**Cause.** The mirror's thread noted its failure only if that was an `Exception`.

**Fix.** It notes any. The next step or flush raises a `FreshetError` that has it as its cause, since `SystemExit` itself could end the trainer with status 0.

**Test.** `test_a_request_to_stop_from_on_published_fails_the_mirror`.

**Cost.** None.

**Tried against the fix.** `GeneratorExit`, `StopIteration` and a group with `SystemExit` each failed the mirror. [`TimeoutError` did not](timeout-in-on-published.md).
