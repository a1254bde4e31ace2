# 1305: A ranker at its limit on threads aborts

**Open.** Found by a model that tested real processes. No fix has been tried.

**How it showed.** A C server with a limit of 128 threads got a burst of 200 requests. It turned some away, and then died with "pthread_create failed", in ten runs of ten.

**Cause.** The Go runtime starts threads as it needs them, and aborts if it cannot.

**A likely fix.** No full fix is known. Starting spare threads at the first call would make it rare.

**Test.** `test_a_program_at_its_limit_on_threads_gets_rows_or_an_error` is expected to fail. Whether an open reader needs another thread depends on timing, so it then also tries a first call, which always does.
