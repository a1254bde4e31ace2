# After a limit on threads, a Python publisher never published again

**Fixed.** Found by a model that tested the clients, with origin nodes that restarted during the limit.

**Cause.** The `RuntimeError` ended the threads that route and that watch the leaders.

**Fix.** They take it for a failed connection, and try again. See [416](416-reader-after-a-thread-limit.md).

**Cost.** Nothing more.

**Test.** `test_a_publisher_publishes_again_after_a_limit_on_threads`.
