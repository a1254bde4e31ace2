# 1303: Linking `libfreshet` let a blocked signal kill the ranker

**Fixed.** Two models found it, one by trying other systems' failures and one by checking assumptions about the outside.

**How it showed.** A server blocked SIGTERM on the first line of `main`, to read it by `signalfd` and drain. The signal killed it in 20 runs of 20. A server that closed its inherited descriptors aborted with "netpoll failed".

**Cause.** Go starts its threads and opens its poller when it is loaded, which is before `main`. The kernel gives a signal to any thread that does not block it.

**Fix.** [A thin library loads the Go part at the first call](../a-library-that-waits-to-be-called.md), with all signals blocked.

**Tests.** Before the fix, `test_loading_the_library_changes_nothing_in_a_process` found Go's threads, and SIGTERM killed the program of `test_the_librarys_threads_take_no_signal_that_the_program_waits_for`.
