# 1950: `libfreshet` raised the limit on descriptors, and so aborted a server that uses `select`

**Fixed.** Two models had seen the limit rise. A third showed the harm, while it [tested the clients](../tries-against-cancels-loads-and-readiness.md).

**How it showed.** A C program had a soft limit of 1,024, and put each socket that it could get into an `fd_set`. After `freshet_open` its limit was 19,999, and it aborted in `FD_SET`, in 2 runs of 2. Without `_FORTIFY_SOURCE` it would have written past the set. With no call of the library it stopped at 1,021 sockets, and it now stops at 1,012.

**Cause.** Go raises the soft limit as it starts. The fix of [1303](1303-linking-the-library-harms-the-ranker.md) had only moved that to the first call.

**Fix.** The build leaves that line out of Go's package `syscall`, by the overlay that it already had.

**Not chosen.** Putting the limit back afterwards leaves a moment in which another thread can get a high descriptor, or fork with the high limit. Keeping the rise spares programs that depend on it unawares, but Python's client does not raise the limit either, and a reader's use is now [bounded](1307-reader-takes-all-descriptors.md).

**Cost.** A program that needed the higher limit must now raise it itself, and the changelog says so. At a limit of 1,024, direct connections get 256 descriptors, so more lookups of a large region go by gRPC. That was not timed.

**Test.** `test_loading_the_library_changes_nothing_in_a_process` now checks the limit after the first lookups too. It was seen to fail without the fix, and fails again if a later Go moves that line.
