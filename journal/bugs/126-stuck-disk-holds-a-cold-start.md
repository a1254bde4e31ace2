# A relay with a read-only or hung disk kept a cold start waiting

**Fixed.** Found by a model that tested disks, in 6 of 15 cold starts.

**Cause.** A group that finished first sent its seals, and a later group's question then waited for them to be saved.

**Fix.** A relay that knows its disk to be stuck answers at once, and says that it has not saved the seals. Such an answer counts for a cold start, and not for a recall.

**Test.** `TestARelayWhoseDiskIsStuckTakesAQuestionAtOnce`.

**Cost.** One optional field in a frame. A question that came before the relay knew still waits, until the connection is made anew.
