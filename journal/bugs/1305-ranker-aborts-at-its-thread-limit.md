# 1305: A ranker at its limit on threads aborted

**Fixed,** with a limit that is stated below. Found by a model that tested real processes.

**How it showed.** A C server with a limit of 128 threads got a burst of 200 requests. It turned some away, and then died with "pthread_create failed", in ten runs of ten.

**Cause.** The Go runtime starts threads as it needs them, and aborts if it cannot.

**Fix.** The library [starts Go's threads beforehand](../threads-in-reserve.md), at its first call. If it cannot, that call returns `FRESHET_UNAVAILABLE`, and the next tries again. The finder's server now lives in five runs of five, and fails no lookup.

**What is left.** Each system call that lasts takes a thread. If about ten do so at once, as with a hung name server and many names, while the program has used up its limit, Go waits ten seconds for a thread and then aborts. No run has shown that.

**Test.** `test_a_program_at_its_limit_on_threads_gets_rows_or_an_error` was expected to fail, and did. It is stricter now: every lookup must succeed, and a first call that was refused must succeed once the limit is raised.
