# A `TimeoutError` in `on_published` could keep a block from ever ending

**How it showed.** A callback raised `TimeoutError`, as a socket does. The mirror published the same rows again and again, and its block did not end.

**Found by** a tester of [the fix for `sys.exit` there](exit-in-on-published.md).

**Cause.** The mirror took it for the origin's, after which rows are sent again.

**Fix.** It fails the mirror, like any other error of the callback, as a `FreshetError`.

**Test.** `test_a_timeout_in_on_published_is_not_taken_for_the_origins`.

**Cost.** A callback that times out now and then must catch that itself.

**Tried against the fix.** A review of the other places where the thread catches `TimeoutError`. None of them calls the trainer's callback.
