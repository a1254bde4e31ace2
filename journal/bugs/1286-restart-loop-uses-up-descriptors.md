# 1286: A loop of restarts uses up the descriptors, and a panic hangs behind a stalled log

**Open.** Found by a model that tested real processes. No fix has been tried.

**How it showed.** With 1,024 descriptors, an origin node that had been killed after each of 1,014 starts failed its next five with "too many open files". [The hang](../logs-that-never-block.md) was known from reading.

**Cause.** Each start adds a segment to the log, and keeps all the earlier ones open. The runtime writes a panic straight to standard error, and waits there.

**A likely fix.** Use an empty last segment again, and open old ones only to read them.

**Test.** `TestALogOpensAfterMoreRestartsThanItsProcessHasDescriptors` and `TestANodeThatCrashesExitsThoughTheReaderOfItsLogHasStalled` are expected to fail. The second sends SIGABRT, which the runtime reports as it does a panic. A node that [stays mute after a flipped bit](273-mute-after-flipped-bits.md) was filed with these. It still has no test, since it has not been traced, and only random flips show it.
