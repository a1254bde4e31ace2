# 1286: A loop of restarts used up the descriptors, and a panic hung behind a stalled log

**Fixed.** Found by a model that tested real processes.

**How it showed.** With 1,024 descriptors, an origin node that had been killed after each of 1,014 starts failed its next five with "too many open files". [The hang](../logs-that-never-block.md) was known from reading.

**Cause.** Each start adds a segment to the log, and kept all the earlier ones open. The runtime writes a panic straight to standard error, and waited there.

**Fix.** Segments of earlier runs are open only during a read. Using an empty last segment again would not have been enough: a node that dies in each first checkpoint adds a segment too, and a folder that already has a thousand must open. Each start still leaves a small file, until a cycle ends.

Standard error no longer blocks. A pipe is opened again through `/proc`, so that only this process has the flag. A socket, as under systemd, cannot be, and gets a send timeout of 1 ms, which other programs on that same socket share. The log's queue still waits for its reader, and so loses nothing more than before.
A timer in the kernel that kills a process which stops winding it was rejected, since it would kill a paused node. Pointing the descriptor at `/dev/null` while the queue is stalled misses a trace that itself fills the pipe.

**Cost.** A replayed entry takes an open and a close. A trace that outruns a slow reader by more than the pipe's buffer loses its end. A stopped terminal still blocks, as does any reader on a system other than Linux.

**Test.** `TestALogOpensAfterMoreRestartsThanItsProcessHasDescriptors` and `TestANodeThatCrashesExitsThoughTheReaderOfItsLogHasStalled` were expected failures. `TestEntriesOfMoreRunsThanThereAreDescriptorsAreRead` and `TestAPanicEndsAProcessWhoseReaderHasStalledAndASoundReaderMissesNothing` failed without the fixes.
A node that [stays mute after a flipped bit](273-mute-after-flipped-bits.md) was filed with these, and is still open.
