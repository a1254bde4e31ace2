# 1304: Starting Java's profiler crashed a Java ranker, and so did SIGPIPE at its default

**Fixed.** A model that tried other systems' failures found it.

**How it showed.** After `jcmd PID JFR.start jdk.CPUTimeSample#enabled=true`, the JVM aborted within 4 s, in 6 runs of 6. A C server that reset SIGPIPE to its default died of it while hosts were being killed.

**Cause.** The JVM's handler for SIGPROF lacks `SA_ONSTACK`, and so ran on a goroutine's small stack. And Go relies on its own handler for SIGPIPE when it writes to a broken connection.

**Fix.** [Go's threads block both signals, and so does a caller's thread for the length of a call](../a-library-that-waits-to-be-called.md).

**Test.** `test_the_librarys_threads_take_no_signal_that_the_program_waits_for` covers Go's threads. The finder's Java program and its case of SIGPIPE were run by hand, since CI has no Java 25.
